"""A readout host whose clock is ahead by less than the buffer, and whose links follow it."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import window
from harness.known_bugs import known_bug, open_bug
from harness.waiting import now
from test_clocks import start_with_skews
from test_wrong_clocks import why_missing


@pytest.fixture
def late(configured):
    """A cluster, and its record of a window that is well within the buffer, but not by that host's clock."""
    cluster = configured(detector=Detector(modules=3, buffer_s=5), readouts=3)
    start_with_skews(cluster, {"link-0": 4, "readout-0": 4})
    time.sleep(7)
    begin = now() - 2 * SECOND
    return cluster, cluster.record(*cluster.submit(window("late", begin, begin + MS, modules=[0, 1])))


def test_explain_names_the_clock_that_shortened_the_buffer(late):
    cluster, record = late
    assert {(gap.link, gap.reason) for gap in gaps(record)} == {(0, "overwritten"), (1, "overwritten")}
    cause, text = why_missing(cluster, "late")
    assert cause == "wrong_clock" and "ahead" in text


@open_bug(53, "a host that is ahead has a shorter buffer")
def test_a_window_within_the_buffer_loses_nothing(late):
    _, record = late
    with known_bug():
        assert record["complete"]
