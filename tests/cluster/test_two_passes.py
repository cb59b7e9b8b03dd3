"""No complete record has samples of two passes of a clock, or of two boards."""

import dataclasses
import time

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.boards import FRAME, UDP
from harness.clocks import start_on_one_clock, start_with_skews, why_missing
from harness.passes import ONE_LINK, Link, Source, save, values_in
from harness.waiting import now, sleep_until


@pytest.fixture
def stepping(configured, cleanup):
    """Makes a cluster, and the function that sets all its clocks back, and its link's with them."""

    def make(detector):
        cluster = configured(detector=detector, readouts=1, settings=UDP)
        clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
        link = Link(cluster, cleanup)
        cluster.wait_until_healthy()
        cluster.start_run()

        def step_back(seconds):
            clock.set(-seconds)
            link.source = Source(2, offset=-round(seconds * SECOND))

        return cluster, step_back

    return make


def test_a_window_across_the_end_of_a_short_step_back_lists_a_gap(stepping):
    cluster, step_back = stepping(dataclasses.replace(ONE_LINK, buffer_s=10))
    time.sleep(1)
    stepped_at = now()
    step_back(0.6)
    record = save(cluster, "across", stepped_at - 500 * MS, stepped_at + 3 * SECOND)
    assert values_in(record) == {1, 2} and not record["complete"]


def test_a_trigger_after_a_long_step_back_shares_no_samples_from_before_it(stepping):
    cluster, step_back = stepping(ONE_LINK)
    time.sleep(6)
    begin = now()
    assert values_in(save(cluster, "first", begin, begin + 10 * MS)) == {1}
    sleep_until(begin + 2 * SECOND)
    step_back(7)
    second = save(cluster, "second", begin, begin + 20 * MS, send=begin + 7 * SECOND + 50 * MS)
    assert values_in(second) == {2}


def test_two_complete_records_of_one_window_are_the_same(stepping):
    cluster, step_back = stepping(ONE_LINK)
    time.sleep(6)
    begin = now()
    first = save(cluster, "first", begin, begin + 10 * MS)
    sleep_until(begin + 2 * SECOND)
    step_back(7)
    second = save(cluster, "second", begin, begin + 10 * MS, send=begin + 7 * SECOND + 50 * MS)
    assert first["complete"]
    assert not second["complete"] and values_in(second) == {2}
    assert [gap.count for gap in gaps(second)] == [1]
    assert why_missing(cluster, "second")[0] == "wrong_clock"


def test_two_complete_records_of_one_window_are_the_same_across_down_and_up(running, cleanup):
    cluster = running(detector=ONE_LINK, readouts=1, settings=UDP)
    link = Link(cluster, cleanup)
    cluster.wait_until_healthy()
    begin = now() + SECOND
    first = save(cluster, "first", begin, begin + 10 * MS)
    cluster.down()
    back = (now() - begin) // SECOND + 15
    link.source = Source(2, offset=-back * SECOND)
    start_with_skews(cluster, dict.fromkeys(["link-0", "readout-0", *cluster.names("trigger")], -back))
    second = save(cluster, "second", begin, begin + 10 * MS, send=begin + back * SECOND)
    assert first["complete"] and values_in(second) == {2}
    assert not second["complete"] and [gap.count for gap in gaps(second)] == [1]
    assert why_missing(cluster, "second")[0] == "wrong_clock"
    later = begin + 2 * SECOND
    assert save(cluster, "later", later, later + 10 * MS, send=later + back * SECOND)["complete"]


@pytest.mark.parametrize("back", [9, 15])
def test_a_link_that_goes_back_while_there_are_no_rings_repeats_no_complete_record(running, cleanup, back):
    """The shorter step passes for a lag."""
    cluster = running(detector=dataclasses.replace(ONE_LINK, buffer_s=10), readouts=1, settings=UDP)
    link = Link(cluster, cleanup)
    cluster.wait_until_healthy()
    begin = now() + 200 * MS
    assert save(cluster, "first", begin, begin + 10 * MS)["complete"]
    cluster.down()
    link.source = Source(2, offset=-back * SECOND)
    cluster.up()
    cluster.start_run()
    assert not save(cluster, "second", begin, begin + 10 * MS)["complete"]


def test_a_step_back_after_down_and_up_marks_no_unused_times(running, cleanup):
    back = 3600
    cluster = running(detector=dataclasses.replace(ONE_LINK, buffer_s=4), readouts=1, settings=UDP)
    link = Link(cluster, cleanup)
    cluster.wait_until_healthy()
    assert save(cluster, "before down", now() + 200 * MS, now() + 210 * MS)["complete"]
    cluster.down()
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    cluster.wait_until_healthy()
    cluster.start_run()
    assert save(cluster, "after up", now() + 200 * MS, now() + 210 * MS)["complete"]
    clock.set(-back)
    link.source = Source(2, offset=-back * SECOND)
    time.sleep(8)
    end = now() - back * SECOND
    assert save(cluster, "prompt", end - 10 * MS, end, send=now())["complete"]
    time.sleep(0.5)  # For a Keep to bring that record's time.
    assert save(cluster, "late", end - 110 * MS, end - 100 * MS, send=now())["complete"]


def test_a_change_of_board_leaves_a_gap_also_in_a_long_frame(running, cleanup):
    period = 10 * MS
    cluster = running(
        detector=dataclasses.replace(ONE_LINK, sample_period_ns=period, buffer_s=10), readouts=1, settings=UDP
    )
    link = Link(cluster, cleanup, samples=2)
    change = (now() + 3 * SECOND) // (FRAME * period) * (FRAME * period) + 50 * MS
    sleep_until(change)
    link.source = Source(2, board=2, lag=400 * MS)
    record = save(cluster, "across", change - SECOND, change + 3 * SECOND)
    assert values_in(record) == {1, 2} and not record["complete"]
