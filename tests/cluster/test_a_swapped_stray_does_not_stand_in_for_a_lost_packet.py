"""One packet is stamped six packets ahead, and the true packet for that place is lost."""

import base64
import time

import pytest

from checker.detector import MS
from harness.client import window
from harness.waiting import eventually, now, sleep_until
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, wait_for_samples


def send_a_stray(board, is_swapped):
    """Returns the time of its stamp, or None if a busy machine delayed it so much that it may seem true."""
    stray = frame_at(now() + 500 * MS)
    lost = stray + 6 * FRAME
    pair = [packet(0, stray - FRAME), packet(0, stray, stamp=lost)]
    instead = {stray - FRAME: [], stray: pair[::-1] if is_swapped else pair, lost: []}
    sent_at = {}

    def packets(first):
        yield from instead.get(first, [packet(0, first)])
        sent_at[first] = now()
        yield packet(1, first)

    board.packets = packets
    sleep_until(lost * SLOW.sample_period_ns)
    eventually(lambda: max(list(sent_at), default=0) > lost, "the board to go on")
    is_on_time = (
        stray - FRAME in sent_at and sent_at[stray] < (stray + FRAME) * SLOW.sample_period_ns + 5 * MS
    )
    return lost * SLOW.sample_period_ns if is_on_time else None


@pytest.mark.parametrize("is_swapped", [True, False])
def test_no_record_has_the_strays_samples(running, is_swapped):
    """The stray changes places with the packet before it, and comes 19 ms before its timestamp."""
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        time.sleep(0.5)
        begin = eventually(lambda: send_a_stray(board, is_swapped), "a stray that is on time") - 5 * MS
        record = cluster.record(*cluster.submit(window("a", begin, begin + 15 * MS)))
    for span in record["fragments"][0]["spans"]:
        is_true = base64.b64decode(span["samples"]) == SLOW.values(0, span["first"], span["count"])
        assert is_true, f"complete: {record['complete']}"
