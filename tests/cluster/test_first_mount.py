"""Disks that are not mounted when a host has never run a storage node."""

import contextlib
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.copies import fill
from harness.disks import RemovableDisk, SmallDisk, keep_mounts_private
from harness.mounts import ONE_SERVER, await_alarm, findings


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_the_first_up_writes_nothing_beneath_a_mount_point_of_fstab(configured):
    cluster = configured(hosts=ONE_SERVER)

    def in_a_namespace():
        keep_mounts_private()
        with contextlib.ExitStack() as cleanup:
            start_without_one_disk(cluster, cleanup)

    with ThreadPoolExecutor(1) as thread:
        thread.submit(in_a_namespace).result()


def start_without_one_disk(cluster, cleanup):
    mounts = []
    for node in range(3):
        cleanup.enter_context(SmallDisk(cluster.root / f"disk{node}"))
        mounts.append(
            cleanup.enter_context(RemovableDisk(cluster.root / f"mnt{node}", cluster.root / f"disk{node}"))
        )
    table = cluster.root / "fstab"
    table.write_text(
        "# Only the second disk is missing.\n"
        "/dev/sda2 none swap sw 0 0\n"
        "/dev/sda1 / ext4 defaults 0 1\n"
        f"LABEL=a {mounts[0].point} ext4 defaults 0 2\n"
        f"LABEL=b {mounts[1].point}/ ext4 nofail 0 2\n"
        f"LABEL=unused {cluster.root / 'mnt'} ext4 noauto 0 0\n"
    )
    subprocess.run(["mount", "--bind", table, "/etc/fstab"], check=True)  # Only in this test's namespace.
    with open(cluster.config, "a") as config:
        config.write('storage_dirs = ["mnt0", "mnt1/pluck", "mnt2"]\n')
    mounts[1].unmount()

    (fault,) = findings(cluster, "disks", "fault")
    assert f"the mount point {mounts[1].point} of /etc/fstab" in fault
    assert "not mounted" in cluster.pluck("up", "--detach", expect=1).stderr
    await_alarm(cluster, "storage-1", "not mounted")
    assert list(mounts[1].point.iterdir()) == []

    mounts[1].mount()
    cluster.wait_until_healthy()
    cluster.start_run()
    fill(cluster)
    cluster.check()
    cluster.down()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_disk_that_is_mounted_after_the_first_run_does_not_hide_it(configured, cleanup):
    cluster = configured(hosts=ONE_SERVER)
    cleanup.enter_context(SmallDisk(cluster.root / "disk"))
    mount = cleanup.enter_context(RemovableDisk(cluster.root / "mnt", cluster.root / "disk"))
    mount.unmount()
    with open(cluster.config, "a") as config:
        config.write('storage_dirs = ["mnt/all", "mnt/all", "mnt/all"]\n')
    cluster.up()
    cluster.start_run()
    fill(cluster)
    cluster.down()

    mount.mount()
    assert "mounted over its folder" in cluster.pluck("up", "--detach", expect=1).stderr
    assert cluster.status()["leader"] is None and list(mount.point.iterdir()) == []
    cluster.down()

    mount.unmount()
    for folder in list(mount.point.iterdir()):
        shutil.move(folder, cluster.root / "disk")
    mount.mount()
    cluster.up()
    assert cluster.verifies(1) and cluster.start_run() == 2
    cluster.down()
