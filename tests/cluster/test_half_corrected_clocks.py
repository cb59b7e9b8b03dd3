"""A UDP link's clock is briefly wrong by one amount and then by another, and no record gets its samples."""

import pytest

from checker.detector import MS
from harness.waiting import now
from test_brief_wrong_clocks import frames, send
from test_link_faults import SLOW, UDP, Board, frame_at, read, wait_for_samples


@pytest.mark.parametrize(
    "first_ms, then_ms",
    [(-200, -64), (80, -64), (500, -64)],
    ids=["half corrected", "overcorrected", "overcorrected from far ahead"],
)
def test_a_clock_that_is_still_wrong_after_a_correction_is_not_believed(running, first_ms, then_ms):
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        begin = now() + 1500 * MS
        second = begin + 300 * MS
        shifts = {frames(begin, 300 * MS): first_ms, frames(second, 300 * MS): then_ms}
        send(board, {wrong: frame_at(ms * MS) for wrong, ms in shifts.items()})
        assert read(cluster, begin - 400 * MS, begin - 300 * MS)["complete"]
        # Reading checks every value.
        assert not read(cluster, second + 50 * MS, second + 100 * MS)["complete"]
