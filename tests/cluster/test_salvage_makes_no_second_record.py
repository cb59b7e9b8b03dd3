"""A bookmark that went back with its folder is no proof that no page is missing."""

import pytest

from harness import blobs
from harness.client import decision
from harness.known_bugs import known_bug, open_bug
from test_identity import SMALL, save
from test_salvage import TWO, start_in_doubt


@pytest.mark.parametrize("with_bookmarks", [False, True])
def test_a_trigger_whose_record_was_read_gets_no_other(running, with_bookmarks):
    cluster = running(**SMALL)
    state = cluster.root / "state"
    save(cluster, "first", 2)
    roll_back = cluster.snapshot(*TWO)
    bookmarks = {file: file.read_bytes() for name in TWO for file in state.glob(f"{name}*.bookmark")}
    cluster.wait_until_healthy()
    save(cluster, "second", 6)

    resume = cluster.pause("builder-0")
    client = cluster.client([decision("victim")])
    client.wait_for("accepted")
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    resume()
    first = cluster.record(*client.finish())
    assert first["complete"]
    cluster.kill_everything()
    cluster.lose_memory()

    roll_back()
    for file, old in bookmarks.items() if with_bookmarks else ():  # They lie on the same disk by default.
        file.write_bytes(old)
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    cluster.stop_run()
    records = cluster.objects("list", "--run", 1, expect=None)
    assert [each for each in records if each["key"] == "victim" and not each["complete"]] == []


@pytest.mark.parametrize("with_bookmarks", [False, True])
def test_records_that_a_reinstated_node_took_do_not_go_silently(running, with_bookmarks):
    cluster = running(**SMALL)
    state = cluster.root / "state"
    cluster.pluck("retire", "storage-2", "--yes")
    save(cluster, "first", 2)
    roll_back = cluster.snapshot("storage-0")
    bookmarks = {file: file.read_bytes() for file in state.glob("storage-0*.bookmark")}
    save(cluster, "second", 6)
    cluster.kill("storage-1")
    cluster.pluck("reinstate", "storage-2")
    save(cluster, "victim", 2)
    cluster.kill_everything()
    cluster.lose_memory()

    roll_back()
    for file, old in bookmarks.items() if with_bookmarks else ():
        file.write_bytes(old)
    cluster.wipe("storage-2")
    for file in state.glob("storage-2*.bookmark"):
        file.unlink()
    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    kinds = cluster.status()["alarm_kinds"]
    assert "log_end_unknown" in kinds


@open_bug(231, "disks that all go back to one moment pass for a power cut")
def test_a_trigger_gets_no_other_record_if_all_that_heard_of_the_first_go_back(running):
    cluster = running(**SMALL)
    resume = cluster.pause("builder-0")
    client = cluster.client([decision("victim")])
    client.wait_for("accepted")
    cluster.kill("storage-2")
    state = cluster.root / "state"
    bookmarks = {file: file.read_bytes() for name in TWO for file in state.glob(f"{name}*.bookmark")}
    roll_back = cluster.snapshot(*TWO)
    resume()
    assert cluster.record(*client.finish())["complete"]
    cluster.kill_everything()
    cluster.lose_memory()

    roll_back()
    for file, old in bookmarks.items():
        file.write_bytes(old)
    cluster.up()
    cluster.stop_run()
    records = cluster.objects("list", "--run", 1, expect=None)
    with known_bug():
        assert [each for each in records if not each["complete"]] == []
