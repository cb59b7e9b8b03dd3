"""Time in which the monitor reached nobody is not dead time of the cluster."""

import time

import pytest

from harness.layout import THREE_SERVERS
from harness.waiting import eventually

HOSTS = {**THREE_SERVERS, "detector": ["readout-0", "readout-1"], "watcher": ["monitor-0"]}


@pytest.mark.parametrize("from_all", [False, True])
def test_a_monitor_that_was_cut_off_reports_no_dead_time(running, from_all):
    cluster = running(hosts=HOSTS, isolated=True)
    time.sleep(3)
    eventually(lambda: "busy" not in cluster.status()["alarm_kinds"], "a quiet start")
    before = cluster.status()
    servers = ["a", "b", "c"] if from_all else [cluster.layout.host_of(before["leader"])]
    cluster.network.split(["watcher"], servers)
    time.sleep(6)
    cluster.network.heal()
    time.sleep(2)
    after = cluster.status()
    assert after["epoch"] == before["epoch"] and not after["not_answering"]
    assert "busy" not in after["alarm_kinds"], after["alarms"]


def test_readout_nodes_that_only_the_monitor_misses_are_not_said_to_cause_gaps(running):
    cluster = running(hosts=HOSTS, isolated=True)

    def told():
        return [entry for entry in cluster.objects("history") if "readout-0" in entry["text"]]

    cluster.network.split(["watcher"], ["detector"])
    first = eventually(told, "an entry")[0]
    assert first["severity"] == "warning" and "the asking host is cut off" in first["text"]
