"""The end of the log is damaged or lost together with a crash."""

import contextlib

from harness import blobs
from harness.client import decision
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually
from test_identity import SMALL
from test_salvage import TWO, alarms, start_in_doubt


def take_name(draft):
    with contextlib.suppress(FileExistsError):
        draft.mkdir()
    return draft.is_dir()


def zero(page):
    """As if it had never been written."""
    for file, start in page.places:
        with open(file, "r+b") as opened:
            opened.seek(start - blobs.HEADER_BYTES)
            opened.write(bytes(blobs.HEADER_BYTES + len(page.data)))


def test_a_saved_record_does_not_silently_go_with_the_last_pages(running):
    cluster = running(**SMALL)
    cluster.kill("storage-2")
    assert cluster.results(decision("first")) == ["saved"]
    for name in TWO:  # So the bookmarks' files stay behind, as they do for a quarter of a second.
        eventually(lambda: take_name(cluster.root / "state" / f"{name}.bookmark.partial"), "no write")
    resume = cluster.pause(*TWO)
    stamps = {file: file.read_bytes() for file in cluster.root.glob("state/*/blobs/stamp-*")}
    resume()
    assert cluster.results(decision("the victim")) == ["saved"]
    cluster.kill_everything()
    cluster.lose_memory()
    for file in cluster.root.glob("state/*/blobs/stamp-*"):  # And the stamps, as they do for 5 s.
        file.unlink()
    for file, stamp in stamps.items():
        file.write_bytes(stamp)
    first = blobs.page_with(cluster, "the victim").page
    for number, page in blobs.pages(cluster).items():
        if number >= first:
            zero(page)

    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    assert "end of the log is unknown" in alarms(cluster)


def salvage_beside_accepted_triggers(running, lose_bookmarks):
    """Returns their keys, and those of the records. Two disks are lost, and no page with them."""
    cluster = running(**SMALL)
    assert cluster.results(decision("saved")) == ["saved"]
    cluster.pause("builder-0")
    keys = [f"k{n}" for n in range(3)]
    client = cluster.client(list(map(decision, keys)))
    client.wait_for("accepted", len(keys))
    client.process.kill()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    # An idle page may have been written since, and be on only some nodes.
    newest = max(blobs.pages(cluster).items())[1]
    survivor = newest.places[0][0].parents[1].name
    for name in set(cluster.names("storage")) - {survivor}:
        cluster.wipe(name)
        if lose_bookmarks:
            (cluster.root / "state" / f"{name}.bookmark").unlink()
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    cluster.stop_run()
    return keys, [record["key"] for record in cluster.objects("list", "--run", 1, expect=None)]


def test_a_salvage_saves_the_accepted_triggers(running):
    accepted, recorded = salvage_beside_accepted_triggers(running, lose_bookmarks=False)
    assert recorded == ["saved", *accepted]


@open_bug(45, "salvage gives up accepted triggers if the bookmarks are lost too")
def test_a_salvage_saves_the_accepted_triggers_without_the_bookmarks(running):
    accepted, recorded = salvage_beside_accepted_triggers(running, lose_bookmarks=True)
    with known_bug():
        assert recorded == ["saved", *accepted]


def salvage_without_two_disks(cluster):
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")


def is_called_lost(cluster, line):
    """The checker allows `unknown` only with a time limit. One that comes from that limit has no detail."""
    (outcome,) = cluster.submit(line, timeout=30)
    return outcome.result == "unknown" and "lost" in outcome.events[-1].get("detail", "")


def test_a_retry_of_a_decision_that_only_the_lost_pages_had_ends_in_unknown(running):
    cluster = running(**SMALL)
    cluster.kill("storage-2")
    lost = decision("lost")
    assert cluster.results(lost) == ["saved"]
    salvage_without_two_disks(cluster)
    assert is_called_lost(cluster, lost)
    cluster.start_run()
    assert is_called_lost(cluster, lost)
    assert cluster.results(decision("new")) == ["saved"]


@open_bug(113, "an exclusion goes with a lost tail")
def test_an_exclusion_that_only_the_lost_pages_had_is_kept(running):
    cluster = running(**SMALL)
    cluster.kill("storage-2")
    cluster.pluck("exclude", "--link", 1)
    excluded = cluster.pluck("exclude").stdout
    salvage_without_two_disks(cluster)
    left = cluster.pluck("exclude").stdout
    with known_bug():
        assert left == excluded
