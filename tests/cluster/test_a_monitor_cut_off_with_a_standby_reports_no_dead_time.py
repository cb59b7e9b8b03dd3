"""The monitor shares a host with a trigger node, as the manual advises. Its cut is no dead time."""

import time

import pytest

from harness.layout import THREE_SERVERS
from harness.waiting import eventually

HOSTS = {**THREE_SERVERS, "c": [*THREE_SERVERS["c"], "monitor-0"], "detector": ["readout-0", "readout-1"]}


@pytest.mark.parametrize("cut_host", ["b", "c"])
def test_the_same_leader_means_no_dead_time(running, cut_host):
    cluster = running(hosts=HOSTS, isolated=True)
    standby = HOSTS[cut_host][0]
    if cluster.leader() == standby:
        restart = cluster.kill(standby)
        eventually(lambda: cluster.leader() != standby, "another leader")
        restart()
        cluster.wait_until_healthy()
    time.sleep(3)
    eventually(lambda: "busy" not in cluster.status()["alarm_kinds"], "a quiet start")
    before = cluster.status()
    cluster.network.split([cut_host], [host for host in HOSTS if host != cut_host])
    time.sleep(8)
    cluster.network.heal()
    time.sleep(2)
    after = cluster.status()
    assert after["epoch"] == before["epoch"] and "monitor-0" not in after["not_answering"]
    assert "busy" not in after["alarm_kinds"], after["alarms"]
