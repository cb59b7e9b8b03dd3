"""What the ring library says on standard error must not keep a source from following the rings."""

import fcntl
import os
import subprocess
import time

import pytest

from checker.records import gaps
from harness.client import decision
from harness.cluster import BINARY
from test_link_faults import EXTERNAL, wait_for_samples


@pytest.mark.parametrize("is_full", [True, False])
def test_a_source_goes_on_across_down_and_up(running, cleanup, is_full):
    cluster = running(readouts=1, settings=EXTERNAL)
    unread, errors = os.pipe()
    cleanup.callback(os.close, unread)
    cleanup.callback(os.close, errors)
    if is_full:
        os.write(errors, bytes(fcntl.fcntl(errors, fcntl.F_GETPIPE_SZ)))
    command = [BINARY.with_name("ring_writer"), cluster.config, "0"]
    source = cleanup.enter_context(subprocess.Popen(command, stderr=errors))
    cleanup.callback(source.kill)
    wait_for_samples(cluster)
    cluster.down()
    time.sleep(3)  # The library speaks after 2 s.
    cluster.up()
    cluster.start_run()
    time.sleep(cluster.allow(2))
    record = cluster.record(*cluster.submit(decision("after")))
    assert source.poll() is None
    assert gaps(record) == []
