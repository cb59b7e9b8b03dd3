"""If something else fills the disks, accepted triggers are saved in the room that was allocated for them."""

import os
import time
import tomllib

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision, window
from harness.disks import ImageDisk, keep_mounts_private, stored_bytes
from harness.waiting import eventually, now, sleep_until

pytestmark = [pytest.mark.heavy, pytest.mark.skipif(os.geteuid() != 0, reason="mounting a disk needs root")]

DETECTOR = Detector(modules=25, links_per_module=1, channels=16, buffer_s=6)
RECORDS, RECORD_BYTES = 24, 8_000_000


@pytest.fixture
def start(configured, cleanup, tmp_path):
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


def send(client, also=()):
    """Returns when their windows end."""
    end = now() + 7 * SECOND
    for module in range(1, RECORDS + 1):
        client.feed(window(f"k{module}", end - 5 * SECOND, end, modules=[*also, module], send=0))
    return end


def all_are_saved(client, seconds=6):
    deadline = now() + seconds * SECOND
    while len(client.heard("saved", "refused")) <= RECORDS and now() < deadline:
        time.sleep(0.1)
    return len(client.heard("saved")) == len(client.heard("accepted"))


def test_if_they_come_while_etcd_stalls(start):
    """The storage nodes answer throughout, and the disks are filled 0.6 s after the triggers have come."""
    cluster, client, disks = start()
    thaw = cluster.pause(*cluster.names("etcd"))
    time.sleep(0.7)
    end = send(client)
    time.sleep(0.6)
    for disk in disks:
        disk.fill()
    thaw()
    eventually(lambda: len(client.heard("accepted", "refused")) > RECORDS, "the answers")
    sleep_until(end)
    assert all_are_saved(client, cluster.allow(6))


def test_through_one_takeover(start):
    """The records wait for link 0, so that the leader dies after it has stored the rest."""
    cluster, client, disks = start(faults=[{"kind": "stall", "link": 0, "start_s": 0.1, "length_s": 3600}])
    send(client, also=[0])
    client.wait_for("accepted", 1 + RECORDS)
    for disk in disks:
        disk.fill()
    eventually(lambda: stored_bytes(cluster.folder("storage-0")) >= RECORDS * RECORD_BYTES, "the samples")
    cluster.kill(cluster.leader())
    cluster.pluck("exclude", "--link", 0)
    assert all_are_saved(client, cluster.allow(6))
