"""With `[archive]`, volumes leave for two folders by themselves, and a fault there costs no record."""

import shutil
import signal

import h5py
import pytest

from harness import blobs, processes
from harness.archivers import (
    ARCHIVE,
    SHORT_VOLUMES,
    assert_each_has_all,
    frozen_worker,
    restart_archiver,
    wait_for_alarm,
    wait_until_archived,
    wait_until_fit,
)
from harness.archives import assert_hold, contents, flip, folders, manifest, volumes
from harness.disks import ImageDisk, keep_mounts_private
from harness.heavy import HEAVY, QUOTA, play, use_up_quota
from harness.histories import SMALL, save
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from harness.web import Site


def finish(cluster, pair):
    cluster.stop_run()
    wait_until_archived(cluster)
    assert_each_has_all(cluster, pair)


@pytest.mark.smoke
def test_a_run_is_archived_while_it_goes_on_and_nodes_fail(archiving):
    cluster, pair = archiving(SHORT_VOLUMES, hosts=THREE_SERVERS)

    def wait_for_more():
        saved = cluster.status()["saved"]
        eventually(lambda: cluster.status()["archived"] > saved, "more records to be archived")

    with cluster.load() as load:
        for victim, fault in (("archiver-0", "pause"), ("archiver-1", "kill"), ("leader", "kill")):
            restore = cluster.fail(fault, cluster.resolve(victim))
            load.flows()
            wait_for_more()
            restore()
    finish(cluster, pair)
    history = cluster.check()
    assert cluster.status()["archived"] == len(history.runs[1].records)

    keys, stretches = [], []
    for volume in volumes(pair[1]):
        with h5py.File(volume / "index.hdf5") as index:
            keys += [key.decode() for key in index["records/key"]]
            stretches += [index.attrs["livetime_begin"], index.attrs["livetime_end"]]
    assert keys == [record["key"] for record in history.runs[1].records]
    last = manifest(volumes(pair[1])[-1])
    assert [last["run_started_at"], *stretches[1::2]] == [*stretches[::2], last["run_stopped_at"]]


def test_earlier_runs_are_taken_unasked_but_only_into_separate_folders(running):
    cluster = running(**SMALL)
    save(cluster, "old", 3)
    cluster.down()
    cluster.reconfigure(settings={"archive.dirs": ["a", "b"]})
    assert "make the folder" in cluster.pluck("check", expect=1).stdout
    pair = folders(cluster)
    cluster.up()
    wait_for_alarm(cluster, "set archive.same_filesystem")
    assert cluster.status()["archive"]["waiting_runs"] == 1 and not list(pair[0].glob("[!.]*"))
    cluster.down()
    cluster.reconfigure(settings=ARCHIVE)
    cluster.up()
    wait_until_archived(cluster)
    assert_each_has_all(cluster, pair)
    assert "nothing waits" in cluster.pluck("check", expect=None).stdout


def test_a_bare_mount_point_is_not_used_and_ends_in_busy_until_the_disk_is_back(archiving):
    cluster, pair = archiving({**ARCHIVE, "cluster.storage_quota_bytes": QUOTA}, detector=HEAVY)
    eventually(lambda: play(cluster, 5) and cluster.status()["archived"], "a volume to be archived")
    away = pair[1].rename(cluster.root / "away")
    pair[1].mkdir()
    wait_for_alarm(cluster, "Mount the folder's disk")
    use_up_quota(cluster)
    status = cluster.status()
    assert status["archived"] < status["saved"] and status["archive"]["waiting_volumes"] > 0
    full = [alarm for alarm in status["alarms"] if "the disk is" in alarm]
    assert full and all("archive_trouble" in alarm for alarm in full)
    assert "release" not in cluster.pluck("status").stdout
    assert Site(cluster).get("overview")["archive"]["waiting_bytes"] > 0
    assert "Mount the folder's disk" in cluster.pluck("check", expect=1).stdout
    away.rename(pair[1])  # It fails unless that is still empty.
    eventually(lambda: set(play(cluster, 5)) == {"saved"}, "triggers to be taken again")
    finish(cluster, pair)
    assert "archive_trouble" not in cluster.status()["alarm_kinds"]


def test_a_replaced_disk_is_filled_from_the_other_while_the_run_goes_on(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "before", 3)
    eventually(lambda: cluster.status()["archived"] == 3, "a volume to be archived")
    pair[0].rename(cluster.root / "broken")
    pair[0].mkdir()
    save(cluster, "meanwhile", 3)
    wait_for_alarm(cluster, "--new-folder")
    assert "left to the archivers" in cluster.pluck("archive", "--new-folder", pair[0], *pair).stdout
    finish(cluster, pair)

    whole = contents(pair[1])
    flip(next(pair[1].rglob("packs-*")), 20)
    assert cluster.objects("archive", *pair)[0]["mended"] == 1 and contents(pair[1]) == whole
    for folder in pair:
        shutil.rmtree(volumes(folder)[0])
    assert cluster.objects("archive", *pair)[0]["absent_volumes"] == [[1, 1]]


def test_a_full_folder_frees_nothing_and_a_hanging_one_holds_up_no_restart(configured, cleanup):
    cluster = configured(settings=ARCHIVE, **SMALL)
    keep_mounts_private()
    disk = cleanup.enter_context(ImageDisk(cluster.root / "b", 64))
    pair = folders(cluster)
    cluster.up()
    cluster.start_run()
    wait_until_fit(cluster)
    save(cluster, "key", 3)
    disk.fill()
    cluster.stop_run()
    wait_for_alarm(cluster, "No space left")
    assert cluster.status()["archived"] == 0 and cluster.verifies(1)
    disk.free()

    # No signal ends a process that writes to a frozen filesystem.
    with disk.frozen():
        wait_for_alarm(cluster, "hangs")
        assert "hangs" in cluster.pluck("check", expect=1).stdout
        cluster.down()
        cluster.up()
    finish(cluster, pair)


