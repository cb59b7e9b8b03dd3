"""A run is released only against two separate, complete copies, and then its space comes back."""

import hashlib
import json
import os
import shutil
import subprocess
import tempfile

import h5py
import pytest

from harness.client import decision
from harness.cluster import BINARY
from harness.disks import FailingDisk, SmallDisk, stored_bytes
from harness.exports import exported, manifest, manifest_file, sha256
from harness.heavy import HEAVY, QUOTA, play, use_up_quota
from harness.releases import Mounts, release, two_copies
from harness.waiting import eventually


def assert_refused(cluster, good, bad, cause):
    for copies in ((good, bad), (bad, good)):
        assert cause in release(cluster, *copies, expect=1).stderr


def reseal(folder, change=lambda manifest: None):
    """Makes the manifest agree with the files as they are now, so that only the stored run can tell."""
    content = manifest(folder)
    del content["sha256"]
    for file in content["files"]:
        file.update(bytes=(folder / file["name"]).stat().st_size, sha256=sha256(folder / file["name"]))
    change(content)
    content["sha256"] = hashlib.sha256(json.dumps(content, separators=(",", ":")).encode()).hexdigest()
    manifest_file(folder).write_text(json.dumps(content))


def has_sanitizer():
    return "san.so" in subprocess.run(["ldd", BINARY], capture_output=True, text=True, check=True).stdout


def used(cluster, *names):
    return sum(stored_bytes(cluster.folder(name)) for name in names or cluster.names("storage"))


def test_copies_that_are_not_separate_are_refused(cluster):
    play(cluster, 30)
    cluster.stop_run()
    a, b = two_copies(cluster)
    (cluster.root / "alias").symlink_to(a)
    for same in (a, "a/../a/", "alias"):
        assert_refused(cluster, a, same, "same folder")
    for link in (os.symlink, os.link):
        (b / "run000001_000001.hdf5").unlink()
        link(a / "run000001_000001.hdf5", b / "run000001_000001.hdf5")
        assert_refused(cluster, a, b, "same file")
    release(cluster, a, expect=2)
    assert cluster.verifies(1)


def test_a_folder_that_is_mounted_twice_is_one_copy(cluster, cleanup):
    play(cluster, 3)
    cluster.stop_run()
    a, b = two_copies(cluster)
    elsewhere = cluster.root / "elsewhere"
    cleanup.enter_context(SmallDisk(elsewhere))
    # Like a network file system, an overlay of two file systems gives its files a device of their own.
    mount = ["mount", "-t", "overlay", "-o", f"ro,lowerdir={a}:{elsewhere}", "overlay", b]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("an overlay cannot be mounted")
    cleanup.callback(subprocess.run, ["umount", "--lazy", b], check=True)
    assert_refused(cluster, a, b, "same folder")
    assert cluster.verifies(1)


@pytest.mark.parametrize(
    "way",
    [
        Mounts.bind,
        Mounts.overlay,
        Mounts.overlay_with_its_own_inode_numbers,
        Mounts.overlay_that_writes_elsewhere,
        Mounts.links_into_an_overlay,
    ],
)
def test_two_mounts_are_two_copies_only_if_they_show_two_folders(cluster, cleanup, way):
    mounts = Mounts(cluster.root, cleanup)
    play(cluster, 3)
    cluster.stop_run()
    a, b = two_copies(cluster)
    view = way(mounts, a)
    for again in (way(mounts, a), mounts.bind(a)):
        assert_refused(cluster, view, again, "the same f")
    assert cluster.verifies(1)
    assert "It is released" in release(cluster, view, way(mounts, b)).stdout


def test_copies_on_two_new_disks_may_be_protected_together(cluster, cleanup):
    play(cluster, 3)
    cluster.stop_run()
    folders = [Mounts(cluster.root, cleanup).new_disk() for _ in range(2)]
    for folder in folders:
        cluster.pluck("export", "--run", 1, folder)
    twins = [next(folder.glob("*.hdf5")) for folder in folders]

    def look_alike():
        for file in twins * 2:  # The first change after a `stat` may get a finer time.
            file.chmod(0o444)
        return len({(file.stat().st_ino, file.stat().st_ctime_ns) for file in twins}) == 1

    eventually(look_alike, "one tick of the clock to see both changes")
    assert "It is released" in release(cluster, *folders).stdout


def test_a_copy_whose_file_system_has_aborted_is_refused(cluster):
    play(cluster, 3)
    cluster.stop_run()
    a, b = two_copies(cluster)
    disk = FailingDisk(cluster.root)
    with disk.fault("aborted"):
        assert "cannot sync" in release(cluster, a, b, env=disk.env, expect=1).stderr
    assert cluster.verifies(1)


def test_a_copy_in_memory_is_refused(cluster, cleanup):
    if subprocess.check_output(["stat", "-f", "-c", "%T", cluster.root]).strip() == b"tmpfs":
        pytest.skip("the cluster is in memory too")
    play(cluster, 3)
    cluster.stop_run()
    a, b = two_copies(cluster)
    memory = cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    shutil.copytree(a, memory, dirs_exist_ok=True)
    assert_refused(cluster, a, memory, "is in memory")
    (b / "run000001_000000.hdf5").unlink()
    (b / "run000001_000000.hdf5").symlink_to(f"{memory}/run000001_000000.hdf5")
    assert_refused(cluster, a, b, "is in memory")
    assert cluster.verifies(1)


