"""A UDP link whose clock is a little ahead loses only its lost packets when a queue on its way empties."""

import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.known_bugs import known_bug, open_bug
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

PERIOD = SLOW.sample_period_ns


def samples_lost(running, ahead_ms, losses, delay_ms=30):
    """Every timestamp is true. For 3 s the packets wait in a queue. `losses` has how many are lost at each
    time in ms from then."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    begin = frame_at(now() + 2 * SECOND) * PERIOD
    end = begin + 3 * SECOND
    lost = {frame_at(begin + ms * MS) + n * FRAME for ms, count in losses.items() for n in range(count)}
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(frame_at(now()), frame_at(end + 2 * SECOND), FRAME):
            taken = (first + FRAME) * PERIOD
            sleep_until(taken - ahead_ms * MS + (delay_ms * MS if begin < taken < end else 0))
            for link in (1,) if first in lost else (0, 1):
                sender.sendto(packet(link, first), to)
    return sum(gap.count for gap in gaps(read(cluster, end - SECOND, end + 1500 * MS)))


@pytest.mark.parametrize(
    "ahead_ms, lost_packets",
    [pytest.param(20, 5), (0, 5), (20, 0)],
    ids=["ahead, with a loss", "not ahead", "no loss"],
)
def test_good_packets_are_kept_when_a_delay_ends(running, ahead_ms, lost_packets):
    assert samples_lost(running, ahead_ms, {2500: lost_packets}) == lost_packets * FRAME


@open_bug(246, "the end of a delay that began with a loss is taken for a leap")
def test_good_packets_are_kept_when_a_delay_ends_that_began_with_a_loss(running):
    lost = samples_lost(running, 20, {0: 5, 2500: 5}, delay_ms=200)
    with known_bug():
        assert lost == 5 * FRAME
