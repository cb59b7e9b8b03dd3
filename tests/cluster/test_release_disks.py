"""Without --same-filesystem, one fault cannot take both copies of a released run."""

import shutil
import subprocess

import pytest

from harness.disks import ImageDisk, SmallDisk, keep_mounts_private
from harness.histories import SMALL, save


@pytest.fixture
def cluster(configured):
    try:
        keep_mounts_private()
    except OSError:
        pytest.skip("mounting needs root")
    return configured(**SMALL)


def assert_refused(cluster, first, second, words):
    cluster.up()
    cluster.start_run()
    save(cluster, "key", 3)
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, first)
    shutil.copytree(first, second, dirs_exist_ok=True)
    assert words in cluster.pluck("release", "--run", 1, first, second, expect=1).stderr
    assert cluster.verifies(1)


def skip_if_in_memory(cluster):
    if subprocess.check_output(["stat", "-f", "-c", "%T", cluster.root]).strip() == b"tmpfs":
        pytest.skip("the cluster is in memory too")


def test_a_mount_that_a_later_one_hides_is_no_second_disk(cluster, cleanup):
    data = cluster.root / "data"
    cleanup.enter_context(SmallDisk(data / "archive"))
    subprocess.run(["mkfs.ext4", "-q", cluster.root / "data.img", "32m"], check=True)
    subprocess.run(["mount", "-o", "loop", cluster.root / "data.img", data], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", data], check=True)
    assert_refused(cluster, data / "a", data / "archive" / "b", "same filesystem or disk")


def test_an_image_on_the_other_copys_disk_is_no_second_disk(cluster, cleanup):
    cleanup.enter_context(ImageDisk(cluster.root / "image", 64))
    assert_refused(cluster, cluster.root / "a", cluster.root / "image" / "b", "same filesystem or disk")


def test_an_image_in_memory_is_in_memory(cluster, cleanup):
    skip_if_in_memory(cluster)
    cleanup.enter_context(SmallDisk(cluster.root / "memory"))
    cleanup.enter_context(ImageDisk(cluster.root / "memory" / "image", 64))
    assert_refused(cluster, cluster.root / "a", cluster.root / "memory" / "image" / "b", "is in memory")


def test_copies_in_memory_are_refused_while_any_storage_node_has_a_disk(cluster, cleanup):
    skip_if_in_memory(cluster)
    for folder in (cluster.folder("storage-2"), cluster.root / "a", cluster.root / "b"):
        cleanup.enter_context(SmallDisk(folder))
    assert_refused(cluster, cluster.root / "a", cluster.root / "b", "is in memory")
