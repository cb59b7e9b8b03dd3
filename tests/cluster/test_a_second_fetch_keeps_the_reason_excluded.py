"""An accepted trigger's samples on a readout node that runs throughout are never `overwritten`."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import window
from harness.waiting import now, sleep_until

DETECTOR = Detector(modules=2, links_per_module=1, buffer_s=6)


@pytest.mark.parametrize("restarts", [False, True])
def test_beside_a_frozen_readout_node_and_a_restart_of_storage(running, restarts):
    """Link 0 is on readout-0. It is excluded while the trigger gets an interim record."""
    cluster = running(detector=DETECTOR, storage=2, settings={"detector.hold_s": 10})
    time.sleep(4)
    cluster.pluck("exclude", "--link", 0)
    pids = cluster.pids("readout-1")
    t = now()
    client = cluster.client([window("k", t - 3500 * MS, t + SECOND, modules="all", send=0)])
    client.wait_for("accepted")
    thaw = cluster.fail("pause", "readout-1", pids=pids)
    sleep_until(t + 2500 * MS)
    cluster.pluck("include", "--link", 0)
    if restarts:
        cluster.kill("storage-0")()
    sleep_until(t + 5 * SECOND)
    thaw()
    record = cluster.record(*client.finish())
    assert {gap.reason for gap in gaps(record)} <= {"excluded"}
