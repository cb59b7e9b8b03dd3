"""Two version 1 boards with one address, of which one sends longer packets."""

import base64
import time

import pytest

from checker.detector import SECOND
from harness.client import window
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, packet, wait_for_samples

RIVAL = 3


@pytest.mark.parametrize("frames", [10, 1])
def test_no_complete_record_has_samples_of_two_boards(running, frames):
    """The first board sends each frame. The rival's packet comes just before the last frame that it has."""

    def packets(first):
        end = first + FRAME
        rival = packet(0, end - frames * FRAME, frames * FRAME, values_of=RIVAL)
        return [rival] * (end // FRAME % frames == 0) + [packet(0, first), packet(1, first)]

    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        board.packets = packets
        time.sleep(1.5)  # The first packets of a contest are written.
        record = cluster.record(*cluster.submit(window("a", now(), now() + SECOND)))
    for span in record["fragments"][0]["spans"]:
        of_one_board = [SLOW.values(sender, span["first"], span["count"]) for sender in (0, RIVAL)]
        is_mixed = base64.b64decode(span["samples"]) not in of_one_board
        assert not is_mixed, f"{span['count']} samples in a row; complete: {record['complete']}"
