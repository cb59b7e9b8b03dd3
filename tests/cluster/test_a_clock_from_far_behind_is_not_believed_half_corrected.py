"""A UDP link's clock goes back further than its ring, and is then nearly corrected."""

import pytest

from checker.detector import MS, SECOND
from harness.waiting import now
from test_brief_wrong_clocks import frames, send
from test_link_faults import SLOW, UDP, Board, frame_at, read, wait_for_samples


@pytest.mark.parametrize("first_s", [-3600, -1])
def test_a_clock_that_is_still_wrong_is_not_believed(running, first_s):
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        begin = now() + 1500 * MS
        second = begin + 300 * MS
        shifts = {frames(begin, 300 * MS): first_s * SECOND, frames(second, 300 * MS): -64 * MS}
        send(board, {wrong: frame_at(shift) for wrong, shift in shifts.items()})
        assert read(cluster, begin - 400 * MS, begin - 300 * MS)["complete"]
        # Reading checks every value.
        assert not read(cluster, second + 50 * MS, second + 100 * MS)["complete"]
