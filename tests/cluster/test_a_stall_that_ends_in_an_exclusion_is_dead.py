"""A link falls silent, and an operator excludes it before `link_wait_s` has passed."""

import time

import pytest

from checker.detector import SECOND
from harness.boards import SLOW, UDP, Board, packet, wait_for_samples
from harness.livetime import livetime


@pytest.mark.parametrize("is_excluded", [True, False])
def test_the_silence_until_then_is_dead(running, is_excluded):
    cluster = running(detector=SLOW, settings={**UDP, "detector.link_wait_s": 8})
    with Board(cluster) as board:
        wait_for_samples(cluster)
        run = int(cluster.pluck("run", "roll").stdout)
        packets, board.packets = board.packets, lambda first: [packet(1, first)]
        time.sleep(4)
        if is_excluded:
            cluster.pluck("exclude", "--link", 0)
        else:
            board.packets = packets
        time.sleep(1)
        cluster.stop_run()
    report = livetime(cluster, run)
    assert report["length"] - report["types"][0]["modules"][0]["live"] >= 3.5 * SECOND
