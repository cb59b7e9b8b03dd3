"""A UDP link whose clock was stepped once is believed after a second, also if some packets come twice."""

import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

PERIOD = SLOW.sample_period_ns


@pytest.mark.parametrize("step_ms, repeats", [(50, 0), (0, 4), (50, 4)])
def test_a_clock_that_stays_at_its_new_time_is_believed(running, step_ms, repeats):
    """In each 0.8 s the network delivers the last few packets a second time."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    step = frame_at(now() + 2 * SECOND)
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(frame_at(now()), step + frame_at(8 * SECOND), FRAME):
            sleep_until((first + FRAME) * PERIOD)
            stamp = first + (frame_at(step_ms * MS) if first >= step else 0)
            sender.sendto(packet(0, stamp), to)
            for back in reversed(range(repeats if (first - step) // FRAME % 250 == 100 else 0)):
                sender.sendto(packet(0, stamp - back * FRAME), to)
            sender.sendto(packet(1, first), to)
    begin = step * PERIOD + 4 * SECOND
    record = read(cluster, begin, begin + 3 * SECOND)
    assert sum(gap.count for gap in gaps(record)) * PERIOD < 200 * MS
