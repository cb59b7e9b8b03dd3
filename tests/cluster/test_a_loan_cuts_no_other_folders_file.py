"""A folder that is exchanged under a running node keeps its blobs, whatever the last one had been lent."""

import shutil
import time

from checker.detector import SECOND
from harness.client import window
from harness.disks import SmallDisk
from harness.folders import back_up
from harness.histories import BOOKMARKS, NOTES, forget
from harness.waiting import now


def records_after_a_restore_is_undone(configured, cleanup, has_room):
    """The backup is from full disks, and has two of the three records."""
    cluster = configured(storage=2)
    names = cluster.names("storage")
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 96)) for name in names]
    cluster.up()
    cluster.start_run()
    ends = [now() + seconds * SECOND for seconds in (1, 2, 4)]
    client = cluster.client([window(f"k{end}", end - SECOND, end, modules=[0], send=0) for end in ends])
    client.wait_for("accepted", 3)
    for disk in disks:
        disk.fill()
    client.wait_for("saved", 2)
    backups = [back_up(cluster, name) for name in names]
    client.wait_for("saved", 3)
    for disk in disks:
        disk.free()
    cluster.stop_run()
    cluster.down()

    folders = [cluster.folder(name) / "blobs" for name in names]
    for folder, backup, disk in zip(folders, backups, disks):
        folder.rename(folder.with_name("later"))
        shutil.copytree(backup, folder)
        disk.fill(leaving=(40 if has_room else 6) << 20)
    forget(cluster, BOOKMARKS, NOTES)  # So that the backup's run goes on.
    cluster.up()
    time.sleep(1)
    for folder in folders:  # The operator thinks better of it.
        folder.rename(folder.with_name("restored"))
        folder.with_name("later").rename(folder)
    for disk in disks:
        disk.free()
    time.sleep(11)  # Lent room is taken back after 10 s.
    cluster.kill_everything()
    cluster.pluck("up", "--detach", expect=None)  # It asks for a salvage, but records can be read.
    return [record["trigger"] for record in cluster.objects("get", "--run", 1, "1-3", expect=None)]


def test_on_nearly_full_disks(configured, cleanup):
    assert records_after_a_restore_is_undone(configured, cleanup, has_room=False) == [1, 2, 3]


def test_on_disks_with_room(configured, cleanup):
    assert records_after_a_restore_is_undone(configured, cleanup, has_room=True) == [1, 2, 3]
