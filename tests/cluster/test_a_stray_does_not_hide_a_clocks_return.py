"""A UDP link's clock is wrong for a few packets, and one packet near them is stamped 90 ms ahead."""

import socket

import pytest

from checker.detector import MS
from checker.records import gaps
from harness.waiting import now, on_time, sleep_until
from test_link_faults import FRAME, SLOW, UDP, frame_at, packet, read

FRAMES_OFF = {".": 0, "a": 28, "b": -100}
WITH_A_STRAY = ["bbbbbbbbbbabbbbbbbbbb", "bbbb.a", "aaaa..._.a"]
WITHOUT = ["bbbbbbbbbbbbbbbbbbbbb", "aaaa..._.."]


@pytest.mark.parametrize("story", WITH_A_STRAY + WITHOUT)
def test_the_true_packets_after_it_are_kept(running, story):
    """A letter for each packet: stamped ahead, behind, true (.) or lost (_). All others are true."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    to = "127.0.0.1", cluster.nodes()["readout-0"]["port"]
    begin = frame_at(now() + 1500 * MS)
    letters = {begin + index * FRAME: letter for index, letter in enumerate(story)}
    with on_time(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(frame_at(now()), begin + frame_at(1600 * MS), FRAME):
            sleep_until((first + FRAME) * SLOW.sample_period_ns)
            if (letter := letters.get(first, ".")) != "_":
                sender.sendto(packet(0, first, stamp=first + FRAMES_OFF[letter] * FRAME), to)
            sender.sendto(packet(1, first), to)
    after = (begin + len(story) * FRAME) * SLOW.sample_period_ns
    record = read(cluster, after + 300 * MS, after + 1300 * MS)
    assert gaps(record) == []
