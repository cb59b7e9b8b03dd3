"""Emptying every folder that is in service begins anew, also while a retired node has copies to make."""

import shutil

import pytest

from harness.disks import SmallDisk
from harness.waiting import eventually
from test_identity import SMALL, save

IN_SERVICE = ("storage-0", "storage-1")


@pytest.mark.parametrize("are_full", [False, True])
def test_the_next_run_is_run_1(configured, cleanup, are_full):
    cluster = configured(**SMALL)
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 64)) for name in IN_SERVICE]
    cluster.up()
    cluster.start_run()
    save(cluster, "old", 20)
    cluster.stop_run()
    if are_full:  # So that the retired node cannot hand over its packs.
        for disk in disks:
            disk.fill()
        eventually(lambda: all(map(cluster.alarms_of, IN_SERVICE)), "the disks to be full")
    cluster.pluck("retire", "storage-2", "--yes")
    if not are_full:
        cluster.wait_for_two_copies()
        eventually(lambda: not (cluster.root / "state" / "storage-2.draining").exists(), "it to be drained")
    cluster.down()
    for name, disk in zip(IN_SERVICE, disks):
        shutil.rmtree(cluster.folder(name) / "blobs")
        if are_full:
            disk.free()

    started = cluster.pluck("up", "--detach", "--timeout", 20, expect=None)
    assert started.returncode == 0, started.stderr
    assert cluster.start_run() == 1
