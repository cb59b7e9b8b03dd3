"""Accepted triggers are saved when another program fills the disks, whatever the filesystem."""

import os
import subprocess
import time

import pytest

from harness.client import window
from harness.disks import Disk, keep_mounts_private
from harness.known_bugs import known_bug, open_bug
from harness.users import NOBODY, run_as_nobody
from harness.waiting import now
from test_promised_room import NOISY

MEGABYTES = 20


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


@open_bug(119, "accepted triggers wait on some full disks")
@pytest.mark.parametrize(
    "options, megabytes",
    [(["-m", "5"], 2048), (["-m", "0", "-O", "^extent,^64bit"], 160)],  # The second is really written.
    ids=["roots_reserve", "no_fallocate"],
)
def test_root_fills_the_disks(configured, cleanup, options, megabytes):
    cluster = configured(detector=NOISY, readouts=1, settings={"detector.hold_s": 3})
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
    client = cluster.client(timeout=20)
    client.feed(*(window(f"k{n}", begin + n * length, begin + (n + 1) * length) for n in range(MEGABYTES)))
    client.wait_for("accepted", MEGABYTES)
    time.sleep(2)  # The nodes allocate within a quarter of a second, where they can.
    for name in cluster.names("storage"):
        fill(cluster.folder(name), options, megabytes)
    resume()
    results = [outcome.result for outcome in client.finish()]
    with known_bug():
        assert results == ["saved"] * MEGABYTES
