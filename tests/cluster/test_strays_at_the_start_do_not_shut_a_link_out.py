"""A UDP link's clock is true throughout, but now and then a packet is stamped 90 ms ahead."""

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, read

LEAD = frame_at(90 * MS)


@pytest.mark.parametrize("first_strays", [(10, 11), ()], ids=["early pair", "none"])
def test_the_true_packets_between_strays_are_kept(running, first_strays):
    """The strays are given by their places among the link's packets. In the end one in 50 is a stray."""
    cluster = running(detector=SLOW, settings=UDP)
    strays = {*first_strays, 200, 201, 202, 201 + LEAD // FRAME, *range(300, 5000, 50)}
    places = iter(range(10**6))

    def packets(first):
        return [packet(0, first, stamp=first + LEAD * (next(places) in strays)), packet(1, first)]

    with Board(cluster, packets):
        begin = now() + 4 * SECOND
        record = read(cluster, begin, begin + 2 * SECOND)
    missing = sum(gap.count for gap in gaps(record)) * SLOW.sample_period_ns
    assert missing < 200 * MS
