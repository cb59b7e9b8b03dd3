"""A start refuses a changed cluster.dir and says to move the folder. A plain `mv` loses no records."""

import shutil

import pytest

from harness.histories import SMALL, listed, save


def with_changed_dir(running):
    cluster = running(**SMALL)
    save(cluster, "kept", 2)
    cluster.down()
    cluster.reconfigure(settings={"cluster.dir": "bigger"})
    return cluster


def assert_goes_on(cluster):
    cluster.up()
    assert cluster.start_run() == 2
    assert len(listed(cluster, 1)) == 2


@pytest.mark.parametrize("start", [("up", "--detach"), ("node", "storage-0")], ids=["up", "node"])
def test_a_refused_start_makes_no_folder(running, start):
    cluster = with_changed_dir(running)
    assert "move the folder" in cluster.pluck(*start, expect=2).stderr
    shutil.move(cluster.root / "state", cluster.root / "bigger")
    assert_goes_on(cluster)


def test_a_folder_that_was_moved_into_the_new_one_is_noticed(running):
    cluster = with_changed_dir(running)
    bigger = cluster.root / "bigger"
    bigger.mkdir()  # As the mount point of a new disk.
    shutil.move(cluster.root / "state", bigger)
    assert f"{bigger / 'state'} has this cluster's data" in cluster.pluck("up", "--detach", expect=2).stderr
    for entry in list((bigger / "state").iterdir()):
        shutil.move(entry, bigger)
    assert_goes_on(cluster)
