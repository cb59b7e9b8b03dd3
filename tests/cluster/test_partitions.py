"""Hosts are cut off from each other, both ways and one way, under load."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.history import overwritten_and_never_accepted
from harness.layout import HOST_FOR_EACH_NODE, THREE_SERVERS
from harness.network import CLIENTS

DIRECTIONS = ["both", "deaf", "mute"]


def cut_off(cluster, hosts, direction, others=None):
    others = others or cluster.network.others(*hosts)
    cluster.note(f"cut off {hosts} from {others}: {direction}")
    if direction != "mute":
        cluster.network.drop(others, hosts)
    if direction != "deaf":
        cluster.network.drop(hosts, others)


@pytest.mark.parametrize("direction", DIRECTIONS)
@pytest.mark.parametrize("victim", ["leader", "builder-0", "storage-0"])
def test_one_node_is_cut_off_and_nobody_waits_long(running, victim, direction):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    name = cluster.resolve(victim)
    with cluster.load() as load:
        cut_off(cluster, [name], direction)
        load.run_for(3)
        cluster.network.heal()
        load.run_for(2)
    cluster.check()
    load.assert_longest_wait()


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_each_etcd_member_in_turn_is_cut_off_and_nobody_waits_long(running, direction):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    with cluster.load() as load:
        for name in cluster.names("etcd"):
            cut_off(cluster, [name], direction)
            load.run_for(1)
            cluster.network.heal()
            cluster.wait_until_healthy()
    cluster.check()
    load.assert_longest_wait()


@pytest.mark.parametrize("role", ["etcd", "storage", "builder", "readout", "clients"])
def test_the_leader_alone_loses_one_role(running, role):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    others = [CLIENTS] if role == "clients" else cluster.names(role)
    with cluster.load() as load:
        cut_off(cluster, [cluster.leader()], "both", others)
        time.sleep(4)
        cluster.network.heal()
        load.run_for(2)
    cluster.check(refusals=["busy", "too_late"])


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_clients_that_lose_the_leader_alone_go_through_a_standby(running, direction):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    with cluster.load() as load:
        cut_off(cluster, [cluster.leader()], direction, [CLIENTS])
        load.run_for(4)
    cluster.check()
    load.assert_longest_wait()


def test_a_builder_that_cannot_reach_a_readout_node_leaves_no_gap(running):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    with cluster.load() as load:
        cut_off(cluster, ["builder-0"], "both", ["readout-0"])
        load.run_for(4)
    cluster.check()
    load.assert_longest_wait()


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_the_leader_s_host_is_cut_off_with_a_client_on_it(running, direction):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    host = cluster.layout.host_of(cluster.leader())
    with cluster.load(hosts=[None, None, host]) as load, ThreadPoolExecutor() as pool:
        cut_off(cluster, [host], direction)
        time.sleep(1)
        progress = load.watch()
        stale_start = cluster.spawn("run", "start", host=host)
        time.sleep(3)
        stale_read = pool.submit(cluster.try_read, 1, host=host)
        time.sleep(1)
        moved = progress()
        cluster.network.heal()
        load.run_for(2)
    assert moved == [True, True, False]
    assert stale_start.wait() == 1 and stale_read.result()
    cluster.check(refusals=["busy", "too_late"])


def test_every_host_is_alone_and_then_they_meet_again(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    with cluster.load(hosts=["a", "b", "c"]) as load:
        for host in THREE_SERVERS:
            cut_off(cluster, [host], "deaf")
        time.sleep(5)
        cluster.network.heal()
        load.run_for(2)
    cluster.check(refusals=["busy", "too_late"], may_miss=overwritten_and_never_accepted)
