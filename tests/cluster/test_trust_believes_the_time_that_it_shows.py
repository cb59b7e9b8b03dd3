"""`pluck trust` keeps a link's samples under its present offset, and under no other."""

import dataclasses

from checker.detector import MS, SECOND
from harness.boards import FRAME, UDP, Board, packet
from harness.passes import ONE_LINK, Link, Source, save, values_in
from harness.real_links import wait_for_a_complete_record
from harness.waiting import PATIENCE_S, eventually, now

DETECTOR = dataclasses.replace(ONE_LINK, buffer_s=20)


def wait_until_link_is(cluster, word):
    eventually(lambda: word in str(cluster.status()["alarms"]), f"the link to be {word}")


def test_a_link_that_returns_with_another_offset_is_not_believed(running, cleanup):
    cluster = running(detector=DETECTOR, readouts=1, settings=UDP)
    link = Link(cluster, cleanup)
    wait_for_a_complete_record(cluster)
    link.source = Source(2, offset=-300 * MS)
    wait_until_link_is(cluster, "behind")
    sending, link.packets = link.packets, lambda first: []
    trust = cluster.spawn("trust", "--link", 0)
    log = cluster.root / "state" / "logs" / "readout-0.log"
    eventually(lambda: "an operator trusts" in log.read_text() or trust.poll() is not None, "its word")
    link.source, link.packets = Source(3, offset=2 * SECOND), sending
    trust.wait(PATIENCE_S)
    begin = now() + 3 * SECOND
    record = save(cluster, "after", begin, begin + 100 * MS)
    assert 3 not in values_in(record)


def test_a_link_that_has_drifted_to_just_over_the_limit_can_be_trusted(running):
    cluster = running(detector=DETECTOR, readouts=1, settings=UDP)

    def ahead_by(frames):
        """Six frames of 12.8 ms come together, and the last of them is that far ahead."""
        return lambda first: [packet(0, first + (frames + n) * FRAME, payload=bytes(128)) for n in range(6)]

    with Board(cluster, ahead_by(6), samples=6 * FRAME) as board:
        wait_for_a_complete_record(cluster)
        board.packets = ahead_by(11)
        wait_until_link_is(cluster, "ahead")
        cluster.pluck("trust", "--link", 0)
        assert save(cluster, "after", now() + SECOND, now() + 2 * SECOND)["complete"]
