"""Other programs that fill the disks under accepted triggers."""

import os
import subprocess
import time
import tomllib

import pytest

from checker.detector import SECOND, Detector

from .client import decision, window
from .disks import Disk, ImageDisk, keep_mounts_private
from .users import NOBODY, run_as_nobody
from .waiting import now

DETECTOR = Detector(modules=25, links_per_module=1, channels=16, buffer_s=6)
NOISY = Detector(modules=1, links_per_module=1, channels=256, sample_period_ns=20_000, buffer_s=10)
RECORDS, RECORD_BYTES = 24, 8_000_000
MEGABYTES = 20
ROOTS_RESERVE = ["-m", "5"], 2048


@pytest.fixture
def on_ext4(configured, cleanup, tmp_path):
    """Two storage nodes on ext4 disks of their own. The samples are random, so they do not compress."""

    def make(**options):
        keep_mounts_private()
        (waveform := tmp_path / "waveform").write_bytes(os.urandom(96 * 2 * 65_536))
        keys = tomllib.loads(configured().pluck("init", "--waveform", waveform, "-").stdout)["simulation"]
        settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
        settings |= {"detector.hold_s": 10, "detector.link_wait_s": 60}
        cluster = configured(detector=DETECTOR, readouts=1, storage=2, settings=settings, **options)
        folders = map(cluster.folder, cluster.names("storage"))
        disks = [cleanup.enter_context(ImageDisk(folder, 1400)) for folder in folders]
        cluster.up()
        cluster.start_run()
        client = cluster.client()
        client.feed(decision("small", modules=[1]))
        client.wait_for("saved")
        return cluster, client, disks

    return make


def all_are_saved(client, seconds=6):
    deadline = now() + seconds * SECOND
    while len(client.heard("saved", "refused")) <= RECORDS and now() < deadline:
        time.sleep(0.1)
    return len(client.heard("saved")) == len(client.heard("accepted"))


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