def test_copies_that_are_not_the_whole_run_are_refused(running):
    cluster, other = running(), running()
    cluster.submit(decision("first"))
    for early in ("early", "early too"):
        cluster.pluck("export", "--run", 1, early)
    assert_refused(cluster, "early", "early too", "still open")
    play(cluster, 30)
    cluster.stop_run()
    other.stop_run()
    a, _ = two_copies(cluster)
    cluster.pluck("export", "--run", 1, "selected", "2-31")
    other.pluck("export", "--run", 1, cluster.root / "foreign")
    assert_refused(cluster, a, "early", "not finished")
    assert_refused(cluster, a, "selected", "only a selection")
    assert_refused(cluster, a, "foreign", "another cluster")
    assert_refused(cluster, a, "nowhere", "no export")
    reseal(cluster.root / "early", lambda content: content.update(finished=True))
    assert_refused(cluster, a, "early", "lacks record 2")
    reseal(cluster.root / "selected", lambda content: content.update(selection={}))
    assert_refused(cluster, a, "selected", "lacks record 1")
    assert cluster.verifies(1)


def test_damaged_copies_are_refused(cluster):
    play(cluster, 30)
    cluster.stop_run()
    a, b = two_copies(cluster)
    victim = b / "run000001_000000.hdf5"

    def change_a_sample(record):
        record["link_15"][-1, -1] ^= 1

    edits = [
        (change_a_sample, "samples differ"),
        (lambda record: record.attrs.modify("begin", record.attrs["begin"] + 1), "attribute begin"),
        (lambda record: record.attrs.modify("key", "other"), "attribute key"),
        (lambda record: record.pop("link_3"), "15 members"),
        (lambda record: record.parent.pop(record.name), "record_0000000002"),
    ]
    for edit, cause in edits:
        shutil.copytree(a, b, dirs_exist_ok=True)
        with h5py.File(victim, "r+") as file:
            edit(file["record_0000000002"])
        assert_refused(cluster, a, b, victim.name)
        reseal(b)
        assert_refused(cluster, a, b, cause)
    os.truncate(victim, 5000)
    reseal(b)
    assert_refused(cluster, a, b, victim.name)
    victim.unlink()
    assert_refused(cluster, a, b, "No such file")
    shutil.copytree(a, b, dirs_exist_ok=True)
    manifest_file(b).write_text(manifest_file(a).read_text().replace('"channels": 2', '"channels": 3'))
    assert_refused(cluster, a, b, "checksum")
    os.truncate(manifest_file(b), 100)
    assert_refused(cluster, a, b, "damaged")
    assert cluster.verifies(1)


@pytest.mark.smoke
def test_space_comes_back_also_on_a_node_that_was_down(running):
    cluster = running(detector=HEAVY)
    count = 0
    while count < 160 or used(cluster) <= 60_000_000:  # However well they compress.
        # With a sanitizer the nodes are too slow for this rate, and rightly refuse what a long burst brings.
        burst = 10 if has_sanitizer() else 20 if count else 160
        assert play(cluster, burst) == ["saved"] * burst
        count += burst
    cluster.pluck("run", "roll")
    cluster.runs = [2]
    kept = cluster.submit(decision("kept", modules="all"))[0]
    cluster.pluck("export", "--run", 1, "b", "--follow")
    cluster.pluck("export", "--run", 1, "a", "--file-size", "5MB")
    before = used(cluster)
    down = max(cluster.names("storage"), key=lambda name: used(cluster, name))
    cluster.kill(down)
    release(cluster, "a", "b", "--dry-run")
    assert len(cluster.objects("get", "--run", 1, count)) == 1 and before > 60_000_000
    release(cluster, "a", "b")
    eventually(lambda: used(cluster) - used(cluster, down) < before / 10, "space to come back")
    cluster.start(down)
    eventually(lambda: used(cluster) < before / 10, "space to come back on the node that was down")
    cluster.wait_for_two_copies()
    assert cluster.verifies(2) and cluster.record(kept)["complete"]
    assert len(cluster.objects("list", "--run", 1)) == len(exported(cluster.root / "a")) == count
    for command in (["get", 1], ["export", "a"], ["export", "c"]):
        assert "released" in cluster.pluck(*command, "--run", 1, expect=1).stderr
    assert "before" in release(cluster, "a", "b").stdout
    cluster.down()
    cluster.up()
    cluster.wait_for_two_copies()
    assert cluster.verifies(2) and used(cluster) < before / 5


def test_releasing_makes_room_when_the_quota_is_used_up(running):
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    use_up_quota(cluster)
    cluster.stop_run()
    assert cluster.objects("livetime", "--run", 1)[0]["types"][0]["dead"]["storage"] > 0
    release(cluster, *two_copies(cluster))
    cluster.start_run()
    eventually(lambda: play(cluster, 20) == ["saved"] * 20, "room for a new run")
    assert cluster.verifies(2)


def test_releasing_makes_room_when_the_disks_are_full(configured, cleanup):
    cluster = configured(detector=HEAVY)
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(f"storage-{n}"))) for n in range(3)]
    cluster.up()
    cluster.start_run()
    assert set(play(cluster, 400)) == {"saved"}
    for disk in disks:
        disk.fill()
    eventually(lambda: cluster.status()["busy"] == "storage", "busy")
    cluster.stop_run()
    release(cluster, *two_copies(cluster))
    cluster.start_run()
    eventually(lambda: play(cluster, 5) == ["saved"] * 5, "room for a new run")
    assert cluster.verifies(2)
