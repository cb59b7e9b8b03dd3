"""A UDP link whose clock is a little ahead loses only its lost packets when a queue on its way empties."""

import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

PERIOD = SLOW.sample_period_ns


@pytest.mark.parametrize(
    "ahead_ms, lost_packets",
    [pytest.param(20, 5), (0, 5), (20, 0)],
    ids=["ahead, with a loss", "not ahead", "no loss"],
)
def test_good_packets_are_kept_when_a_delay_ends(running, ahead_ms, lost_packets):
    """Every timestamp is true. For 3 s the packets wait 30 ms in a queue, which overflows once."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    begin = now() + 2 * SECOND
    end = begin + 3 * SECOND
    first_lost = frame_at(end - 500 * MS)
    lost = range(first_lost, first_lost + lost_packets * FRAME)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(frame_at(now()), frame_at(end + 2 * SECOND), FRAME):
            taken = (first + FRAME) * PERIOD
            sleep_until(taken - ahead_ms * MS + (30 * MS if begin < taken < end else 0))
            for link in (1,) if first in lost else (0, 1):
                sender.sendto(packet(link, first), to)
    record = read(cluster, end - SECOND, end + 1500 * MS)
    assert sum(gap.count for gap in gaps(record)) == len(lost)
