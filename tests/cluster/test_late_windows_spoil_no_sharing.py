"""Overlapping windows are stored once, also beside late ones that begin before the ring does."""

import time

from checker.detector import MS, Detector
from harness.client import window
from harness.waiting import now

DETECTOR = Detector(modules=2, links_per_module=4, channels=1, sample_period_ns=20_000, buffer_s=4)
BYTES_PER_SECOND = 400_000  # Of one module.


def seconds_fetched(running, late_ms):
    """For 2 s, fresh windows of 1 s take turns with late ones of 1.8 s. They cover under 7 s in all."""
    cluster = running(detector=DETECTOR, settings={"detector.hold_s": 4})
    time.sleep(6)
    start, lines = now() + 300 * MS, []
    for n in range(100):
        end = start + n * 20 * MS
        late_end = end - late_ms * MS
        lines.append(window(f"fresh{n}", end - 1000 * MS, end, send=end))
        lines.append(window(f"late{n}", late_end - 1800 * MS, late_end, send=end + 10 * MS))
    assert cluster.results(*lines).count("saved") >= 150
    cluster.stop_run()
    return cluster.status()["bytes_fetched"] / BYTES_PER_SECOND


def test_windows_are_shared_beside_late_ones_within_the_ring(running):
    assert seconds_fetched(running, late_ms=1000) < 10


def test_windows_are_shared_beside_late_ones_that_begin_before_the_ring(running):
    fetched = seconds_fetched(running, late_ms=3500)
    assert fetched < 10
