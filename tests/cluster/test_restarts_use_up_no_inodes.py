"""A cluster whose disks have no free inodes can be started, so that a run can be released."""

from harness.known_bugs import known_bug, open_bug
from test_identity import SMALL, save
from test_room import on_disks


@open_bug(311, "each start takes one of the inodes that are kept back")
def test_it_starts_again_and_again(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{"inodes": 200}] * 3, **SMALL)
    save(cluster, "key", 2)
    for disk in disks:
        disk.use_up_inodes()
    for _ in range(40):  # More than are kept back.
        cluster.down()
        started = cluster.pluck("up", "--detach", "--no-restart", "--timeout", cluster.allow(10), expect=None)
        with known_bug():
            assert started.returncode == 0, started.stderr
