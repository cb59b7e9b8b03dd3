"""A module is dead for the whole of a link's stall, also if its other link has a gap in that time."""

from checker.detector import MS, SECOND
from harness.client import window
from harness.waiting import now

STALL = {"kind": "stall", "link": 0, "start_s": 6, "length_s": 1.7}
DROP = {"kind": "drop", "link": 1, "start_s": 6.8, "length_s": 0.7}


def uncounted(running, faults):
    """The part of link 0's gap in a record that live time calls live."""
    cluster = running(faults=faults, settings={"detector.hold_s": 10})
    begin = now()
    record = cluster.record(*cluster.submit(window("probe", begin, begin + 8 * SECOND)))
    missing = sum(gap["count"] for gap in record["fragments"][0]["missing"])
    missing *= cluster.detector.sample_period_ns
    assert missing > 1600 * MS
    cluster.stop_run()
    (livetime,) = cluster.objects("livetime", "--run", 1)
    stalled, healthy = livetime["types"][0]["modules"][:2]
    return missing - (healthy["live"] - stalled["live"])


def test_a_stall_alone_is_all_dead(running):
    assert uncounted(running, [STALL]) < 200 * MS


def test_a_stall_around_another_links_gap_is_all_dead(running):
    short = uncounted(running, [STALL, DROP])
    assert short < 200 * MS
