"""Single packets with a wrong timestamp, between true ones, cost no later samples."""

import time

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, read, wait_for_samples


@pytest.mark.parametrize("every", [3, 5])
def test_the_samples_after_some_strays_are_kept(running, every):
    """For 0.2 s, one packet in so many is stamped 90 ms ahead, as by `send-links --misstamp`."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    strays = ()

    def packets(first):
        stamp = first + frame_at(90 * MS) if first in strays else first
        return [packet(0, first, stamp=stamp), packet(1, first)]

    with Board(cluster, packets):
        wait_for_samples(cluster)
        time.sleep(0.5)
        begin = now() + SECOND
        strays = range(frame_at(begin), frame_at(begin + 200 * MS), every * FRAME)
        record = read(cluster, begin + 500 * MS, begin + SECOND)
    assert gaps(record) == []
