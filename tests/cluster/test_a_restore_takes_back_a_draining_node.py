"""After a backup from before a retirement is restored, the node is in service and is restarted."""

import time

import pytest

from harness.disks import SmallDisk
from harness.folders import put_in_place
from harness.waiting import eventually
from test_identity import GOSSIP_S, SMALL, STORAGE, back_up_all, save


@pytest.mark.parametrize("is_draining", [False, True])
def test_the_node_is_restarted(configured, cleanup, is_draining):
    cluster = configured(**SMALL)
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 64)) for name in STORAGE[:2]]
    draining = cluster.root / "state" / "storage-2.draining"
    cluster.up()
    cluster.start_run()
    save(cluster, "old", 20)
    backups = back_up_all(cluster)
    for disk in disks if is_draining else ():  # In place of a copy that takes hours.
        disk.fill()
    eventually(lambda: not is_draining or all(map(cluster.alarms_of, STORAGE[:2])), "the disks to be full")
    cluster.pluck("retire", "storage-2", "--yes")
    eventually(lambda: draining.exists() == is_draining, "it to be drained")
    cluster.down()
    assert draining.exists() == is_draining
    for disk in disks if is_draining else ():
        disk.free()
    for name, backup in backups.items():
        put_in_place(cluster, name, backup)

    cluster.up(restart=True)
    assert cluster.status()["retired"] == []
    cluster.wait_for_two_copies()
    eventually(lambda: not draining.exists(), "the note of draining to go")
    cluster.kill("storage-2")
    time.sleep(cluster.allow(GOSSIP_S))
    assert cluster.status()["not_answering"] == []
