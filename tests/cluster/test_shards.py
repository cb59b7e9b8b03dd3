"""A leader whose shards have threads, as it has from eight readout hosts on."""

import os
from pathlib import Path

import pytest

from checker.detector import Detector
from harness.layout import striped_hosts

GROUPS = 4


def shard_threads(pid):
    return sum(name.read_text() == "shard\n" for name in Path(f"/proc/{pid}/task").glob("*/comm"))


@pytest.mark.smoke
def test_shards_on_threads_lose_nothing_through_takeovers(running):
    cluster = running(
        hosts=striped_hosts(2 * GROUPS),
        detector=Detector(modules=8, links_per_module=2, buffer_s=20),
        settings={"cluster.layout": "striped"},
    )
    (leader,) = cluster.pids(cluster.leader())
    assert shard_threads(leader) == min(GROUPS, len(os.sched_getaffinity(leader)) // 2)
    with cluster.load() as load:
        for fault in ("pause", "kill", "pause"):
            recover = cluster.fail(fault, cluster.leader())
            load.flows()
            recover()
            load.run_for(0.5)
    cluster.check(refusals=["busy"])
