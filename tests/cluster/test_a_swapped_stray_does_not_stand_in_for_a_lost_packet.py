"""One packet is stamped six packets ahead, and the true packet for that place is lost."""

import base64
import time

import pytest

from checker.detector import MS, SECOND
from harness.client import window
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, wait_for_samples


@pytest.mark.parametrize("is_swapped", [True, False])
def test_no_record_has_the_strays_samples(running, is_swapped):
    """The stray changes places with the packet before it, and comes 19 ms before its timestamp."""
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        time.sleep(0.5)
        stray = frame_at(now() + SECOND)
        lost = stray + 6 * FRAME
        pair = [packet(0, stray - FRAME), packet(0, stray, stamp=lost)]
        instead = {stray - FRAME: [], stray: pair[::-1] if is_swapped else pair, lost: []}
        board.packets = lambda first: [*instead.get(first, [packet(0, first)]), packet(1, first)]
        begin = lost * SLOW.sample_period_ns - 5 * MS
        record = cluster.record(*cluster.submit(window("a", begin, begin + 15 * MS)))
    for span in record["fragments"][0]["spans"]:
        is_true = base64.b64decode(span["samples"]) == SLOW.values(0, span["first"], span["count"])
        assert is_true, f"complete: {record['complete']}"
