"""On tmpfs each of the ballast's spare names takes an inode."""

import os
import time

from harness.histories import SMALL, save
from harness.room import on_disks


def test_a_large_folder_with_few_free_inodes_takes_triggers(configured, cleanup):
    cluster, _ = on_disks(configured, cleanup, [{"inodes": 2500}] * 3, **SMALL)
    cluster.down()
    for folder in map(cluster.folder, cluster.names("storage")):
        for spare in folder.glob("blobs/ballast-name-*"):  # An earlier release has none.
            spare.unlink()
        for number in range(os.statvfs(folder).f_favail - 75):  # They stand for segments.
            (folder / "blobs" / f"other{number}").touch()
    cluster.up()
    cluster.start_run()
    time.sleep(1)  # The nodes make the names within a quarter of a second.
    save(cluster, "key", 1)
