"""In a container, a folder of its own and a volume may be on one disk."""

from harness.heavy import play
from harness.releases import Mounts


def test_a_copy_in_an_overlay_counts_as_on_the_disk_beneath_it(cluster, cleanup):
    mounts = Mounts(cluster.root, cleanup)
    play(cluster, 3)
    cluster.stop_run()
    (cluster.root / "image").mkdir()
    inside = mounts.overlay_that_writes_elsewhere(cluster.root / "image")
    volume, other_disk = cluster.root / "volume", mounts.new_disk()
    for folder in (inside, volume, other_disk):
        cluster.pluck("export", "--run", 1, folder)
    for copies in ((inside, volume), (volume, inside)):
        assert "beneath an overlay" in cluster.pluck("release", "--run", 1, *copies, expect=1).stderr
    assert cluster.verifies(1)
    assert "It is released" in cluster.pluck("release", "--run", 1, inside, other_disk).stdout
