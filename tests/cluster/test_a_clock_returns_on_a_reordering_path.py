"""A UDP link's clock is 60 ms ahead for 50 ms, on a path that delays some packets by up to 2 ms."""

import random
import socket

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.waiting import now, on_time, sleep_until
from test_link_faults import SLOW, UDP, frame_at, packet, read

SAMPLES = 8
SIX = Detector(modules=1, links_per_module=6, sample_period_ns=SLOW.sample_period_ns)


@pytest.mark.parametrize("jitter_ms", [2, 0])
def test_the_return_is_believed(running, jitter_ms):
    """About every second link shows it, so there are six."""
    cluster = running(detector=SIX, readouts=1, settings={**UDP, "links.reorder_s": 0.05})
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    start = frame_at(now() + 12 * SECOND)  # Making the packets takes seconds.
    leap = start * SLOW.sample_period_ns + SECOND
    wrong = range(frame_at(leap), frame_at(leap + 50 * MS))
    dice, schedule = random.Random(1), []
    for first in range(start, frame_at(leap + 1500 * MS), SAMPLES):
        taken = (first + SAMPLES) * SLOW.sample_period_ns
        for link in range(SIX.links):
            jitter = round(dice.random() * jitter_ms * MS) if dice.random() < 0.3 else 0
            stamp = first + frame_at(60 * MS) * (first in wrong)
            schedule.append((taken + jitter, packet(link, first, SAMPLES, board=1, stamp=stamp)))
    schedule.sort()
    assert now() < schedule[0][0]
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sent, datagram in schedule:
            sleep_until(sent)
            sender.sendto(datagram, to)
    record = read(cluster, leap + 300 * MS, leap + 900 * MS)
    assert sum(gap.count for gap in gaps(record)) * SLOW.sample_period_ns // MS < 300
