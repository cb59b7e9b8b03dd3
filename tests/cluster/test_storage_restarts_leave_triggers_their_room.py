"""Accepted triggers keep their room on the disks while a storage node restarts."""

import random
import time
import tomllib

import pytest

from checker.detector import MS, SECOND, Detector
from harness import blobs
from harness.client import window
from harness.disks import stored_bytes
from harness.waiting import now

MIB = 1 << 20
# A second of one module has 1.6 MB.
DETECTOR = Detector(modules=2, links_per_module=1, channels=16, sample_period_ns=20_000, buffer_s=10)
UNION_BYTES = 6_400_000
PADDING_BYTES = 8 * 4096  # What docs/internals/storage.md sets aside for the packs of eight windows.


def play_overlapping_windows(configured, running, tmp_path, restarts, stalled=(), quota_mib=32, **layout):
    """Eight windows with one beginning, which cover 6.4 MB together. The samples do not compress."""
    noise = tmp_path / "noise.bin"
    noise.write_bytes(random.Random(1).randbytes(MIB))
    keys = tomllib.loads(configured().pluck("init", "--waveform", noise, "-").stdout)["simulation"]
    settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
    settings |= {"cluster.storage_quota_bytes": quota_mib * MIB, "detector.hold_s": 10}
    cluster = running(detector=DETECTOR, storage=2, settings=settings, **layout)
    begin = now() - 200 * MS
    ends = [begin + 1900 * MS + n * 300 * MS for n in range(8)]
    lines = [window(f"k{n}", begin, end, modules=[0], send=0) for n, end in enumerate(ends)]
    client = cluster.client(lines, timeout=15)
    client.wait_for("accepted", len(lines))
    resumes = [cluster.pause(name) for name in stalled]
    for end in ends[:restarts]:
        time.sleep(max(0, (end + 120 * MS - now()) / SECOND))
        cluster.kill("storage-1")()
    for resume in resumes:
        resume()
    assert {outcome.result for outcome in client.finish()} == {"saved"}
    return cluster


def test_overlapping_windows_fit_without_restarts(configured, running, tmp_path):
    cluster = play_overlapping_windows(configured, running, tmp_path, 0)
    assert stored_bytes(cluster.folder("storage-0")) < 1.25 * UNION_BYTES


def test_overlapping_windows_fit_although_a_storage_node_restarts(configured, running, tmp_path):
    """Admission has set aside twice the union, whether or not the disks happen to have more."""
    cluster = play_overlapping_windows(configured, running, tmp_path, 7)
    assert stored_bytes(cluster.folder("storage-0")) < 2 * UNION_BYTES


@pytest.mark.parametrize("builders", [1, 2])
def test_overlapping_windows_fit_although_nothing_is_stored_between_the_restarts(
    configured, running, tmp_path, builders
):
    """The free room does not show what is still to be stored.

    A builder that wakes may do jobs that the other has taken over. So one alone has only half of the room.
    """
    stalled = [f"builder-{n}" for n in range(builders)]
    cluster = play_overlapping_windows(configured, running, tmp_path, 7, stalled, builders=builders)
    stored = sum(len(pack.data) for pack in blobs.packs(cluster, 1))
    assert UNION_BYTES <= stored < builders * (UNION_BYTES + PADDING_BYTES)


def test_each_doubt_asks_for_more_room(configured, running, tmp_path):
    """These disks have room to store the samples again after one doubt, but not after each of seven."""
    cluster = play_overlapping_windows(configured, running, tmp_path, 7, ["builder-0"], 48, builders=1)
    assert stored_bytes(cluster.folder("storage-0")) < 2 * UNION_BYTES
