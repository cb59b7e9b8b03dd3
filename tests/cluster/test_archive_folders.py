"""The archive's folders are known by their marks, and not by their paths."""

import shutil

import pytest

from harness import blobs
from harness.archives import archive, folders
from harness.histories import SMALL, save
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually


@pytest.fixture
def two_runs(running):
    """Gives the cluster, and the folders in which the first of its stopped runs is archived."""
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    cluster.stop_run()
    cluster.start_run()
    save(cluster, "second", 3)
    cluster.stop_run()
    archive(cluster, pair := folders(cluster))
    return cluster, pair


def test_a_bare_mount_point_gets_no_mark_whatever_it_is_called_or_holds(two_runs):
    cluster, (a, b) = two_runs
    disk = a.rename(cluster.root / "disk")
    a.mkdir()
    (cluster.root / "data").symlink_to(cluster.root)

    def assert_refused(bare):
        assert "Mount its disk" in archive(cluster, (bare, b), run=2, expect=1).stderr
        assert not (bare / "pluck-archive.json").exists()

    assert_refused(cluster.root / "data" / "a")
    assert_refused(*folders(cluster, "its new mount point"))
    # An archiver that was at work when the disk went may have left a whole volume.
    shutil.copytree(disk / "run-000001", a / "run-000001")
    assert_refused(a)
    assert blobs.packs(cluster, 2)

    archive(cluster, (disk, b), run=2)
    eventually(lambda: not blobs.packs(cluster, 2), "run 2 to be freed")


@pytest.fixture
def linked(two_runs):
    _, (a, b) = two_runs
    shutil.rmtree(b / "run-000001")
    (b / "run-000001").symlink_to(a / "run-000001")
    return two_runs


def test_archive_refuses_two_run_folders_that_are_one(linked):
    assert "only one copy" in archive(*linked, expect=1).stderr


@open_bug(823, "one copy passes as two")
def test_verify_takes_two_run_folders_that_are_one_for_one_copy(linked):
    verdict = linked[0].pluck("verify", "--run", 1, expect=None)
    with known_bug():
        assert verdict.returncode == 1
