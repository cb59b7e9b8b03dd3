"""A restore uses no run number again if anything that the cluster can see tells of it."""

from harness.archives import finished_volumes, folders
from harness.histories import (
    BOOKMARKS,
    SMALL,
    back_up_all,
    forget,
    put_all_in_place,
    restore_on_new_hosts,
    salvage,
    start_in_doubt,
)
from harness.known_bugs import known_bug, open_bug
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


@open_bug(1400, "after a restore on new hosts, the numbers of archived runs are used again")
def test_the_archive_keeps_a_run_number_from_being_used_again(configured):
    cluster = configured(**SMALL)
    pair = folders(cluster, "a", "b")
    cluster.reconfigure(settings={"archive.dirs": list(map(str, pair)), "archive.same_filesystem": True})
    cluster.up()
    cluster.start_run()
    backups = back_up_between_two_runs(cluster)
    eventually(lambda: all(finished_volumes(folder, 2) for folder in pair), "run 2 to be archived")
    restore_on_new_hosts(cluster, backups)
    run = cluster.start_run()
    with known_bug():
        assert run > 2
