"""A start takes no history that a surviving stamp, page or bookmark contradicts."""

import shutil
import time

import pytest

from harness.folders import back_up, contents, put_in_place
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_identity import SMALL, STORAGE, assert_refused, back_up_all, restart_on, restore, save
from test_salvage import alarms, assert_takes_data, listed, start_in_doubt

OWN_DIRS = {host: f"state-{host}" for host in THREE_SERVERS}
LISTED_ERAS = 16


def start_hosts(cluster, *hosts):
    """Without waiting for the cluster."""
    for host in hosts:
        cluster.spawn("up", "--detach", "--no-restart", "--host", host, host=host)


def await_activity(cluster, words):
    def says_so():
        (status,) = cluster.objects("status", expect=None) or [{}]
        assert not status.get("leader")
        return words in (status.get("activity") or "")

    eventually(says_so, words)


def assert_keeps_waiting_for(cluster, name):
    """For several of the rounds in which a supervisor repeats retirements."""
    for _ in range(8):
        await_activity(cluster, f"waiting for {name}")
        time.sleep(0.5)


@pytest.mark.parametrize("run", ["running", "stopped"])
def test_one_hosts_down_does_not_excuse_old_folders_after_a_crash(running, run):
    hosts = {**THREE_SERVERS, "spare": ["builder-3"]}
    cluster = running(hosts=hosts)
    roll_back = cluster.snapshot(*STORAGE)
    save(cluster, "lost", 2)
    if run == "stopped":
        cluster.stop_run()
    cluster.pluck("down", "--keep-run", "--host", "spare")
    cluster.pluck("up", "--detach", "--no-restart", "--host", "spare")
    cluster.kill_everything()
    roll_back()
    start_hosts(cluster, *hosts)
    await_activity(cluster, "end of the log is unknown")


def test_folders_of_an_abandoned_history_do_not_pass_after_a_crash(running):
    cluster = running(**SMALL)
    first = back_up_all(cluster)
    assert_takes_data(cluster)
    abandoned = back_up_all(cluster)
    restore(cluster, first)
    assert assert_takes_data(cluster) == 2
    assert assert_takes_data(cluster) == 3
    cluster.kill_everything()
    right = {name: back_up(cluster, name) for name in STORAGE}
    for name in STORAGE:
        put_in_place(cluster, name, abandoned[name])

    start_in_doubt(cluster)
    assert "another history" in alarms(cluster)
    restore(cluster, right)
    assert assert_takes_data(cluster) == 4
    restore(cluster, abandoned)
    assert assert_takes_data(cluster) == 3


def test_one_folder_of_a_trial_restore_does_not_outvote_the_pages_of_the_others(running, configured):
    cluster = running(**SMALL)
    save(cluster, "before", 1)
    resume = cluster.pause(*STORAGE)
    snapshot = {name: back_up(cluster, name) for name in STORAGE}
    resume()
    save(cluster, "after", 3)
    saved = listed(cluster, 1)
    cluster.kill_everything()
    for name in STORAGE:  # However long that took, the stamps have not been renewed.
        for stamp in cluster.folder(name).rglob("stamp-*"):
            stamp.unlink()
        for stamp in snapshot[name].glob("stamp-*"):
            shutil.copy(stamp, cluster.folder(name) / "blobs")

    trial = configured(**SMALL)
    for name in STORAGE:
        shutil.copytree(snapshot[name], trial.folder(name) / "blobs")
    trial.up()
    save(trial, "trial", 1)
    trial.down()
    foreign = back_up(trial, "storage-2")
    put_in_place(cluster, "storage-2", foreign)
    cluster.up()
    assert listed(cluster, 1) == saved
    eventually(lambda: cluster.alarms_of("storage-2"), "the refusal")
    assert_refused(cluster, "storage-2", foreign, "another history")


def test_a_note_that_outlasted_its_retirement_does_not_discard_the_log(running):
    cluster = running(hosts=THREE_SERVERS, dirs=OWN_DIRS)
    save(cluster, "kept", 2)
    cluster.pluck("retire", "storage-2", "--yes", "--host", "a")
    (note,) = cluster.root.glob("*/storage-2.retired")
    cluster.pluck("reinstate", "storage-2")
    cluster.wait_for_two_copies()
    cluster.down()
    note.touch()  # As if `reinstate` had been run on another machine.
    cluster.wipe("storage-0", "storage-1")
    start_hosts(cluster, "a", "b", "c")
    assert_keeps_waiting_for(cluster, "storage-2")
    note.unlink()
    cluster.up()
    assert len(listed(cluster, 1)) == 2 and cluster.start_run() == 2


def test_two_new_hosts_beside_a_retired_node_do_not_begin_again_at_run_1(running):
    cluster = running(hosts=THREE_SERVERS, dirs=OWN_DIRS)
    save(cluster, "old", 2)
    cluster.pluck("retire", "storage-2", "--yes")
    eventually(lambda: not list(cluster.root.glob("*/*.draining")), "the node to be drained")
    cluster.down()
    cluster.wipe("storage-0", "storage-1")
    for bookmark in cluster.root.glob("*/storage-[01].bookmark"):
        bookmark.unlink()
    start_hosts(cluster, *THREE_SERVERS)
    assert_keeps_waiting_for(cluster, "storage-2")
    assert "had reached run 1" in cluster.pluck("retire", "storage-2", "--yes", expect=1).stderr

    for bookmark in cluster.root.glob("*/storage-2.bookmark"):
        bookmark.unlink()
    cluster.wait_until_healthy()
    assert cluster.start_run() == 1


def test_a_folder_that_has_missed_all_listed_eras_is_admitted_only_if_the_log_went_through_it(running):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    backups = back_up_all(cluster)
    assert_takes_data(cluster)
    abandoned = back_up_all(cluster)["storage-2"]
    restore(cluster, backups)
    for _ in range(LISTED_ERAS + 2):
        restore(cluster, {})

    for folder in (abandoned, backups["storage-2"]):
        restart_on(cluster, "storage-2", folder)
        eventually(lambda: cluster.alarms_of("storage-2"), "the refusal", 20)
        assert_refused(cluster, "storage-2", folder, f"has missed {LISTED_ERAS} starts")
        restore(cluster, {})
        assert_takes_data(cluster)
        is_untouched = contents(cluster.folder("storage-2") / "blobs") == contents(folder)
        assert is_untouched == bool(cluster.alarms_of("storage-2")) == (folder == abandoned)
