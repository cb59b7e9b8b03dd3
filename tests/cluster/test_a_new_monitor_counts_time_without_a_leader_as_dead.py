"""A running run without a leader is dead, also for a monitor that has never seen a leader."""

import time

import pytest

from harness.waiting import eventually
from harness.web import Site


@pytest.mark.parametrize("restarts", [False, True])
def test_a_new_monitor_counts_time_without_a_leader_as_dead(cluster, restarts):
    site = Site(cluster)
    cluster.pause("etcd-0", "etcd-1")
    eventually(lambda: "no_leader" in site.alarms(), "the alarm")
    if restarts:
        cluster.kill("monitor-0")()
    time.sleep(8)
    overview = site.get("overview")
    assert (overview["leader"], overview["run"]["phase"]) == (None, "running")
    dead = overview["recent"]["dead_ratio"]
    assert dead is None or dead > 0.5
