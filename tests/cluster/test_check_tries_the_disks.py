"""`check` finds a storage folder that may be written, but on which a node could store nothing."""

import pytest

from harness.disks import FailingDisk
from harness.histories import SMALL


@pytest.mark.parametrize("fault", ["sync-fails", "direct-writes-fail"])
def test_check_finds_a_folder_that_takes_no_synced_direct_write(configured, fault):
    cluster = configured(**SMALL)
    cluster.up()
    cluster.down()
    disk = FailingDisk(cluster.root)
    files = set(cluster.root.rglob("storage-*/**/*"))
    cluster.pluck("check", env=disk.env)
    with disk.fault(fault):
        assert "storage-0/blobs" in cluster.pluck("check", env=disk.env, expect=1).stdout
    assert set(cluster.root.rglob("storage-*/**/*")) == files
