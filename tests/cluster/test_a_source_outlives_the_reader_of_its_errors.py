"""What the ring library says on standard error must not end the source that it runs in."""

import subprocess
import time

import pytest

from checker.detector import MS, SECOND
from harness.client import window
from harness.cluster import BINARY
from harness.waiting import eventually, now, sleep_until


@pytest.mark.parametrize("logger_exits", [False, True])
def test_a_source_outlives_the_reader_of_its_errors(running, cleanup, logger_exits):
    cluster = running(readouts=1, settings={"links.source": "external"})
    command = [BINARY.with_name("ring_writer"), cluster.config, "0"]
    source = cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
    cleanup.callback(source.kill)
    eventually(lambda: "readout-0" not in cluster.status()["not_ready"], "samples to flow")
    if logger_exits:
        source.stderr.close()
    client, begin = cluster.client(), now() + 5 * SECOND
    client.feed(window("announced", begin, begin + 50 * MS, send=now()))
    client.wait_for("accepted")

    start_again = cluster.kill("readout-0")
    time.sleep(3)  # The library speaks after 2 s. This is well within half the buffer.
    start_again()
    sleep_until(begin)

    record = cluster.record(*client.finish())
    assert (source.poll(), record["complete"]) == (None, True)
