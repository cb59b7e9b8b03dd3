"""A link with true timestamps gives old samples again after an outage."""

import time

from checker.detector import SECOND
from harness.known_bugs import known_bug, open_bug
from harness.waiting import now
from test_link_faults import SLOW, UDP, Board, frame_at, packet


@open_bug(355, "a link that repeats old samples is blamed on its clock", always_shows=True)
def test_no_clock_is_blamed(running):
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    with Board(cluster) as board:
        time.sleep(6)
        board.packets = lambda first: [packet(0, first - frame_at(5 * SECOND)), packet(1, first)]
        alarms, end = [], now() + 4 * SECOND
        while now() < end:
            alarms += cluster.alarms_of("readout-0")
            time.sleep(0.1)
    with known_bug():
        assert "clock" not in str(alarms)
