"""A storage node can be added as the manual says, also under the number of one that was dropped."""

from harness.histories import SMALL, save


def test_the_cluster_starts(running):
    cluster = running(**SMALL, storage=4)
    save(cluster, "kept", 3)
    cluster.pluck("retire", "storage-3", "--yes")
    cluster.wait_for_two_copies()
    cluster.down()
    cluster.reconfigure(storage=3)
    cluster.wipe("storage-3")
    cluster.up()
    cluster.down()

    cluster.reconfigure(storage=4)
    started = cluster.pluck("up", "--detach", "--timeout", 12, expect=None)
    assert "waiting for storage-3" not in started.stderr
    assert started.returncode == 0
