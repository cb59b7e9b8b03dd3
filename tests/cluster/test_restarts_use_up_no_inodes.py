"""A cluster whose disks have no free inodes can be started, so that a run can be released."""

from test_identity import SMALL, save
from test_room import on_disks


def test_it_starts_ten_times_and_beyond_its_reserve_once_inodes_are_freed(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{"inodes": 200}] * 3, **SMALL)
    save(cluster, "key", 2)
    for disk in disks:
        disk.use_up_inodes()
    for starts in range(40):  # More than are kept back.
        cluster.down()
        started = cluster.pluck("up", "--detach", "--no-restart", "--timeout", cluster.allow(10), expect=None)
        if started.returncode != 0:
            assert starts >= 10 and "inodes" in cluster.pluck("status", expect=None).stdout
            break
    for disk in disks:
        disk.free_inodes()
    cluster.wait_until_healthy()
    assert len(cluster.objects("list", "--run", 1)) == 2 and cluster.verifies(1)
