"""Disks fill up and fail: never a false `saved`, an alarm, and recovery once the cause is gone."""

import time

import pytest

from checker.detector import SECOND
from harness.client import decision
from harness.disks import stored_bytes
from harness.heavy import HEAVY, QUOTA, use_up_quota
from harness.room import on_a_failing_disk, on_small_disks
from harness.waiting import eventually, now


def assert_takes_copies_again(cluster, name):
    eventually(lambda: not cluster.alarms_of(name), "the alarm to end")
    before = stored_bytes(cluster.folder(name))
    eventually(lambda: stored_bytes(cluster.folder(name)) > before, f"{name} to store blobs again")


def test_one_full_disk_is_written_around(configured, cleanup):
    cluster, (disk,) = on_small_disks(configured, cleanup, "storage-0")
    with cluster.load() as load:
        disk.fill()
        eventually(lambda: cluster.alarms_of("storage-0"), "an alarm")
        load.run_for(2)
        disk.free()
        assert_takes_copies_again(cluster, "storage-0")
    cluster.check()
    load.assert_longest_wait()


def test_all_disks_are_filled_by_something_else(configured, cleanup):
    cluster, disks = on_small_disks(configured, cleanup, "storage-0", "storage-1", "storage-2")
    with cluster.load() as load:
        for disk in disks:
            disk.fill()
        load.clients[0].wait_for("refused")
        assert cluster.alarms_of("storage-1")
        for disk in disks:
            disk.free()
        load.run_for(1)
    cluster.check(refusals=["busy", "too_late"])


def test_a_run_that_fills_all_disks_ends_in_busy_and_can_be_stopped(running):
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    use_up_quota(cluster)
    assert cluster.alarms_of("storage")
    cluster.check(refusals=["busy"])
    cluster.down()
    cluster.reconfigure(settings={})
    cluster.up()
    cluster.start_run()
    assert cluster.results(decision("room again", now())) == ["saved"]
    cluster.check(refusals=["busy"])


@pytest.mark.parametrize("fault", ["read-only", "sync-fails", "sync-hangs"])
def test_a_failing_disk_is_written_around(running, fault):
    cluster, disk = on_a_failing_disk(running)
    with cluster.load() as load:
        with disk.fault(fault):
            eventually(lambda: cluster.alarms_of("storage-0"), "an alarm")
            load.run_for(2)
        assert_takes_copies_again(cluster, "storage-0")
    cluster.check()
    load.assert_longest_wait()


@pytest.mark.parametrize("fault", ["read-only", "sync-fails", "sync-hangs"])
def test_nothing_is_saved_while_the_second_copy_cannot_be_synced(running, fault):
    cluster, disk = on_a_failing_disk(running, storage=2)
    client = cluster.client([decision("k", now() + 2 * SECOND, send=0)])
    client.wait_for("accepted")
    with disk.fault(fault):
        time.sleep(5)
        assert client.heard("saved") == []
    cluster.check()
