"""The archive's folders are known by their marks, and not by their paths."""

import shutil
import signal

import pytest

from harness import blobs
from harness.archives import archive, contents, folders, held_before_rename, volumes
from harness.histories import SMALL, save
from harness.waiting import PATIENCE_S, eventually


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


def test_what_is_written_beneath_a_disk_that_has_left_frees_nothing(running):
    cluster = running(**SMALL)
    save(cluster, "key", 2)
    cluster.stop_run()
    pair = folders(cluster)
    command = held_before_rename(cluster, 3, pair)  # It has marked both.
    mark = pair[0] / "pluck-archive.json"
    away = mark.rename(cluster.root / "on the disk")
    command.send_signal(signal.SIGCONT)
    _, errors = command.communicate(timeout=PATIENCE_S)
    assert command.returncode == 1 and "Mount the folder" in str(errors)
    assert cluster.objects("runs")[0]["samples"] == "stored"
    assert {volume.suffix for folder in pair for volume in volumes(folder)} == {".partial"}
    away.rename(mark)
    archive(cluster, pair)


def test_another_volumes_files_stay_although_they_have_no_manifest(two_runs):
    cluster, pair = two_runs
    archive(cluster, pair, run=2)
    (first,), (second,) = volumes(pair[0], 1), volumes(pair[0], 2)
    shutil.rmtree(first)
    (second.rename(first) / "manifest.json").unlink()
    before = contents(pair[0])
    assert "another volume's" in archive(cluster, pair, expect=1).stderr
    assert contents(pair[0]) == before


@pytest.fixture
def linked(two_runs):
    _, (a, b) = two_runs
    shutil.rmtree(b / "run-000001")
    (b / "run-000001").symlink_to(a / "run-000001")
    return two_runs


def test_archive_refuses_two_run_folders_that_are_one(linked):
    assert "only one copy" in archive(*linked, expect=1).stderr


def test_verify_takes_two_run_folders_that_are_one_for_one_copy(linked):
    verdict = linked[0].pluck("verify", "--run", 1, expect=None)
    assert verdict.returncode == 1
