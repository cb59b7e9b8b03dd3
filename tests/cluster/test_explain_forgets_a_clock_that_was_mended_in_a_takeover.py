"""A link's clock is put right while no node leads. Later the link loses one packet."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.waiting import now
from test_link_faults import SLOW, UDP, Board, frame_at, packet, read, wait_for_alarm, wait_for_samples


@pytest.mark.parametrize("leader_dies", [True, False])
def test_a_later_loss_is_not_blamed_on_the_clock(running, leader_dies):
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        leader = cluster.pids(cluster.leader())
        true_packets = board.packets
        board.packets = lambda first: [packet(0, first - frame_at(3600 * SECOND)), packet(1, first)]
        wait_for_alarm(cluster, "link 0", "behind")
        time.sleep(1)
        if leader_dies:
            cluster.fail("kill", "leader", pids=leader)
        board.packets = true_packets
        time.sleep(4)
        lost_at = now() + 500 * MS
        board.packets = lambda first: true_packets(first)[1 if first == frame_at(lost_at) else 0 :]
        read(cluster, lost_at - 50 * MS, lost_at + 50 * MS)
    (explanation,) = cluster.objects("explain", 1)
    (missing,) = explanation["missing"]
    assert missing["cause"] == "link_gap"
