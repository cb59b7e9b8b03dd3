"""A storage node that the leader does not hear may die unnoticed, so `saved` does not rest on it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import MS, SECOND, Detector
from harness.blobs import packs
from harness.client import window
from harness.waiting import eventually, now

HOSTS = {
    **{f"control{n}": [f"trigger-{n}", f"etcd-{n}"] for n in range(3)},
    **{f"store{n}": [f"storage-{n}"] for n in range(3)},
    "build": ["builder-0"],
    "detector": ["readout-0", "readout-1", "monitor-0"],
}
TRIGGERS = 12


def windows(name, begin, modules):
    starts = [begin + n * 10 * MS for n in range(TRIGGERS)]
    return [window(f"{name}{n}", t, t + 5 * MS, modules=modules) for n, t in enumerate(starts)]


def feed_singly(client, lines):
    for line in lines:
        client.feed(line)
        time.sleep(0.05)


def packs_on(cluster, node):
    return [pack for pack in packs(cluster, 1) if node in pack.holders()]


def assert_two_copies(cluster, events):
    assert all(event["complete"] for event in events)
    with ThreadPoolExecutor(len(events)) as pool:  # Each waits for the dead node.
        explained = pool.map(lambda event: cluster.objects("explain", event["trigger"], expect=None), events)
    copies = [blob["copies"] for (explanation,) in explained for blob in explanation["blobs"]]
    assert all(len(holders) >= 2 for holders in copies), copies


@pytest.mark.parametrize("how", ["shared", "waiting"])
def test_saved_does_not_rest_on_a_node_that_dies_while_the_leader_does_not_hear_it(running, how):
    cluster = running(hosts=HOSTS, isolated=True, detector=Detector(buffer_s=20))
    (storage,), (readout,) = cluster.pids("storage-0"), cluster.pids("readout-1")
    cluster.network.split([cluster.layout.host_of(cluster.leader())], ["store0"])
    cluster.network.split(["build"], ["store2"])  # So the builder has no choice.
    time.sleep(3)
    begin, client = now() - SECOND, cluster.client()
    if how == "shared":
        feed_singly(client, windows("first", begin, [0]))
        client.wait_for("saved", TRIGGERS)
    else:
        resume = cluster.fail("pause", "readout-1", pids=[readout])
        feed_singly(client, windows("first", begin, [0, 7]))
        time.sleep(2)
    eventually(lambda: packs_on(cluster, "storage-0"), "a pack on storage-0")

    cluster.fail("kill", "storage-0", pids=[storage])
    cluster.wipe("storage-0")
    cluster.network.heal()
    time.sleep(3)
    if how == "shared":
        client.feed(*windows("second", begin, [0]))
        client.wait_for("saved", 2 * TRIGGERS)
    else:
        assert not client.heard("saved")
        resume()
        client.wait_for("saved", TRIGGERS)
    assert_two_copies(cluster, client.heard("saved")[-TRIGGERS:])


@pytest.mark.parametrize("builder_host", ["build", "store0"])
def test_builders_avoid_a_node_that_the_leader_does_not_hear(running, builder_host):
    """Otherwise the leader would have to copy most packs itself."""
    hosts = {**HOSTS, "other": ["builder-1"]}
    if builder_host != "build":
        hosts[builder_host] = hosts[builder_host] + hosts.pop("build") + ["readout-0"]
        hosts["detector"] = ["readout-1", "monitor-0"]
    cluster = running(hosts=hosts, isolated=True)
    cluster.network.split([cluster.layout.host_of(cluster.leader())], ["store0"])
    time.sleep(cluster.allow(3))
    client = cluster.client()
    feed_singly(client, windows("k", now() - SECOND, "all"))
    client.wait_for("saved", TRIGGERS)
    assert len(packs_on(cluster, "storage-0")) < len(packs(cluster, 1)) / 4  # A late copy may still go there.
