"""Two version 1 boards with one address, whose packets begin at different frames."""

import base64
import time

import pytest

from checker.detector import SECOND
from harness.client import window
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, packet, wait_for_samples

PERIOD = SLOW.sample_period_ns
FRAMES = 10


@pytest.mark.parametrize("phase", [5, 0], ids=["out of step", "in step"])
def test_no_complete_record_has_samples_of_two_boards(running, phase):
    phases = {0: 0, 3: phase}

    def packets(first):
        end = first // FRAME + 1
        due = [board for board in phases if end % FRAMES == phases[board]]
        rivals = [packet(0, (end - FRAMES) * FRAME, FRAMES * FRAME, values_of=board) for board in due]
        return [*rivals, packet(1, first)]

    def save(key, begin, end):
        return cluster.record(*cluster.submit(window(key, begin, end)))

    def is_mixed(first, count):
        record = save(str(first), first * PERIOD, (first + count) * PERIOD)
        (span,) = record["fragments"][0]["spans"]
        of_one_board = [SLOW.values(board, first, count) for board in phases]
        return record["complete"] and base64.b64decode(span["samples"]) not in of_one_board

    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        board.packets = packets
        time.sleep(1.5)  # The first packets of a contest are written.
        spans = save("all", now(), now() + 3 * SECOND)["fragments"][0]["spans"]
        mixed = [span["first"] for span in spans if is_mixed(span["first"], span["count"])]
    assert not mixed
