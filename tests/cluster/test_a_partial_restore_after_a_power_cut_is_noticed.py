"""A restore that misses the control hosts waits for the operator, also after a power cut."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness.folders import back_up, put_in_place
from test_a_partial_restore_of_many_nodes_is_noticed import hosts
from test_identity import GOSSIP_S, release, save


@pytest.mark.parametrize("last", ["run start", "release", "restart"])
def test_the_restored_run_is_not_deleted(running, last):
    cluster = running(hosts=hosts(14), detector=Detector(modules=2, buffer_s=2))
    save(cluster, "key", 3)
    cluster.stop_run()
    time.sleep(cluster.allow(1))  # For every node to write its stamp.
    backups = {f"storage-{n}": back_up(cluster, f"storage-{n}") for n in range(3, 17)}
    release(cluster, 1)
    time.sleep(cluster.allow(1))
    if last == "run start":
        cluster.start_run()
    elif last == "restart":
        cluster.down()
        cluster.up()
    time.sleep(cluster.allow(1))  # For every node to write its bookmark.
    cluster.kill_everything()
    cluster.down()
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
