"""A link's clock jumps an hour back, and the run is rolled while a trigger waits for that link."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.client import window
from harness.waiting import now
from test_link_faults import SLOW, UDP, Board, frame_at, packet, wait_for_samples


@pytest.mark.parametrize("command", ["roll", "stop"])
def test_the_gap_is_blamed_on_the_clock(running, command):
    cluster = running(detector=SLOW, settings={**UDP, "detector.link_wait_s": 4})
    with Board(cluster) as board:
        wait_for_samples(cluster)
        board.packets = lambda first: [packet(0, first - frame_at(3600 * SECOND)), packet(1, first)]
        time.sleep(0.2)
        client = cluster.client()
        client.feed(window("a", now(), now() + 10 * MS))
        client.wait_for("accepted")
        cluster.pluck("run", command)
        client.finish()
        time.sleep(1.5)
    (explanation,) = cluster.objects("explain", "--run", 1, 1)
    (missing,) = explanation["missing"]
    assert missing["cause"] == "wrong_clock"
