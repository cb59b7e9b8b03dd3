"""A dump's writer goes round a storage node that is slow, as it does round one that is silent."""

import re
import signal
import time
from pathlib import Path

import pytest

from checker.detector import Detector
from harness import processes
from harness.dumps import dump
from harness.waiting import eventually, now

# 102 MB/s. At low rates the packs that the writer may have in hand cover a short dump.
DETECTOR = Detector(modules=8, channels=64, sample_period_ns=10_000, buffer_s=8)


def throttle(pid, bytes_per_s, until):
    def written():
        return int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])

    began, before = time.monotonic(), written()
    while now() < until:
        is_ahead = written() - before >= bytes_per_s * (time.monotonic() - began)
        processes.send([pid], signal.SIGSTOP if is_ahead else signal.SIGCONT)
        time.sleep(0.002)
    processes.send([pid], signal.SIGCONT)


@pytest.mark.heavy
def test_a_dump_is_complete_although_its_first_node_turns_slow(running):
    cluster = running(detector=DETECTOR, readouts=1, builders=1, settings={"detector.hold_s": 1})
    time.sleep(1.5)  # For the rings to have the window's beginning.
    (pid,) = cluster.pids("storage-0")
    line = dump("supernova", 20)
    client = cluster.client([line])
    eventually(lambda: client.heard("accepted", "refused"), "an answer")
    if client.heard("refused"):
        pytest.skip("this machine's disk is too slow or too small for the dump")
    throttle(pid, 20e6, line["t"] + line["after"])
    (outcome,) = client.finish()
    assert outcome.last["complete"]
