"""The leader's host loses packets."""

from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def lose_packets_of(cluster, node, percent):
    host = cluster.layout.host_of(node)
    others = cluster.network.others(host)
    cluster.network.drop([host], others, percent)
    cluster.network.drop(others, [host], percent)


def test_a_leader_that_loses_packets_gives_way(running):
    """It loses too few to be taken for dead."""
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    leader = cluster.leader()
    with cluster.load():
        lose_packets_of(cluster, leader, 10)
        eventually(lambda: cluster.leader() != leader, "another leader", cluster.allow(10))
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


@open_bug(101, "a leader that loses only incoming packets stays")
def test_a_leader_that_loses_incoming_packets_gives_way(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    leader = cluster.leader()
    host = cluster.layout.host_of(leader)
    with cluster.load() as load:
        cluster.network.drop(cluster.network.others(host), [host], 10)
        load.run_for(6)
        cluster.network.heal()
    with known_bug():
        assert cluster.leader() != leader
