"""An outside source that was built with another layout of the hold areas must not write into them."""

import base64
import os
import struct
import subprocess
import time

import pytest

from checker.detector import MS, Detector
from harness.client import window
from harness.cluster import BINARY
from harness.waiting import now
from test_link_faults import EXTERNAL, wait_for_samples

EARLIER = os.environ.get("PLUCK_EARLIER_RING_WRITER")
NEEDS_IT = pytest.mark.skipif(not EARLIER, reason="set PLUCK_EARLIER_RING_WRITER to a build of 4f80566")


@pytest.mark.parametrize(
    "program",
    [pytest.param(EARLIER, marks=NEEDS_IT), BINARY.with_name("ring_writer")],
    ids=["earlier", "same"],
)
def test_held_samples_are_the_links_own(running, cleanup, program):
    cluster = running(readouts=1, detector=Detector(buffer_s=3), settings=EXTERNAL)
    cleanup.callback(cleanup.enter_context(subprocess.Popen([program, cluster.config, "0"])).kill)
    wait_for_samples(cluster)
    time.sleep(1)
    readout = cluster.pids("readout-0")
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now() + 500 * MS
    times = {"first": (begin, begin + 100 * MS), "second": (begin + 100 * MS, begin + 150 * MS)}
    client = cluster.client([window(key, *span, send=0) for key, span in times.items()])
    client.wait_for("accepted", 2)
    resume = cluster.fail("pause", "readout-0", pids=readout)
    time.sleep(5)
    resume()
    time.sleep(1)
    end_stall()
    wrong = []
    for record in map(cluster.record, client.finish()):
        for span in (span for fragment in record["fragments"] for span in fragment["spans"]):
            if struct.unpack_from("<H", base64.b64decode(span["samples"]))[0] != span["first"] % 4096:
                wrong.append((record["key"], record["complete"]))
    assert not wrong
