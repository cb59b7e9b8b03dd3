"""Links keep their own time under a host that was set back, and fall silent for a while."""

import time

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.waiting import now
from test_link_faults import SLOW, UDP, Board, read
from test_wrong_clocks import start_on_one_clock


@pytest.mark.parametrize("step_s", [60, 0])
def test_a_window_from_before_the_silence_is_complete(configured, step_s):
    cluster = configured(detector=SLOW, readouts=1, settings=UDP)
    clock = start_on_one_clock(cluster, ["link", "readout"])
    with Board(cluster) as board:
        cluster.wait_until_healthy()
        cluster.start_run()
        clock.set(-step_s)
        time.sleep(2)
        begin = now() - SECOND
        packets, board.packets = board.packets, lambda first: []
        time.sleep(5)
        board.packets = packets
        time.sleep(0.5)
        record = read(cluster, begin, begin + 10 * MS)
    assert gaps(record) == []
