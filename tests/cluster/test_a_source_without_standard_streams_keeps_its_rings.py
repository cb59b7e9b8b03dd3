"""A source that was started with its standard streams closed must not get its notices into the rings."""

import subprocess
import time

import pytest

from checker.detector import MS
from harness.client import window
from harness.cluster import BINARY
from harness.waiting import eventually, now


@pytest.mark.parametrize(
    "streams",
    [
        pytest.param("</dev/null >/dev/null 2>&1", id="null"),
        pytest.param("<&- >&- 2>&-", id="closed"),
    ],
)
def test_a_source_without_standard_streams_keeps_its_rings(running, cleanup, streams):
    cluster = running(readouts=1, settings={"links.source": "external"})
    command = ["sh", "-c", f'exec "$@" {streams}', "sh", BINARY.with_name("ring_writer"), cluster.config, "0"]
    cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
    eventually(lambda: "readout-0" not in cluster.status()["not_ready"], "samples to flow")
    time.sleep(0.5)
    resume_builders, client = cluster.pause(*cluster.names("builder")), cluster.client()
    client.feed(window("unsaved", now() - 100 * MS, now() - 50 * MS))
    client.wait_for("accepted")

    start_again = cluster.kill("readout-0")
    time.sleep(3)  # The library speaks after 2 s. This is well within half the buffer.
    start_again()
    resume_builders()

    record = cluster.record(*client.finish())
    assert record["complete"], (cluster.root / "readout-0.by-hand.log").read_text()
