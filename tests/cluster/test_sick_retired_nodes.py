"""A node that is retired because it is sick is in nobody's way once the others have made their copies."""

import time

import pytest

from harness import blobs
from harness.disks import RemovableDisk, SmallDisk
from harness.waiting import eventually
from test_identity import SMALL, save


def retire(cluster):
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()
    eventually(lambda: not list(cluster.root.glob("state/*.draining")), "it to count as drained")


def start(cluster):
    return cluster.pluck("up", "--detach", "--no-restart", expect=None)


def test_up_succeeds_without_the_disk_of_a_retired_node(configured, cleanup):
    cluster = configured(**SMALL)
    cleanup.enter_context(SmallDisk(cluster.root / "disk"))
    (cluster.root / "state").mkdir()
    disk = cleanup.enter_context(RemovableDisk(cluster.folder("storage-2"), cluster.root / "disk"))
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 4)
    disk.unmount()
    eventually(lambda: cluster.alarms_of("storage-2"), "the alarm")
    retire(cluster)
    cluster.down()

    started = start(cluster)
    assert started.returncode == 0, started.stderr
    assert cluster.verifies(1)


@pytest.mark.parametrize("then", ["drop it", "begin anew"])
def test_a_node_that_hung_when_it_was_retired_is_not_needed_again(running, then):
    cluster = running(**SMALL)
    save(cluster, "kept", 4)
    pids = cluster.pids("storage-2")
    cluster.pause("storage-2")
    retire(cluster)
    cluster.fail("kill", "storage-2", pids=pids)
    cluster.down()
    if then == "drop it":
        cluster.reconfigure(storage=2)
    else:
        cluster.wipe("storage-0", "storage-1")
        assert "pluck salvage" in start(cluster).stderr
        cluster.pluck("salvage", "--empty", "--yes")

    started = start(cluster)
    assert started.returncode == 0, started.stderr
    assert cluster.start_run() == (2 if then == "drop it" else 1)


def test_a_node_that_falls_silent_later_may_still_have_the_only_copies(configured, cleanup):
    cluster = configured(**SMALL)
    in_service = ("storage-0", "storage-1")
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 64)) for name in in_service]
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 20)
    cluster.stop_run()
    for disk in disks:
        disk.fill()
    eventually(lambda: all(map(cluster.alarms_of, in_service)), "the disks to be full")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.kill("storage-2")
    for pack in blobs.packs(cluster, 1):
        if "storage-2" in pack.holders():
            pack.places = [each for each in pack.places if cluster.folder("storage-2") not in each[0].parents]
            pack.destroy()
    for disk in disks:
        disk.free()
    cluster.wait_for_two_copies()
    time.sleep(4)  # The supervisor looks every two seconds or so.
    cluster.down()
    cluster.up()
    assert cluster.verifies(1)
