"""A readout host starts without its shared memory, as after a power cut."""

import shutil

import pytest

from checker.detector import MS
from harness.client import decision
from harness.disks import FailingDisk
from harness.waiting import eventually, now


@pytest.fixture
def folder(cluster):
    """That of readout-1's shared memory, which is gone with the node and its link."""
    cluster.kill("readout-1", "link-1")
    (rings,) = (memory / "rings" / "1" for memory in cluster.shared_memory if (memory / "rings").exists())
    shutil.rmtree(rings)
    return rings


def test_it_serves_samples_however_long_its_hold_areas_take_to_reserve(cluster, folder, tmp_path):
    disk = FailingDisk(tmp_path)
    with disk.fault("holds-hang"):
        cluster.start("readout-1", env=disk.env)
        eventually(lambda: list(folder.glob("*.holds")), "the readout node to begin")
        cluster.start("link-1")
        eventually(
            lambda: "writing" in (cluster.root / "link-1.by-hand.log").read_text(), "the link to write"
        )
        (outcome,) = cluster.submit(decision("at once", now() + 50 * MS, modules="all"))
        assert outcome.last["complete"]
        eventually(lambda: "readout-1" in cluster.status()["not_ready"], "status to show it")
    cluster.wait_until_healthy()
    (holds,) = folder.glob("*.holds")
    assert holds.stat().st_blocks * 512 >= holds.stat().st_size
    cluster.check()


def test_it_ends_with_the_cause_if_there_is_no_room_for_them(cluster, folder, tmp_path):
    disk = FailingDisk(tmp_path)
    with disk.fault("holds-lack-room"):
        ended = cluster.pluck("node", "readout-1", env=disk.env, expect=1)
    assert "MB of shared memory" in ended.stderr and "No space left on device" in ended.stderr
