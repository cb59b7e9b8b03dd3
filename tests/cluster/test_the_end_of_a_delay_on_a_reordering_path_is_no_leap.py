"""A UDP link whose clock is a little ahead, and whose packets are slightly reordered, is delayed for 3 s."""

import collections
import random
import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

SAMPLES = 8


@pytest.mark.parametrize("ahead_ms, jitter_ms", [(20, 8), (0, 8), (20, 0)])
def test_no_sample_is_missing(running, ahead_ms, jitter_ms):
    """Every timestamp is true, and no packet is lost or overtaken by more than `reorder_s`."""
    cluster = running(detector=SLOW, settings={**UDP, "links.reorder_s": 0.4})
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    start = frame_at(now() + 8 * SECOND)  # Making the packets takes seconds.
    begin = start * SLOW.sample_period_ns + 1500 * MS
    end = begin + 3 * SECOND
    dice, schedule = random.Random(1), []
    for first in range(start, frame_at(end + 2 * SECOND), SAMPLES):
        taken = (first + SAMPLES) * SLOW.sample_period_ns
        delay = max(0, min(30 * MS, (taken - begin) // 2, (end - taken) // 2))
        jitter = round(dice.random() * jitter_ms * MS) if dice.random() < 0.3 else 0
        schedule.append((taken - ahead_ms * MS + delay + jitter, packet(0, first, SAMPLES, board=1)))
        if first % FRAME == 0:
            schedule.append((taken + 5 * MS, packet(1, first)))
    delays = collections.defaultdict(list)  # This thread's own, for each tenth of a second.
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sent, datagram in sorted(schedule):
            sleep_until(sent)
            sender.sendto(datagram, to)
            delays[(sent - begin) // (100 * MS)].append(now() - sent)
    is_paced = all(min(some) < MS for tenth, some in delays.items() if tenth < 0)
    if not is_paced or max(map(max, delays.values())) > 300 * MS:
        pytest.skip("the machine is too busy to show the link's pace before the delay")
    record = read(cluster, end - SECOND, end + 1500 * MS)
    assert sum(gap.count for gap in gaps(record)) == 0
