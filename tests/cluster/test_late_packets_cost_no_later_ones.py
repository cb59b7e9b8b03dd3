"""Four packets of a UDP link come very late, while its others are a little delayed."""

import socket
import struct

import pytest

from checker.detector import MS, SECOND
from checker.records import Gap, gaps
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, UDP_SEGMENT, frame_at, packet, read


@pytest.mark.parametrize("late_ms, delay_ms", [(1500, 30), (500, 30), (1500, 0)])
def test_late_packets_cost_only_their_own_samples(running, late_ms, delay_ms):
    """Every timestamp is true, and no packet is sent twice."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    begin = now() + 1500 * MS
    late = range(frame_at(begin), frame_at(begin) + 4 * FRAME)
    come_at = begin + late_ms * MS
    delayed_from = come_at - 100 * MS
    schedule, together = [], []
    for first in range(frame_at(now()), frame_at(come_at + 2200 * MS), FRAME):
        taken = (first + FRAME) * SLOW.sample_period_ns
        sent = come_at if first in late else taken + (delay_ms * MS if taken > delayed_from else 0)
        # The late ones travel with their neighbours, so that no delay of this thread falls between them.
        is_beside_them = abs(sent - come_at) <= FRAME * SLOW.sample_period_ns
        if is_beside_them:
            together.append((sent, first not in late, first))
        schedule += [(taken, 1, [first])] + ([] if is_beside_them else [(sent, 0, [first])])
    schedule.append((max(together)[0], 0, [first for _, _, first in sorted(together)]))
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sent, link, frames in sorted(schedule):
            datagrams = [packet(link, first) for first in frames]
            segment = socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", len(datagrams[0]))
            sleep_until(sent)
            sender.sendmsg(datagrams, [segment], 0, to)
    record = read(cluster, begin - 100 * MS, come_at + 2 * SECOND)
    assert gaps(record) == [Gap(0, late.start, len(late), "link_gap")]
