"""The archive goes on freeing the disks while one storage node or host is dead."""

import pytest

from harness import blobs
from harness.histories import SMALL, SMALL_DETECTOR, save
from harness.waiting import eventually
from test_archivers import SHORT_VOLUMES, archiving, assert_each_has_all, wait_until_archived  # noqa: F401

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
def test_the_other_nodes_are_freed(archiving, layout, dead):  # noqa: F811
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
