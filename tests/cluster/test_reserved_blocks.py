"""Accepted triggers are saved when another program fills the disks, whatever the filesystem."""

import os
import subprocess
import time

import pytest

from harness.client import window
from harness.disks import Disk, keep_mounts_private
from harness.users import NOBODY, run_as_nobody
from harness.waiting import now
from test_promised_room import NOISY

MEGABYTES = 20
ROOTS_RESERVE = ["-m", "5"], 2048
NO_FALLOCATE = ["-m", "0", "-O", "^extent,^64bit"], 160  # It is really written.


def mount_disk(cluster, cleanup, name, options, megabytes):
    folder, image = cluster.folder(name), cluster.root / f"{name}.img"
    folder.mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", *options, image, f"{megabytes}m"], check=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
    for each in (folder, folder.parent):
        os.chown(each, NOBODY, NOBODY)


def fill(folder, options, megabytes):
    if "-O" in options:
        command = ["dd", "if=/dev/zero", f"of={folder}/filler", "bs=64k", "conv=fsync"]
        subprocess.run(command, capture_output=True)
    else:
        Disk(folder, megabytes).fill()


def fill_under_accepted_triggers(
    configured, cleanup, options, megabytes, runs=1, timeout=20, then=lambda cluster, name: None
):
    """Returns the cluster, and the client of the triggers that were unsaved when root filled the disks."""
    settings = {"detector.hold_s": 3, "admission.max_wait_s": 30}
    cluster = configured(detector=NOISY, readouts=1, settings=settings)
    run_as_nobody(cluster)
    keep_mounts_private()
    for name in cluster.names("storage"):
        mount_disk(cluster, cleanup, name, options, megabytes)
    cluster.up()
    cluster.start_run()
    begin = now()
    time.sleep(1)
    resume = cluster.pause(*cluster.names("builder"))
    length = 10**6 // (2 * NOISY.channels) * NOISY.sample_period_ns
    client = cluster.client(timeout=timeout)
    for n in range(MEGABYTES):
        if n > 0 and n % (MEGABYTES // runs) == 0:
            client.wait_for("accepted", n)
            cluster.pluck("run", "roll")
        client.feed(window(f"k{n}", begin + n * length, begin + (n + 1) * length))
    client.wait_for("accepted", MEGABYTES)
    time.sleep(2)  # The nodes allocate within a quarter of a second, where they can.
    for name in cluster.names("storage"):
        fill(cluster.folder(name), options, megabytes)
        then(cluster, name)
    resume()
    return cluster, client


@pytest.mark.parametrize("runs", [1, 2])
def test_root_fills_the_disks_and_its_own_reserve(configured, cleanup, runs):
    cluster, client = fill_under_accepted_triggers(configured, cleanup, *ROOTS_RESERVE, runs)
    assert [outcome.result for outcome in client.finish()] == ["saved"] * MEGABYTES
    cluster.stop_run()
    # The segments end in zeros, which only the processes that wrote them know of.
    cluster.kill(*cluster.names("storage"))()
    cluster.wait_until_healthy()
    assert all(cluster.verifies(run + 1) for run in range(runs))


@pytest.mark.parametrize(
    "disk, runs", [(ROOTS_RESERVE, 4), (NO_FALLOCATE, 1)], ids=["many runs", "no fallocate"]
)
def test_triggers_without_allocated_room_wait_whole_until_there_is_some(configured, cleanup, disk, runs):
    cluster, client = fill_under_accepted_triggers(configured, cleanup, *disk, runs, timeout=None)
    time.sleep(NOISY.buffer_s + 1)
    for name in cluster.names("storage"):
        (cluster.folder(name) / "filler").unlink()
    assert [outcome.last.get("complete") for outcome in client.finish()] == [True] * MEGABYTES
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert all(cluster.verifies(run + 1) for run in range(runs))
