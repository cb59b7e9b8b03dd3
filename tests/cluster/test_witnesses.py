"""Folders lose the end of the log and show no sign of it. The hosts' bookmarks and notes do, even late."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import blobs
from harness.client import decision
from harness.copies import destroy
from harness.folders import back_up, put_in_place
from harness.histories import (
    BOOKMARKS,
    NOTES,
    SMALL,
    SMALL_DETECTOR,
    STORAGE,
    TWO,
    Machines,
    alarms,
    assert_in_doubt,
    assert_takes_data,
    back_up_all,
    begin_anew,
    cut_power,
    forget,
    listed,
    put_all_in_place,
    remember,
    restart_on,
    restart_with,
    salvage,
    save,
    start_hosts,
    start_in_doubt,
    take_run,
    verdict,
    wait_for_the_notes,
    witness_files,
)
from harness.layout import THREE_SERVERS
from harness.stored_cluster import install
from harness.users import run_as_nobody
from harness.waiting import eventually

# Either kind of file is enough.
either_witness = pytest.mark.parametrize("lost", [NOTES, BOOKMARKS])


def save_one(cluster, key):
    assert cluster.results(decision(key)) == ["saved"]


def take_next_run(cluster):
    """Returns once the end of the run is in a bookmark."""
    file = cluster.root / "state" / "storage-0.bookmark"
    cluster.stop_run()
    cluster.start_run()
    # A bookmark is written after the one before, so the second change was begun in this run.
    for change in ("exclude", "include", "exclude", "include"):
        before = file.read_bytes()
        cluster.pluck(change, "--link", 0)
        eventually(lambda: file.read_bytes() != before, "the bookmark")


def test_the_last_two_folders_in_service_are_lost_and_a_salvage_needs_no_page(cluster):
    save_one(cluster, "lost")
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    take_next_run(cluster)
    cluster.kill_everything()
    destroy(cluster, "storage-2")
    cluster.wipe(*TWO)
    for _ in range(2):
        start_in_doubt(cluster)
        cluster.down()
    start_in_doubt(cluster)
    asked = cluster.pluck("salvage", expect=1).stdout
    assert "No page is left" in asked and "next run is run 1001" in asked
    salvage(cluster)
    assert cluster.status()["retired"] == ["storage-2"]
    assert assert_takes_data(cluster) == 1001
    assert "skipped" in cluster.pluck("list", "--run", 2, expect=1).stderr
    restart_with(cluster, {})
    assert assert_takes_data(cluster) == 1002


@pytest.mark.parametrize("end, lost", [("crash", NOTES), ("down", NOTES), ("down", BOOKMARKS)])
def test_old_folders_beside_a_lost_one_are_not_taken_for_the_whole_log(cluster, end, lost):
    save_one(cluster, "kept")
    backups = back_up_all(cluster)
    cluster.start_run()
    take_next_run(cluster)
    cluster.kill_everything() if end == "crash" else cluster.down()
    put_all_in_place(cluster, backups)
    cluster.wipe("storage-2")
    forget(cluster, lost)
    start_in_doubt(cluster)
    salvage(cluster)
    assert assert_takes_data(cluster) == 1002


@either_witness
def test_the_clean_end_on_a_node_that_stayed_away_does_not_hide_later_runs(cluster, lost):
    save_one(cluster, "kept")
    away = back_up_all(cluster)["storage-2"]
    cluster.kill("storage-2")
    cluster.start_run()
    take_next_run(cluster)
    cluster.kill_everything()
    put_in_place(cluster, "storage-2", away)
    cluster.wipe(*TWO)
    forget(cluster, "storage-2.bookmark", lost)
    start_in_doubt(cluster)
    salvage(cluster)
    assert assert_takes_data(cluster) == 1002


def test_stamps_without_a_page_are_salvaged(cluster):
    save_one(cluster, "lost")
    take_next_run(cluster)
    cluster.kill_everything()
    for name in STORAGE:
        for file in cluster.folder(name).rglob("pages-*"):
            file.unlink()
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    assert assert_takes_data(cluster) == 1001


def test_damaged_bookmarks_and_notes_stop_nothing(cluster):
    save_one(cluster, "kept")
    cluster.down()
    for file in witness_files(cluster, "storage-?.bookmark", NOTES):
        file.write_bytes(b"\x02damaged")
    cluster.up()
    assert cluster.verifies(1) and assert_takes_data(cluster) == 2

    # They are witnesses again.
    cluster.down()
    cluster.wipe(*STORAGE)
    forget(cluster, BOOKMARKS)
    start_in_doubt(cluster)


def test_a_note_that_cannot_be_read_raises_an_alarm_and_is_not_taken_for_none(configured):
    cluster = configured(**SMALL)
    run_as_nobody(cluster)
    cluster.up()
    cluster.start_run()
    cluster.down()
    (note,) = witness_files(cluster, NOTES)
    os.chown(note, 0, 0)  # As `sudo` leaves it.
    note.chmod(0o600)
    cluster.up()
    eventually(lambda: "cannot be read" in alarms(cluster), "the alarm", cluster.allow(15))

    cluster.down()
    cluster.wipe(*STORAGE)
    forget(cluster, BOOKMARKS)
    start_in_doubt(cluster)
    assert "cannot be read" in cluster.pluck("salvage", "--empty", "--yes", expect=1).stderr


@either_witness
def test_folders_from_before_the_upgrade_do_not_pass(configured, lost):
    cluster = configured(**SMALL)
    install(cluster)
    old = {name: back_up(cluster, name) for name in STORAGE}
    cluster.up()
    cluster.stop_run()
    assert cluster.start_run() == 4
    save(cluster, "key", 3)
    time.sleep(1)  # For the bookmarks.
    cluster.kill_everything()
    put_all_in_place(cluster, old)
    forget(cluster, lost)
    start_in_doubt(cluster)


def test_two_hosts_that_go_back_to_an_earlier_cluster_do_not_outvote_the_third(configured):
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster, "earlier")
    cluster.down()
    folders = {name: back_up(cluster, name) for name in TWO}
    roll_back = remember(cluster, "storage-[01]*.bookmark", NOTES)
    begin_anew(cluster)
    take_run(cluster, "true")
    true = listed(cluster, 1)
    blobs.wait_for_third_copies(cluster)
    cut_power(cluster)

    put_all_in_place(cluster, folders)
    roll_back()
    start_in_doubt(cluster)
    assert "empty the folder" in cluster.pluck("salvage", "--from", "storage-2", "--yes", expect=1).stderr
    cluster.down()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    salvage(cluster, "--from", "storage-2")
    assert listed(cluster, 1) == true
    assert assert_takes_data(cluster) > 1


# No `down` excuses old folders, and downs in turn excuse two lost disks.


@pytest.mark.parametrize("run", ["running", "stopped"])
def test_one_hosts_down_does_not_excuse_old_folders_after_a_crash(running, run):
    cluster = running(hosts={**THREE_SERVERS, "spare": ["builder-3"]})
    roll_back = cluster.snapshot(*STORAGE)
    save(cluster, "lost", 2)
    if run == "stopped":
        cluster.stop_run()
    cluster.pluck("down", "--keep-run", "--host", "spare")
    cluster.pluck("up", "--detach", "--no-restart", "--host", "spare")
    cluster.kill_everything()
    roll_back()
    start_in_doubt(cluster)


@pytest.mark.parametrize("end", ["one down", "crash", "every down"])
def test_folders_that_lack_a_stopped_run_never_pass(configured, end):
    cluster = configured(hosts=THREE_SERVERS)
    machines = Machines(cluster)
    folders = list(map(machines.folder, STORAGE))
    machines.up()
    cluster.start_run()
    resume = cluster.fail("pause", "all", pids=cluster.servers())
    old = [shutil.copytree(folder, cluster.root / f"old-{folder.name}") for folder in folders]
    resume()
    cluster.wait_until_healthy()
    save(cluster, "lost", 2)
    cluster.stop_run()
    if end == "one down":
        leader = eventually(lambda: cluster.status()["leader"], "a leader")
        machines.on("b" if leader == "trigger-0" else "a", "down")
    for host in THREE_SERVERS if end == "every down" else ():
        machines.on([host], "down")

    for state in ("old", "empty"):
        cluster.kill_everything()
        machines.wipe(*STORAGE)
        for folder, copy in zip(folders, old) if state == "old" else ():
            shutil.copytree(copy, folder)
        machines.start()
        assert_in_doubt(cluster)


def lose_the_last_two_disks(cluster, meanwhile=lambda: None, in_turn=True):
    """Returns copies of them. `meanwhile` runs after the first server's `down`."""
    save(cluster, "kept", 3)
    first = cluster.layout.host_of(cluster.leader())
    later = [host for host in "abc" if host != first]

    def down(host):
        cluster.pluck("down", "--host", host)
        if host == first:
            meanwhile()

    with ThreadPoolExecutor(1 if in_turn else 4) as pool:
        list(pool.map(down, ["detector", first, *later]))
    lost = {name: back_up(cluster, name) for name in (f"storage-{'abc'.index(host)}" for host in later)}
    cluster.wipe(*lost)
    for host in THREE_SERVERS:
        start_hosts(cluster, [host])
    return lost


