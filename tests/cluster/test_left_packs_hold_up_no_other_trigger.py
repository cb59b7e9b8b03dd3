"""A new leader that names many of an earlier one's packs goes on saving other triggers."""

import random

import pytest

from checker.detector import MS, SECOND, US, Detector
from harness.blobs import stored_blobs
from harness.client import window
from harness.waiting import now, sleep_until

MIB = 1 << 20
# Eight seconds of all modules have 160 MB.
DETECTOR = Detector(modules=4000, links_per_module=1, channels=1, sample_period_ns=400_000)


@pytest.mark.heavy
def test_if_room_is_short(running):
    """Small triggers have left packs inside a long window."""
    settings = {"cluster.storage_quota_bytes": 560 * MIB, "detector.hold_s": 20}
    cluster = running(restart=True, detector=DETECTOR, readouts=1, storage=2, settings=settings)
    leader, rng, begin = cluster.pids(cluster.leader()), random.Random(1), now() + SECOND

    def small(offset):
        t = begin + offset
        return window(f"k{offset}", t, t + 400 * US, modules=rng.sample(range(DETECTOR.modules), 3), send=t)

    long = cluster.client([window("long", begin, begin + 8 * SECOND, modules="all", send=0)])
    long.wait_for("accepted")
    later = cluster.client([small(n * 100 * MS) for n in range(65, 110)])
    cluster.submit(*(small(n * 1500 * US) for n in range(4000)))
    sleep_until(begin + 7 * SECOND)
    cluster.fail("kill", pids=leader)
    waits = [outcome.wait / SECOND for outcome in later.finish()]
    (outcome,) = long.finish()
    # The log shows the work: lists of all left packs for every module are ten times as long.
    assert max(len(blob.data) for blob in stored_blobs(cluster) if blob.page) < MIB / 2
    assert max(waits) <= cluster.allow(2)
    assert cluster.record(outcome)["complete"]
    assert cluster.verifies(1)
