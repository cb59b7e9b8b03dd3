"""A restore that misses the control hosts waits for the operator, however many data hosts there are."""

import time

import pytest

from checker.detector import Detector
from harness.folders import back_up, put_in_place
from test_identity import GOSSIP_S, release, save


def hosts(data_hosts):
    control = {f"control{n}": [f"trigger-{n}", f"etcd-{n}", f"storage-{n}"] for n in range(3)}
    data = {f"data{n}": [f"storage-{3 + n}"] for n in range(data_hosts)}
    return {**control, **data, "detector": ["readout-0", "builder-0", "monitor-0"]}


# Only eight data hosts take third copies of pages, which is under half of 17 nodes.
@pytest.mark.parametrize("data_hosts", [3, 14])
def test_the_restored_run_is_not_deleted(running, data_hosts):
    cluster = running(hosts=hosts(data_hosts), detector=Detector(modules=2, buffer_s=2))
    save(cluster, "key", 3)
    cluster.down()
    backups = {f"storage-{n}": back_up(cluster, f"storage-{n}") for n in range(3, 3 + data_hosts)}
    cluster.up()
    release(cluster, 1)
    cluster.down()
    for name, backup in backups.items():
        put_in_place(cluster, name, backup)
    packs = [file for name in backups for file in cluster.folder(name).glob("blobs/run1-*")]
    assert packs

    for host in cluster.layout.hosts:
        cluster.pluck("up", "--detach", "--no-restart", "--host", host, expect=None)
    time.sleep(cluster.allow(2 * GOSSIP_S))
    assert all(file.exists() for file in packs), cluster.status()["alarms"]