def test_a_folder_that_spoils_what_is_written_frees_nothing(archiving):
    cluster, pair = archiving(detector=HEAVY)
    restart_archiver(cluster, spoil="/b/")
    assert set(play(cluster, 3)) == {"saved"}
    cluster.stop_run()
    wait_for_alarm(cluster, "is damaged")
    assert cluster.status()["archived"] == 0 and not list(cluster.root.glob("[ab]/run-*/*/manifest.json"))
    restart_archiver(cluster)
    finish(cluster, pair)


def test_a_host_that_spoils_both_copies_of_its_share_holds_up_no_volume(archiving):
    cluster, pair = archiving(hosts=THREE_SERVERS, detector=HEAVY)
    for name in cluster.names("archiver")[:2]:
        restart_archiver(cluster, name, spoil="packs-")
    for run in (1, 2, 3):  # The sound host may happen to get a share first.
        assert set(play(cluster, 3)) == {"saved"}
        cluster.pluck("run", "roll")
        wait_until_archived(cluster, run)
        assert_each_has_all(cluster, pair, run)


@pytest.mark.parametrize("stops_before", ["/packs-", "/manifest.json", "volume"])
def test_an_archiver_that_wakes_touches_nothing_of_its_successors(archiving, stops_before):
    cluster, pair = archiving(hosts=THREE_SERVERS)
    once = cluster.root / "stop-once"
    once.touch()
    for name in cluster.names("archiver"):
        restart_archiver(cluster, name, stop_before=stops_before, stop_once=once)
    save(cluster, "key", 3)
    cluster.stop_run()
    worker = frozen_worker(cluster)
    node = processes.parent_of(worker)
    processes.pause([node])
    wait_until_archived(cluster)
    assert_each_has_all(cluster, pair)
    before = [contents(folder) for folder in pair]
    processes.send([worker], signal.SIGCONT)
    eventually(lambda: not processes.is_alive(worker), "the worker to give up")
    processes.send([node], signal.SIGCONT)
    assert_each_has_all(cluster, pair)
    assert [contents(folder) for folder in pair] == before


def test_a_share_that_stalls_is_dealt_again(archiving):
    cluster, pair = archiving()
    once = cluster.root / "stop-once"
    once.touch()
    restart_archiver(cluster, stop_before="/packs-", stop_once=once)
    save(cluster, "key", 3)
    finish(cluster, pair)
    assert "no progress for 10 s" in (cluster.root / "archiver-0.by-hand.log").read_text()


def test_no_volume_is_whole_until_a_second_host_has_seen_it(archiving):
    cluster, pair = archiving(hosts=THREE_SERVERS)
    save(cluster, "key", 3)
    restart = cluster.kill("archiver-1", "archiver-2")
    cluster.stop_run()
    wait_for_alarm(cluster, "one must see the files")
    assert cluster.status()["archived"] == 0 and not list(cluster.root.glob("[ab]/run-*/*/manifest.json"))
    restart()
    finish(cluster, pair)


@pytest.mark.parametrize("what, returns", [("pack", True), ("page", True), ("pack", False)])
def test_what_is_lost_is_listed_and_follows_as_a_supplement(running, what, returns):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)
    lost = blobs.packs(cluster, 1)[0] if what == "pack" else blobs.page_with(cluster, "key1")
    pair = folders(cluster)
    cluster.reconfigure(settings=ARCHIVE)
    cluster.down()
    disks = {file: file.read_bytes() for file, _ in lost.places}
    lost.destroy()
    cluster.up()
    wait_for_alarm(cluster, "archived without some lost data")
    assert manifest(volumes(pair[0])[0])["lost"]["samples_of_records" if what == "pack" else "records"]
    if returns:
        cluster.down()
        for file, data in disks.items():
            file.write_bytes(data)
        cluster.up()
        finish(cluster, pair)
        assert_hold(pair, [lost])
    else:
        assert "--accept-losses" in cluster.pluck("archive", *pair, expect=1).stderr
        cluster.pluck("archive", "--accept-losses", *pair)
        wait_until_archived(cluster)


def test_a_volume_whose_last_page_is_lost_is_archived_and_freed_ones_are_no_loss(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "freed", 3)
    eventually(lambda: not blobs.packs(cluster, 1), "a volume to be freed")
    away = pair[1].rename(cluster.root / "away")
    save(cluster, "waits", 3)
    first = max(blobs.pages(cluster)) + 1
    cluster.stop_run()
    cluster.start_run()
    save(cluster, "later", 1)
    end = blobs.page_with(cluster, "later0").page
    cluster.down()
    for number, page in blobs.pages(cluster).items():
        if first <= number < end:
            page.destroy()
    cluster.up()
    wait_for_alarm(cluster, "no storage node has a copy of log page")
    assert not any("pack" in alarm for alarm in cluster.status()["alarms"])
    away.rename(pair[1])

    def last_manifest():
        whole = (manifest(volume) for volume in volumes(pair[1]) if volume.suffix != ".partial")
        return next((each for each in whole if each["is_last"]), None)

    assert eventually(last_manifest, "the run's last volume")["lost"]["log_pages"]
    wait_for_alarm(cluster, "archived without some lost data")
