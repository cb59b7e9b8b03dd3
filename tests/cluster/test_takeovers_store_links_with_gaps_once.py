"""A new leader takes a link over from an earlier one's packs, whatever its module's other links lack."""

import random
import time
import tomllib

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import window
from harness.disks import stored_bytes
from harness.waiting import eventually, now, sleep_until

MIB = 1 << 20
# A second of both modules has 12.8 MB.
DETECTOR = Detector(modules=2, links_per_module=8, channels=8, sample_period_ns=20_000, buffer_s=4)


@pytest.mark.parametrize("excludes", [True, False])
def test_the_record_fits_after_five_takeovers(configured, running, tmp_path, excludes):
    """Module 0's links all lose 2 ms in every 100. The record waits for module 1."""
    (noise := tmp_path / "noise.bin").write_bytes(random.Random(1).randbytes(MIB))
    keys = tomllib.loads(configured().pluck("init", "--waveform", noise, "-").stdout)["simulation"]
    settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
    settings |= {"cluster.storage_quota_bytes": 32 * MIB, "detector.link_wait_s": 60}
    faults = [{"kind": "drop", "link": link, "length_s": 0.002, "every_s": 0.1} for link in range(8)]
    faults += [{"kind": "stall", "link": 15, "start_s": 0.1, "length_s": 3600}]
    cluster = running(
        restart=True, detector=DETECTOR, readouts=1, storage=2, settings=settings, faults=faults
    )
    if excludes:
        cluster.pluck("exclude", "--link", 0)
    end = now() + SECOND
    client = cluster.client([window("k", end - 1000 * MS, end, modules="all", send=0)], timeout=60)
    client.wait_for("accepted")
    sleep_until(end)
    eventually(lambda: stored_bytes(cluster.folder("storage-0")) > 5 * MIB, "module 0 to be stored")
    for _ in range(5):
        cluster.kill(cluster.leader())
        cluster.leader()
        time.sleep(1)  # For it to store what it wants to.
    cluster.pluck("exclude", "--link", 15)
    deadline = now() + cluster.allow(5) * SECOND
    while not client.heard("saved") and now() < deadline:
        time.sleep(0.1)
    assert client.heard("saved")

    (outcome,) = client.finish()
    missing = gaps(cluster.record(outcome))
    for link in range(1, 8):
        own = [gap for gap in missing if gap.link == link]
        assert 10 <= len(own) <= 11
        assert all(gap.reason == "link_gap" and gap.count <= 3 * 64 for gap in own)  # Whole frames.
    assert cluster.verifies(1)
