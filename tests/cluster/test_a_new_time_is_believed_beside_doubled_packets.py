"""A UDP link's clock steps ahead, on a path that delivers packets twice."""

import base64
import random
import socket

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.client import window
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

PERIOD = SLOW.sample_period_ns
SAMPLES = 8


@pytest.mark.parametrize("step_ms, copies", [(50, 2), (0, 2), (50, 1)], ids=["bug", "no-step", "no-copies"])
def test_a_clock_that_stays_at_its_new_time_is_believed(running, step_ms, copies):
    """Packets take up to 1 ms, and their copies up to 5 ms more."""
    cluster = running(detector=SLOW, readouts=1, settings={**UDP, "links.reorder_s": 0.2})
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    start = frame_at(now() + 10 * SECOND)  # Making the packets takes seconds.
    step = start + frame_at(1500 * MS)
    dice, schedule = random.Random(1), []
    for first in range(start, step + frame_at(6200 * MS), SAMPLES):
        taken = (first + SAMPLES) * PERIOD
        datagram = packet(0, first + frame_at(step_ms * MS) * (first >= step), SAMPLES, board=1)
        sent = taken + dice.randrange(MS) * (dice.random() < 0.3)
        schedule += [(sent, datagram), (sent + dice.randrange(5 * MS), datagram)][:copies]
        if first % FRAME == 0:
            schedule.append((taken + 5 * MS, packet(1, first)))
    schedule.sort()
    assert now() < schedule[0][0]
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for sent, datagram in schedule:
            sleep_until(sent)
            sender.sendto(datagram, to)
    record = read(cluster, step * PERIOD + 4 * SECOND, step * PERIOD + 6 * SECOND)
    assert sum(gap.count for gap in gaps(record)) * PERIOD // MS < 200


@pytest.mark.parametrize("repeats", [20, 0], ids=["bug", "no-repeats"])
def test_late_copies_of_dropped_packets_are_no_return(running, repeats):
    """The clock is 48 ms ahead for 0.9 s. Once in that time, 20 packets come again 16 ms later."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    step = frame_at(now() + 2 * SECOND)
    wrong = range(step, step + frame_at(900 * MS))

    def stamped(first):
        return packet(0, first, stamp=first + 15 * FRAME * (first in wrong))

    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(frame_at(now()), step + frame_at(3 * SECOND), FRAME):
            sleep_until((first + FRAME) * PERIOD)
            sender.sendto(stamped(first), to)
            for back in reversed(range(repeats if first == step + 100 * FRAME else 0)):
                sender.sendto(stamped(first - (back + 5) * FRAME), to)
            sender.sendto(packet(1, first), to)
    begin = (step + 96 * FRAME) * PERIOD
    record = cluster.record(*cluster.submit(window("a", begin, begin + 30 * MS)))
    for span in record["fragments"][0]["spans"]:
        is_true = base64.b64decode(span["samples"]) == SLOW.values(0, span["first"], span["count"])
        assert is_true, f"complete: {record['complete']}"
