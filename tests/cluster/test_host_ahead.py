"""A readout host whose clock is ahead by less than the buffer, and whose links follow it."""

import time

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import window
from harness.clocks import start_with_skews, why_missing
from harness.waiting import now


def decide_late(configured, hold_s):
    """A cluster, and its record of a window that is well within the buffer, but not by that host's clock."""
    cluster = configured(
        detector=Detector(modules=3, buffer_s=5), readouts=3, settings={"detector.hold_s": hold_s}
    )
    start_with_skews(cluster, {"link-0": 4, "readout-0": 4})
    time.sleep(7)
    begin = now() - 2 * SECOND
    return cluster, cluster.record(*cluster.submit(window("late", begin, begin + MS, modules=[0, 1])))


def test_explain_names_the_clock_if_the_hold_area_cannot_make_up_for_it(configured):
    cluster, record = decide_late(configured, hold_s=0.1)
    assert {(gap.link, gap.reason) for gap in gaps(record)} == {(0, "overwritten"), (1, "overwritten")}
    cause, text = why_missing(cluster, "late")
    assert cause == "wrong_clock" and "ahead" in text


def test_a_window_within_the_buffer_loses_nothing(configured):
    _, record = decide_late(configured, hold_s=5)
    assert record["complete"]
