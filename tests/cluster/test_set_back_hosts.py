"""A readout host that is set back under links that keep the true time, and what else befalls them then."""

import time

import pytest

from checker.detector import MS, SECOND
from checker.records import Gap, gaps
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, read, wait_for_samples
from test_link_leaps import PERIOD, send_with_fault
from test_wrong_clocks import HOUR, start_on_one_clock


@pytest.fixture
def host(configured):
    """A cluster with one readout node, and the clock of its host."""
    cluster = configured(detector=SLOW, readouts=1, settings=UDP)
    clock = start_on_one_clock(cluster, ["link", "readout"])
    with Board(cluster):
        cluster.wait_until_healthy()
    cluster.start_run()
    return cluster, clock


def test_a_short_delay_does_not_end_the_links(host):
    cluster, clock = host
    with Board(cluster):
        time.sleep(1)
        wait_for_samples(cluster)
        begin = now()
        clock.set(-0.3)
        time.sleep(0.5)
        resume = cluster.pause("link-0")
        time.sleep(0.4)
        resume()
        assert gaps(read(cluster, begin, now() + SECOND)) == []


def test_stray_packets_from_long_ago_change_nothing(host):
    cluster, clock = host
    with Board(cluster) as board:
        time.sleep(1)
        wait_for_samples(cluster)
        begin = now()
        clock.set(-1)
        for _ in range(2):
            time.sleep(0.5)
            board.send(packet(0, frame_at(now() - HOUR)))
        assert gaps(read(cluster, begin, now() + 500 * MS)) == []


def test_a_leap_ahead_is_not_believed_after_the_clock_was_nearly_corrected(host):
    cluster, clock = host
    with Board(cluster):
        for seconds in (0, -5, -0.3):
            clock.set(seconds)
            time.sleep(1)
    time.sleep(0.3)  # The link goes to another sender only after a silence.
    frames = 50
    wrong = send_with_fault(cluster, 2 * SECOND // PERIOD // FRAME, frames)
    record = read(cluster, (wrong - 10 * FRAME) * PERIOD, (wrong + 90 * FRAME) * PERIOD)
    assert gaps(record) == [Gap(0, wrong, frames * FRAME, "link_gap")]
