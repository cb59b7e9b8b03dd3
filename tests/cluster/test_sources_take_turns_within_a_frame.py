"""Outside sources that are killed and follow one another within a frame leave no wrong sample."""

import base64
import itertools
import os
import struct
import subprocess
import time
from pathlib import Path

import pytest

from checker.detector import MS, Detector
from harness.client import window
from harness.cluster import BINARY
from harness.waiting import now
from test_link_faults import EXTERNAL, wait_for_samples

SAME = BINARY.with_name("ring_writer")
EARLIER = Path(os.environ.get("PLUCK_EARLIER_BINARY", "/missing/pluck")).with_name("ring_writer")
NEEDS_IT = pytest.mark.skipif(not EARLIER.exists(), reason="no ring_writer beside PLUCK_EARLIER_BINARY")


@pytest.mark.parametrize("other", [pytest.param(EARLIER, marks=NEEDS_IT), SAME], ids=["earlier", "same"])
def test_each_sample_is_the_sources_own(running, other):
    detector = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=10 * MS, buffer_s=3)
    cluster = running(detector=detector, readouts=1, settings=EXTERNAL)

    def with_source(program, work):
        with subprocess.Popen([program, cluster.config, "0"]) as source:
            try:
                work()
                assert source.poll() is None
            finally:
                source.kill()

    with_source(other, lambda: wait_for_samples(cluster))
    with_source(other, lambda: time.sleep(0.2))
    begin = now() + 500 * MS
    spans = [(begin + i * 1000 * MS, begin + (i + 1) * 1000 * MS) for i in range(8)]
    client = cluster.client([window(f"{span[0]}", *span, send=0) for span in spans])
    programs = itertools.cycle([SAME, SAME, other])
    for turn in itertools.takewhile(lambda _: now() < spans[-2][0], itertools.count()):
        with_source(next(programs), lambda: time.sleep(0.15))
        time.sleep(0.02)
        if turn == 12:
            restart = cluster.kill("readout-0")
            restart()

    events = []
    with_source(SAME, lambda: events.extend(client.finish()))

    checked = 0
    for record in map(cluster.record, events):
        for span in (span for fragment in record["fragments"] for span in fragment["spans"]):
            values = [value for (value,) in struct.iter_unpack("<H", base64.b64decode(span["samples"]))]
            assert values == [(span["first"] + i) % 4096 for i in range(len(values))]
            checked += len(values)
    assert checked > 0
