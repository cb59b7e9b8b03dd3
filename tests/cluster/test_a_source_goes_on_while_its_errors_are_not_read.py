"""What the ring library says on standard error must not keep a source from following the rings."""

import fcntl
import os
import select
import subprocess
import time

import pytest

from checker.records import gaps
from harness.client import decision
from harness.cluster import BINARY
from test_link_faults import EXTERNAL, wait_for_samples


def empty_pipe():
    return os.pipe()


def full_pipe():
    unread, errors = os.pipe()
    os.write(errors, bytes(fcntl.fcntl(errors, fcntl.F_GETPIPE_SZ)))
    return unread, errors


def nearly_full_terminal():
    """It says that it has room, but not for a line."""

    def fill(terminal, most):
        os.set_blocking(terminal, False)
        count = 0
        while count < most and select.select([], [terminal], [], 0.2)[1]:
            count += os.write(terminal, b"x")
        os.set_blocking(terminal, True)
        return count

    trial = os.openpty()
    room = fill(trial[1], 10**6)
    for end in trial:
        os.close(end)
    unread, errors = os.openpty()
    fill(errors, room - 1)
    return unread, errors


@pytest.mark.parametrize("make_stream", [empty_pipe, full_pipe, nearly_full_terminal])
def test_a_source_goes_on_across_down_and_up(running, cleanup, make_stream):
    cluster = running(readouts=1, settings=EXTERNAL)
    unread, errors = make_stream()
    cleanup.callback(os.close, unread)
    cleanup.callback(os.close, errors)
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
