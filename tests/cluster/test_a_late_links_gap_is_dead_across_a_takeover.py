"""A link lags by 6 s, and the leader dies while a gap in its samples is still on its way."""

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.boards import SLOW, UDP, Board, frame_at, packet, read, wait_for_samples
from harness.livetime import livetime
from harness.waiting import now, sleep_until

LAG = 6 * SECOND


@pytest.mark.parametrize("leader_dies", [True, False])
def test_the_gap_is_dead_time(running, leader_dies):
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    lost = ()

    def packets(first):
        late = first - frame_at(LAG)
        return [packet(1, first)] + ([] if late in lost else [packet(0, late)])

    with Board(cluster, packets):
        wait_for_samples(cluster)
        leader = cluster.pids(cluster.leader())
        run = int(cluster.pluck("run", "roll").stdout)
        begin = now() + 500 * MS
        lost = range(frame_at(begin), frame_at(begin + 1500 * MS))
        sleep_until(begin + LAG - 500 * MS)
        if leader_dies:
            cluster.fail("kill", "leader", pids=leader)
        assert [gap.count for gap in gaps(read(cluster, begin - 100 * MS, begin + 1600 * MS))] == [len(lost)]
        cluster.stop_run()
    dead = livetime(cluster, run)["types"][0]["modules"][0]["dead"]
    assert dead["link"] >= 1300 * MS
