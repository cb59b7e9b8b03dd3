"""A UDP link loses a few packets. Soon after, its clock is some packets behind for 0.3 s."""

import base64
import time

import pytest

from checker.detector import MS, SECOND
from harness.client import window
from harness.known_bugs import known_bug, open_bug
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, wait_for_samples


@pytest.mark.parametrize(
    "step, lost_before",
    [
        (8, (20, 8)),
        (8, (20, 15)),
        (8, (8,)),
        (8, (14, 8, 4)),
        (4, (6, 4)),
        pytest.param(
            4, (4, 3, 2), marks=open_bug(318, "a step back over three losses is believed", always_shows=False)
        ),
    ],
    ids=str,
)
def test_the_clock_is_not_believed(running, step, lost_before):
    """The lost packets lie so many before the step. The window lies well beyond them all."""
    cluster = running(detector=SLOW, settings={**UDP, "links.reorder_s": 0.25})
    with Board(cluster) as board:
        wait_for_samples(cluster)
        time.sleep(0.5)
        stepped_at = now() + SECOND
        wrong = range(frame_at(stepped_at), frame_at(stepped_at + 300 * MS))

        def packets(first):
            stamped = packet(0, first, stamp=first - step * FRAME * (first in wrong))
            return [stamped] * ((wrong.start - first) // FRAME not in lost_before) + [packet(1, first)]

        board.packets = packets
        record = cluster.record(*cluster.submit(window("a", stepped_at + 50 * MS, stepped_at + 200 * MS)))
    for span in record["fragments"][0]["spans"]:
        is_true = base64.b64decode(span["samples"]) == SLOW.values(0, span["first"], span["count"])
        with known_bug():
            assert is_true, f"complete: {record['complete']}"
