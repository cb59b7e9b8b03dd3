"""Two boards that send as one link from one address and port: no complete record has samples of both."""

import base64
import dataclasses
import time

import pytest

from checker.detector import SECOND
from checker.records import gaps
from harness.boards import BOOTED, FRAME, SLOW, UDP, Board, packet, wait_for_samples
from harness.client import window
from harness.waiting import now

RIVAL = 99  # It has the values of this link.


def ending_with(first, frames, phase=0):
    """The place and length of the packet that is whole with this frame, if there is one."""
    end = first + FRAME
    return [(end - frames * FRAME, frames * FRAME)] * (end // FRAME % frames == phase)


def taking_turns(first, own, rival):
    """Each board is the quicker for every other frame, as two boards on one clock may be."""
    both = [own(first, FRAME), rival(first, FRAME)]
    return both if first // FRAME % 2 else both[::-1]


def long_packets(phase):
    def packets(first, own, rival):
        return [own(*p) for p in ending_with(first, 10)] + [rival(*p) for p in ending_with(first, 10, phase)]

    return packets


def rival_first(frames):
    """The rival's packet comes just before the last frame that it has."""
    return lambda first, own, rival: [*(rival(*p) for p in ending_with(first, frames)), own(first, FRAME)]


def filling_in(first, own, rival):
    """The rival is a packet behind, and every seventh of the first board's is lost."""
    return [
        datagram
        for begin, samples in ending_with(first, 3)
        for datagram in [own(begin, samples)] * (begin // samples % 7 != 0)
        + [rival(begin - samples, samples)]
    ]


CONTESTS = [taking_turns, long_packets(5), long_packets(0), rival_first(10), rival_first(1), filling_in]
LABELS = {
    "board number": lambda first: {"board": 2},
    "boot": lambda first: {"boot": 2},
    "count, a little": lambda first: {"count": first - BOOTED + 3 * FRAME},
    "count": lambda first: {"count": first - BOOTED + 10**6},
    "nothing": lambda first: {},
}


@pytest.mark.parametrize("told_apart_by", LABELS)
def test_no_stretch_of_samples_has_both(running, told_apart_by):
    """Each link has one kind of contest."""

    def contest(link, first):
        def rival(first, samples):
            return packet(link, first, samples, values_of=RIVAL, **LABELS[told_apart_by](first))

        return CONTESTS[link](first, lambda first, samples: packet(link, first, samples), rival)

    links = range(len(CONTESTS))
    detector = dataclasses.replace(SLOW, modules=1, links_per_module=len(links))
    cluster = running(detector=detector, readouts=1, settings=UDP)
    with Board(cluster, lambda first: [packet(link, first) for link in links]) as board:
        wait_for_samples(cluster)
        board.packets = lambda first: [datagram for link in links for datagram in contest(link, first)]
        time.sleep(0.1)  # Until the first is contradicted, a packet of the rival cannot be told from its own.
        record = cluster.record(*cluster.submit(window("a", now(), now() + 4 * SECOND)))
    for fragment in record["fragments"]:
        for span in fragment["spans"]:
            of_one = [
                SLOW.values(sender, span["first"], span["count"]) for sender in (fragment["link"], RIVAL)
            ]
            assert base64.b64decode(span["samples"]) in of_one, (fragment["link"], span["count"])
    if told_apart_by == "board number":  # Only that contest loses packets of the first board.
        lacking = {fragment["link"] for fragment in record["fragments"] if fragment["missing"]}
        assert lacking == {CONTESTS.index(filling_in)}
        for gap in gaps(record):
            lost = gap.first // (3 * FRAME)
            assert lost % 7 == 0 and (gap.end - 1) // (3 * FRAME) == lost, gap
