"""The archive goes on freeing the disks while one storage node or host is dead, or full."""

import contextlib
import subprocess

import pytest

from harness import blobs
from harness.archivers import ARCHIVE, SHORT_VOLUMES, assert_each_has_all, wait_until_archived
from harness.archives import folders
from harness.disks import SmallDisk
from harness.histories import SMALL, SMALL_DETECTOR, save
from harness.waiting import eventually
from harness.web import Site

TWO_NODES_EACH = {
    **{
        host: [f"trigger-{n}", f"etcd-{n}", f"builder-{n}", f"storage-{2 * n}", f"storage-{2 * n + 1}"]
        for n, host in enumerate("abc")
    },
    "detector": ["readout-0", "monitor-0"],
}


@pytest.mark.parametrize(
    "layout, dead",
    [
        (SMALL, ["storage-2"]),
        ({"detector": SMALL_DETECTOR, "hosts": TWO_NODES_EACH}, ["storage-4", "storage-5"]),
    ],
    ids=["node", "host"],
)
def test_the_other_nodes_are_freed(archiving, layout, dead):
    cluster, pair = archiving(SHORT_VOLUMES, **layout)
    save(cluster, "before", 4)
    restart = cluster.kill(*dead)
    save(cluster, "after", 8)
    cluster.stop_run()

    def holders():
        return {file.parent.parent.name for pack in blobs.packs(cluster, 1) for file, _ in pack.places}

    eventually(lambda: holders() <= set(dead), "the living nodes to delete their packs")
    assert "archive_behind" not in cluster.status()["alarm_kinds"]
    restart()
    wait_until_archived(cluster)
    assert_each_has_all(cluster, pair)


@pytest.mark.parametrize("lacks", ["bytes", "inodes too"])
def test_a_third_disk_that_has_no_room_for_a_page_is_freed(configured, cleanup, lacks):
    cluster = configured(settings=ARCHIVE, **SMALL)
    third = cluster.folder("storage-2")
    disk = cleanup.enter_context(SmallDisk(third, inodes=500))
    folders(cluster)
    cluster.up()
    cluster.start_run()
    restart = cluster.kill("storage-0")  # So that the small disk gets packs.
    save(cluster, "before", 20)
    restart()
    packs = list(third.glob("blobs/run*"))
    assert packs

    def has_used_its_ballast():
        disk.fill()
        for file in third.glob("blobs/ballast-[0-9p]*"):  # The pages would take half a minute to use it up.
            with contextlib.suppress(FileNotFoundError):
                file.rename(third / f"used-{file.stat().st_ino}")
        if lacks == "inodes too":
            disk.use_up_inodes()
        return Site(cluster).metrics().get('pluck_storage_writable{node="storage-2"}') == 0

    has_used_its_ballast()
    pulse = cluster.spawn("pulse", "--hz", 200, stdout=subprocess.DEVNULL)
    eventually(has_used_its_ballast, "storage-2 to take no more pages")
    pulse.kill()
    cluster.pluck("run", "roll")
    eventually(lambda: not any(file.exists() for file in packs), "storage-2 to delete its packs")
