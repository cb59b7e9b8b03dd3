"""A cluster whose disks have no free inodes can be started, so that a run can be released."""

from harness.histories import SMALL, save
from harness.room import on_disks


def test_it_starts_again_and_again(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{"inodes": 200}] * 3, **SMALL)
    save(cluster, "key", 2)
    for disk in disks:
        disk.use_up_inodes()
    for _ in range(20):
        cluster.down()
        cluster.pluck("up", "--detach", "--no-restart", "--timeout", cluster.allow(10))
    for disk in disks:
        disk.free_inodes()
    cluster.wait_until_healthy()
    assert len(cluster.objects("list", "--run", 1)) == 2 and cluster.verifies(1)
