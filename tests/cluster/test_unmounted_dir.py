"""The disk with `cluster.dir` goes away, and with it the notes of where the storage folders belong."""

import time

from harness.client import decision
from harness.disks import RemovableDisk, SmallDisk, segment_files


def test_nothing_is_saved_beneath_the_mount_point_of_the_clusters_folder(configured, cleanup):
    cluster = configured()
    cleanup.enter_context(SmallDisk(cluster.root / "disk"))
    mount = cleanup.enter_context(RemovableDisk(cluster.root / "state", cluster.root / "disk"))
    cluster.up()
    cluster.start_run()
    client = cluster.client()
    client.origin()

    mount.unmount()
    client.feed(decision("meanwhile"))
    time.sleep(2)  # Storage nodes look at their disks several times a second.
    assert segment_files(mount.point) == [] and client.heard("saved") == []
    mount.mount()
    assert [outcome.result for outcome in client.finish()] == ["saved"]
    assert cluster.verifies(1)
