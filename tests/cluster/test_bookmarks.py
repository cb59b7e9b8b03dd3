"""Folders lose the end of the log and show no sign of it. The bookmarks outside them do."""

import pytest

from harness.client import decision
from harness.folders import back_up, put_in_place
from harness.waiting import eventually
from test_retire import destroy
from test_salvage import TWO, alarms, assert_takes_data, start_in_doubt

STORAGE = (*TWO, "storage-2")


def save(cluster, key):
    assert cluster.results(decision(key)) == ["saved"]


def take_next_run(cluster):
    """Returns once the end of the run is in a bookmark, or at once where there are none."""
    files = list((cluster.root / "state").glob("storage-0.bookmark"))
    cluster.stop_run()
    cluster.start_run()
    # A bookmark is written after the one before, so the second change was begun in this run.
    for change in ("exclude", "include", "exclude", "include"):
        before = [file.read_bytes() for file in files]
        cluster.pluck(change, "--link", 0)
        eventually(lambda: not files or [file.read_bytes() for file in files] != before, "the bookmark")


def retire_the_third(cluster):
    save(cluster, "lost")
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    take_next_run(cluster)


def test_the_last_two_folders_in_service_are_lost_and_a_salvage_needs_no_page(cluster):
    retire_the_third(cluster)
    cluster.kill_everything()
    destroy(cluster, "storage-2")
    cluster.wipe(*TWO)
    for _ in range(2):
        start_in_doubt(cluster)
        cluster.down()
    start_in_doubt(cluster)
    asked = cluster.pluck("salvage", expect=1).stdout
    assert "No page is left" in asked and "next run is run 1001" in asked
    cluster.pluck("salvage", "--yes")
    cluster.pluck("retire", "storage-2", "--yes")
    assert assert_takes_data(cluster) == 1001
    assert "skipped" in cluster.pluck("list", "--run", 2, expect=1).stderr
    cluster.down()
    cluster.up()
    assert assert_takes_data(cluster) == 1002


def test_folders_that_are_all_emptied_after_down_begin_anew_and_say_so(cluster):
    retire_the_third(cluster)
    cluster.down()
    cluster.wipe(*TWO)
    cluster.pluck("up", "--detach", "--timeout", 20)
    assert "had reached run 2" in alarms(cluster)
    assert assert_takes_data(cluster) == 1
    assert "had reached" not in alarms(cluster)


@pytest.mark.parametrize("end", ["crash", "down"])
def test_old_folders_beside_a_lost_one_are_not_taken_for_the_whole_log(cluster, end):
    save(cluster, "kept")
    cluster.down()
    backups = {name: back_up(cluster, name) for name in TWO}
    cluster.up()
    cluster.start_run()
    take_next_run(cluster)
    cluster.kill_everything() if end == "crash" else cluster.down()
    for name, backup in backups.items():
        put_in_place(cluster, name, backup)
    cluster.wipe("storage-2")
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    assert assert_takes_data(cluster) == 1002


def test_the_clean_end_on_a_node_that_stayed_away_does_not_hide_later_runs(cluster):
    save(cluster, "kept")
    cluster.down()
    away = back_up(cluster, "storage-2")
    bookmark = cluster.root / "state" / "storage-2.bookmark"
    cluster.up()
    cluster.kill("storage-2")
    cluster.start_run()
    take_next_run(cluster)
    cluster.kill_everything()
    put_in_place(cluster, "storage-2", away)
    bookmark.unlink(missing_ok=True)
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    assert assert_takes_data(cluster) == 1002


def test_stamps_without_a_page_are_salvaged(cluster):
    save(cluster, "lost")
    take_next_run(cluster)
    cluster.kill_everything()
    for name in STORAGE:
        for file in cluster.folder(name).rglob("pages-*"):
            file.unlink()
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    assert assert_takes_data(cluster) == 1001


def test_a_damaged_bookmark_stops_nothing(cluster):
    save(cluster, "kept")
    cluster.down()
    for name in STORAGE:
        (cluster.root / "state" / f"{name}.bookmark").write_bytes(b"\x02damaged")
    cluster.up()
    assert cluster.verifies(1) and assert_takes_data(cluster) == 2
