"""The leader's host loses packets."""

import pytest

from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def lose_packets_of(cluster, node, percent, both_ways=True):
    host = cluster.layout.host_of(node)
    others = cluster.network.others(host)
    cluster.network.drop(others, [host], percent)
    if both_ways:
        cluster.network.drop([host], others, percent)


@pytest.mark.parametrize("both_ways", [True, False], ids=["both ways", "incoming"])
def test_a_leader_that_loses_packets_gives_way(running, both_ways):
    """It loses too few to be taken for dead."""
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    leader = cluster.leader()
    with cluster.load():
        lose_packets_of(cluster, leader, 10, both_ways)
        eventually(
            lambda: cluster.leader() != leader, "another leader", cluster.allow(10 if both_ways else 6)
        )
        cluster.network.heal()
    cluster.check(refusals={"busy"})


@open_bug(101, "a leader that loses packets holds triggers up", always_shows=False)
def test_nobody_waits_long_for_a_leader_that_loses_packets(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    leader = cluster.leader()
    with cluster.load() as load:
        lose_packets_of(cluster, leader, 20)
        load.run_for(6)
        cluster.network.heal()
    with known_bug():
        load.assert_longest_wait()
