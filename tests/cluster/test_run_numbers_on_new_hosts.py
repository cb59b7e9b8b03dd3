"""A restore uses no run number again if anything that the cluster can see tells of it."""

from harness.archives import finished_volumes, folders
from harness.histories import (
    BOOKMARKS,
    NOTES,
    SMALL,
    back_up_all,
    forget,
    put_all_in_place,
    salvage,
    start_in_doubt,
)
from harness.waiting import eventually


def back_up_between_two_runs(cluster):
    cluster.stop_run()
    backups = back_up_all(cluster)
    assert cluster.start_run() == 2
    cluster.stop_run()
    return backups


def test_the_note_of_an_old_host_keeps_a_run_number_from_being_used_again(running):
    cluster = running(**SMALL)
    backups = back_up_between_two_runs(cluster)
    cluster.down()
    put_all_in_place(cluster, backups)
    forget(cluster, BOOKMARKS)
    start_in_doubt(cluster)
    salvage(cluster)
    assert cluster.start_run() > 2


def archiving_cluster(configured):
    cluster = configured(**SMALL)
    pair = folders(cluster, "a", "b")
    cluster.reconfigure(settings={"archive.dirs": list(map(str, pair)), "archive.same_filesystem": True})
    cluster.up()
    cluster.start_run()
    backups = back_up_between_two_runs(cluster)
    eventually(lambda: all(finished_volumes(folder, 2) for folder in pair), "run 2 to be archived")
    cluster.down()
    forget(cluster, BOOKMARKS, NOTES)
    return cluster, pair, backups


def test_the_archive_keeps_a_run_number_from_being_used_again(configured):
    cluster, pair, backups = archiving_cluster(configured)
    put_all_in_place(cluster, backups)
    pair[0].rename(cluster.root / "away")
    start_in_doubt(cluster)
    salvage(cluster)
    assert cluster.start_run() > 2


def test_a_move_to_new_hosts_needs_no_operator(configured):
    cluster, _, _ = archiving_cluster(configured)
    cluster.up()
    assert cluster.start_run() == 3
