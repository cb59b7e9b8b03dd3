"""A restore that misses one folder waits for the operator, also if that folder's host went down first."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness.folders import back_up, put_in_place
from test_a_partial_restore_of_many_nodes_is_noticed import hosts
from test_identity import GOSSIP_S, release, save


@pytest.mark.parametrize("goes_down", ["last", "first"])
def test_the_restored_run_is_not_deleted(running, goes_down):
    layout = {**hosts(8), "control2": ["trigger-2", "etcd-2"], "data8": ["storage-2"]}
    cluster = running(hosts=layout, detector=Detector(modules=2, buffer_s=2))
    save(cluster, "key", 3)
    cluster.stop_run()
    time.sleep(cluster.allow(1))  # For every node to write its stamp.
    # Its node takes every page of the log, and its `down` needs no takeover.
    missed = min({"control0", "control1"} - {cluster.layout.host_of(cluster.leader())})
    restored = [name for name in cluster.names("storage") if cluster.layout.host_of(name) != missed]
    backups = {name: back_up(cluster, name) for name in restored}
    release(cluster, 1)
    cluster.pluck("down", "--host", missed if goes_down == "first" else "data0")
    with ThreadPoolExecutor(len(cluster.layout.hosts)) as pool:
        others = cluster.layout.hosts.keys() - {missed}
        list(pool.map(lambda host: cluster.pluck("down", "--host", host, "--timeout", 3), others))
    cluster.pluck("down", "--host", missed, "--timeout", 1)
    for name, backup in backups.items():
        put_in_place(cluster, name, backup)
    packs = [file for name in backups for file in cluster.folder(name).glob("blobs/run1-*")]
    assert packs

    def up(host):
        cluster.pluck("up", "--detach", "--no-restart", "--host", host, expect=None)

    with ThreadPoolExecutor(len(cluster.layout.hosts)) as pool:
        list(pool.map(up, cluster.layout.hosts))
    time.sleep(cluster.allow(2 * GOSSIP_S))
    assert all(file.exists() for file in packs), cluster.status()["alarms"]