@pytest.mark.parametrize("in_turn", [False, True])
def test_the_disks_of_the_last_two_hosts_to_go_down_may_be_lost_and_come_back(running, in_turn):
    cluster = running(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    lost = lose_the_last_two_disks(cluster, in_turn=in_turn)
    assert verdict(cluster)["leader"], alarms(cluster)
    for name, folder in lost.items():
        restart_on(cluster, name, folder)
        cluster.wait_until_healthy()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    assert "other_history" not in cluster.status()["alarm_kinds"]


def test_a_command_after_the_first_hosts_down_is_not_lost_unseen(running):
    cluster = running(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    lose_the_last_two_disks(cluster, lambda: cluster.pluck("exclude", "--link", 1))
    assert_in_doubt(cluster)


# Every host is a witness.


def roll_back_all_but_the_spare_host(running):
    """Run 2 is lost, and only a host without a storage node has heard of it."""
    cluster = running(hosts={**THREE_SERVERS, "spare": ["builder-3"]}, detector=SMALL_DETECTOR)
    save(cluster, "kept", 1)
    cluster.down()
    backups = {name: back_up(cluster, name) for name in STORAGE}
    roll_back = remember(cluster, BOOKMARKS, "[abc].note", "detector.note")
    cluster.up()
    assert assert_takes_data(cluster) == 2
    wait_for_the_notes(cluster)
    cut_power(cluster)
    put_all_in_place(cluster, backups)
    roll_back()
    return cluster


def test_a_start_waits_for_a_host_that_boots_a_little_later(running):
    cluster = roll_back_all_but_the_spare_host(running)
    for host in THREE_SERVERS:
        cluster.spawn("up", "--detach", "--no-restart", "--host", host)
    time.sleep(3)
    start_hosts(cluster, ["spare"])
    assert_in_doubt(cluster)
    assert "host spare" in alarms(cluster)


def test_a_late_witness_raises_an_alarm_until_its_head_is_given_up(running):
    cluster = roll_back_all_but_the_spare_host(running)
    (note,) = witness_files(cluster, "spare.note")
    heard = note.read_bytes()

    def start_the_spare_host_late():
        start_hosts(cluster, list(THREE_SERVERS))
        assert verdict(cluster)["leader"], alarms(cluster)
        start_hosts(cluster, ["spare"])
        eventually(lambda: "other_history" in cluster.status()["alarm_kinds"], "the alarm", cluster.allow(10))
        assert "host spare" in alarms(cluster)

    start_the_spare_host_late()
    assert_takes_data(cluster)
    cluster.down()
    start_in_doubt(cluster)
    cluster.down()

    start_the_spare_host_late()
    run = cluster.start_run()
    save(cluster, "before", 1)
    assert "host spare" in cluster.pluck("salvage", expect=1).stdout
    assert note.read_bytes() == heard
    salvage(cluster)
    save(cluster, "after", 1)
    assert listed(cluster, run) == [(1, "before0"), (2, "after0")]
    eventually(lambda: cluster.status()["alarms"] == [], "the alarm to clear", cluster.allow(10))
    assert "nothing to salvage" in cluster.pluck("salvage").stdout
    cut_power(cluster)
    cluster.up()
