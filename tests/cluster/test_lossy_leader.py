"""The leader's host loses packets."""

import pytest

from harness.client import decision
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


def test_a_leader_that_gets_no_large_packets_gives_way(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    leader = cluster.leader()
    host = cluster.layout.host_of(leader)
    client = cluster.client(timeout=15)
    client.feed(decision("first"))
    client.wait_for("saved")
    cluster.network.drop(cluster.network.others(host), [host], over_bytes=1000)
    eventually(lambda: cluster.leader() != leader, "another leader", cluster.allow(6))
    client.feed(*[decision(f"one of a large batch, {n}") for n in range(100)])
    assert {outcome.result for outcome in client.finish()} == {"saved"}
    eventually(lambda: "MTU" in str(cluster.alarms_of(leader)), "an alarm")
    cluster.network.heal()
    eventually(lambda: not cluster.alarms_of(leader), "the alarm to clear")
    cluster.check()


def test_dropped_large_packets_raise_an_alarm_while_a_standby_is_dead(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    leader = cluster.leader()
    host = cluster.layout.host_of(leader)
    cluster.kill(min(set(cluster.names("trigger")) - {leader}))
    cluster.network.drop(cluster.network.others(host), [host], over_bytes=1000)
    eventually(lambda: "MTU" in str(cluster.status()["alarms"]), "an alarm", cluster.allow(15))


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
