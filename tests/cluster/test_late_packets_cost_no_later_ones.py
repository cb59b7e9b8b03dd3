"""Four packets of a UDP link come very late, while its others are a little delayed."""

import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import Gap, gaps
from harness.waiting import now, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read


@pytest.mark.parametrize("late_ms, delay_ms", [(1500, 30), (500, 30), (1500, 0)])
def test_late_packets_cost_only_their_own_samples(running, late_ms, delay_ms):
    """Every timestamp is true, and no packet is sent twice."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    begin = now() + 1500 * MS
    late = range(frame_at(begin), frame_at(begin) + 4 * FRAME)
    come_at = begin + late_ms * MS
    delayed_from = come_at - 100 * MS
    schedule = []
    for first in range(frame_at(now()), frame_at(come_at + 2200 * MS), FRAME):
        taken = (first + FRAME) * SLOW.sample_period_ns
        sent = come_at if first in late else taken + (delay_ms * MS if taken > delayed_from else 0)
        schedule += [(sent, 0, first), (taken, 1, first)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sent, link, first in sorted(schedule):
            sleep_until(sent)
            sender.sendto(packet(link, first), to)
    record = read(cluster, begin - 100 * MS, come_at + 2 * SECOND)
    assert gaps(record) == [Gap(0, late.start, len(late), "link_gap")]
