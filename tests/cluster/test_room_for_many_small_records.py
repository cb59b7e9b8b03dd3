"""Accepted triggers have room on the disks, also if their records are mostly padding and log."""

from checker.detector import MS, SECOND, US, Detector
from harness.client import decision
from harness.waiting import now


def count_unsaved(running, spacing):
    """Of 1,700 triggers with 85 kB of samples in all, which are sent ahead of their windows."""
    detector = Detector(channels=1, links_per_module=1)
    cluster = running(detector=detector, storage=2, settings={"cluster.storage_quota_bytes": 3_000_000})
    start = now() + 1500 * MS
    lines = [decision(f"k{n}", start + n * spacing, send=0) for n in range(1700)]
    client = cluster.client(lines, timeout=(start + 1700 * spacing - now()) / SECOND + 6)
    client.finish()
    assert client.heard("accepted")
    return len(client.heard("accepted")) - len(client.heard("saved"))


def test_small_triggers_that_ripen_together_have_room(running):
    assert count_unsaved(running, spacing=100 * US) == 0


def test_small_triggers_that_ripen_one_by_one_have_room(running):
    unsaved = count_unsaved(running, spacing=5 * MS)
    assert unsaved == 0
