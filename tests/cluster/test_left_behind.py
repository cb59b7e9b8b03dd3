"""No start leaves saved data behind, and a node that is long gone is in nobody's way."""

import pytest

from harness.disks import SmallDisk
from harness.histories import SMALL, assert_takes_data, listed, save


def test_a_changed_cluster_dir_is_refused_until_the_data_has_moved_or_the_link_is_deleted(running):
    cluster = running(**SMALL)
    save(cluster, "kept", 2)
    cluster.down()
    cluster.reconfigure(settings={"cluster.dir": "data"})
    assert "now sets cluster.dir" in cluster.pluck("up", "--detach", expect=2).stderr
    assert "now sets cluster.dir" in cluster.pluck("check", expect=1).stdout

    cluster.reconfigure(settings={"cluster.dir": "moved"})
    (cluster.root / "state").rename(cluster.root / "moved")
    cluster.up()
    assert len(listed(cluster, 1)) == 2
    cluster.down()

    cluster.reconfigure(settings={"cluster.dir": "data"})
    (cluster.root / ".pluck.toml.in-force").unlink()
    cluster.up()
    assert cluster.start_run() == 1


def test_retired_nodes_are_started_until_their_data_has_been_copied(running, cleanup):
    cluster = running(**SMALL, storage=2)
    save(cluster, "kept", 4)
    cluster.down()
    cluster.reconfigure(storage=4)
    new_disks = [cleanup.enter_context(SmallDisk(cluster.folder(f"storage-{n}"))) for n in (2, 3)]
    for disk in new_disks:
        disk.fill(leaving=8 << 20)  # Less than the reserve, so they take pages and no packs.
    cluster.up()
    for name in ("storage-0", "storage-1"):
        cluster.pluck("retire", name, "--yes")
    cluster.down()
    cluster.up()
    assert cluster.verifies(1)

    for disk in new_disks:
        disk.free()
    cluster.wait_for_two_copies()
    cluster.down()
    cluster.up()
    assert [cluster.nodes()[name]["pid"] for name in ("storage-0", "storage-1")] == [None, None]
    assert cluster.verifies(1)


def test_a_node_that_was_retired_and_dropped_does_not_block_the_next_retirement(running):
    cluster = running(**SMALL, storage=4)
    cluster.pluck("retire", "storage-3", "--yes")
    cluster.wait_for_two_copies()
    cluster.down()
    cluster.reconfigure(storage=3)
    cluster.up()
    cluster.pluck("retire", "storage-2", "--yes")
    assert cluster.status()["retired"] == ["storage-2"]


@pytest.mark.parametrize("loses_its_bookmark", [False, True])
def test_one_lost_disk_beside_an_old_retirement_needs_no_salvage(running, loses_its_bookmark):
    cluster = running(**SMALL)
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    save(cluster, "kept", 2)
    cluster.down()
    cluster.up()
    assert_takes_data(cluster)
    cluster.kill_everything()
    cluster.wipe("storage-1")
    if loses_its_bookmark:
        (cluster.root / "state" / "storage-1.bookmark").unlink()
    cluster.up()
    assert len(listed(cluster, 1)) == 2 and len(listed(cluster, 2)) == 1
    assert assert_takes_data(cluster) == 3
