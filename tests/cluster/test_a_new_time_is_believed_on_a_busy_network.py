"""A UDP link whose clock was stepped once is believed after about a second, also on a busy network."""

import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

PERIOD = SLOW.sample_period_ns


@pytest.mark.parametrize(
    "delay_ms, lost_packets",
    [pytest.param(20, 5), (0, 5), (20, 0)],
    ids=["delays and losses", "no delays", "no losses"],
)
def test_a_clock_that_stays_at_its_new_time_is_believed(running, delay_ms, lost_packets):
    """It steps 50 ms ahead. In each 0.8 s a queue delays the packets for half the time and overflows once."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    step = frame_at(now() + 2 * SECOND)
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(frame_at(now()), step + frame_at(8 * SECOND), FRAME):
            phase = (first - step) // FRAME % 250
            sleep_until((first + FRAME) * PERIOD + (delay_ms * MS if 50 <= phase < 175 else 0))
            if not 100 <= phase < 100 + lost_packets:
                sender.sendto(packet(0, first + (frame_at(50 * MS) if first >= step else 0)), to)
            sender.sendto(packet(1, first), to)
    begin = step * PERIOD + 4 * SECOND
    record = read(cluster, begin, begin + 3 * SECOND)
    assert sum(gap.count for gap in gaps(record)) * PERIOD < 200 * MS
