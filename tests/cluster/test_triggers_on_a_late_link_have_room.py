"""Accepted triggers have room on the disks, also if they wait for a link that lags."""

import time

from checker.detector import MS, SECOND, Detector
from harness.client import decision
from harness.waiting import now

LAG = {"kind": "clock_jump", "link": 0, "length_s": 1000, "offset_s": -8}


def count_unsaved(running, faults):
    """Of 1,200 tiny triggers, which are sent on time and fill the disks."""
    settings = {"cluster.storage_quota_bytes": 3_000_000}
    detector = Detector(channels=1, links_per_module=1)
    cluster = running(detector=detector, storage=2, settings=settings, faults=faults)
    time.sleep(4)
    start = now() + SECOND
    lines = [decision(f"k{t}", t, send=t + MS) for t in range(start, start + 6 * SECOND, 5 * MS)]
    client = cluster.client(lines, timeout=20)
    client.finish()
    assert client.heard("accepted") and client.heard("refused")
    return len(client.heard("accepted")) - len(client.heard("saved"))


def test_triggers_on_a_timely_link_have_room(running):
    assert count_unsaved(running, []) == 0


def test_triggers_on_a_late_link_have_room(running):
    assert count_unsaved(running, [LAG]) == 0
