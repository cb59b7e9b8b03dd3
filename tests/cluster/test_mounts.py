"""Disks that are not mounted, that two nodes share, or whose reads hang."""

import time

from harness.client import decision
from harness.copies import assert_readable_without, fill
from harness.disks import segment_files
from harness.mounts import await_alarm, findings, lay_out_storage_dirs, with_storage_dirs
from harness.room import on_a_failing_disk
from harness.waiting import eventually


def test_nothing_starts_beneath_disks_that_are_not_mounted(configured, cleanup):
    cluster, mounts = with_storage_dirs(configured, cleanup, "abc")
    fill(cluster)
    cluster.check()
    cluster.down()
    for mount in mounts:
        mount.unmount()
    assert len([text for text in findings(cluster, "disks", "fault") if "not mounted" in text]) == 3
    assert f"the mount point {mounts[0].point}" in cluster.pluck("up", "--detach", expect=1).stderr
    await_alarm(cluster, "storage-2", "not mounted")
    assert cluster.status()["leader"] is None
    assert [file for mount in mounts for file in mount.point.iterdir()] == []

    for mount in mounts:
        mount.mount()
    cluster.wait_until_healthy()
    assert cluster.start_run() == 2
    cluster.check()


def test_a_disk_that_is_unmounted_in_a_run_is_written_around(configured, cleanup):
    cluster, mounts = with_storage_dirs(configured, cleanup, "abc")
    with cluster.load() as load:
        load.run_for(0.5)
        mounts[0].unmount()
        await_alarm(cluster, "storage-0", "not mounted")
        eventually(lambda: cluster.status()["single_copy_blobs"], "its copies to stop counting")
        assert list(mounts[0].point.iterdir()) == []
        mounts[0].mount()
        cluster.wait_until_healthy()
    cluster.check()
    load.assert_longest_wait()


def test_an_operator_can_say_that_a_folder_has_moved(configured, cleanup):
    cluster, mounts = with_storage_dirs(configured, cleanup, "abc")
    fill(cluster)
    mounts[1].unmount()
    note = cluster.root / "state" / "storage-1.mount"
    await_alarm(cluster, "storage-1", f"delete {note}")
    note.unlink()
    eventually(lambda: segment_files(mounts[1].point), "the new place to be filled")
    cluster.check()
    assert_readable_without(cluster, "storage-0")


def test_two_nodes_on_one_disk_count_as_one_copy(configured, cleanup):
    cluster, _ = with_storage_dirs(configured, cleanup, "aab")
    fill(cluster)
    await_alarm(cluster, "storage-1", "same disk as that of storage-0")
    assert "storage-0, storage-1 share the disk" in findings(cluster, "disks", "note")[0]
    cluster.check()
    count = cluster.status()["saved"]
    cluster.kill("storage-0", "storage-1")
    assert cluster.try_read(1, range(1, count + 1))


def test_storage_dirs_that_are_all_on_one_disk_are_refused(configured, cleanup):
    cluster, _ = lay_out_storage_dirs(configured, cleanup, "aaa")
    assert "all of storage_dirs lie on the disk" in findings(cluster, "disks", "fault")[0]
    assert "all of storage_dirs lie on the disk" in cluster.pluck("up", "--detach", expect=1).stderr
    assert not cluster.servers()


def test_the_advice_for_trying_it_on_one_disk_works(configured, cleanup):
    cluster, _ = lay_out_storage_dirs(configured, cleanup, "aaa")
    assert "list the same folder for every node" in cluster.pluck("up", "--detach", expect=1).stderr
    cluster.config.write_text(cluster.config.read_text().replace('"mnt1", "mnt2"', '"mnt0", "mnt0"'))
    cluster.up()
    cluster.start_run()
    fill(cluster)
    cluster.check()


def test_nothing_is_saved_on_the_one_disk_that_is_left(configured, cleanup):
    cluster, mounts = with_storage_dirs(configured, cleanup, "aab")
    cluster.kill("storage-2")
    mounts[2].unmount()
    await_alarm(cluster, "storage-1", "nothing can be saved twice")
    client = cluster.client([decision("waits")])
    time.sleep(3)
    assert cluster.status()["saved"] == 0
    mounts[2].mount()
    cluster.start("storage-2")
    client.finish()
    cluster.check(refusals=["busy", "too_late"])


def test_two_nodes_that_start_on_one_folder_count_as_one_copy(configured):
    cluster = configured()
    cluster.folder("storage-0").mkdir(parents=True)
    cluster.folder("storage-1").symlink_to(cluster.folder("storage-0"))
    cluster.pluck("up", "--detach", "--no-restart", "--timeout", 10, expect=None)
    await_alarm(cluster, "storage-", "belongs to storage-")
    cluster.start_run()
    fill(cluster)
    cluster.check()
    count = cluster.status()["saved"]
    cluster.kill("storage-0", "storage-1")
    assert cluster.try_read(1, range(1, count + 1))


def test_a_folder_that_becomes_another_s_in_a_run_holds_no_copies(cluster):
    fill(cluster)
    resume = cluster.pause("storage-1")
    cluster.wipe("storage-1")
    cluster.folder("storage-1").symlink_to(cluster.folder("storage-0"))
    resume()
    await_alarm(cluster, "storage-1", "belongs to storage-0")
    eventually(lambda: cluster.status()["single_copy_blobs"], "its copies to stop counting")
    cluster.folder("storage-1").unlink()
    cluster.check()


def test_copies_on_a_disk_whose_reads_hang_are_made_elsewhere(running):
    cluster, disk = on_a_failing_disk(running)
    fill(cluster)
    cluster.stop_run()
    with disk.fault("reads-hang"):
        await_alarm(cluster, "storage-0", "reads from the disk hang")
        eventually(lambda: cluster.status()["single_copy_blobs"], "its copies to stop counting")
        assert not cluster.verifies(1)
        cluster.wait_for_two_copies()
        assert cluster.verifies(1)
        assert_readable_without(cluster, "storage-1")
    cluster.wait_until_healthy()
    cluster.check()


def test_renamed_segments_are_made_up_for_and_kept(cluster):
    fill(cluster)
    cluster.check()
    cluster.down()
    renamed = []
    for number, file in enumerate(segment_files(cluster.folder("storage-0"))):
        name = f"{file.name}.old" if number % 2 else f"{file.stem[:-4]}0000{file.suffix}"
        renamed.append(file.rename(file.with_name(name)))
    cluster.up()
    cluster.check()
    assert_readable_without(cluster, "storage-1")
    assert renamed and all(file.exists() for file in renamed)
