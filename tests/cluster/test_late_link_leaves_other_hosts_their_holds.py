"""Triggers that wait for one host's link do not make a healthy host's modules busy."""

import time

from checker.detector import MS
from harness.client import window
from harness.waiting import now, sleep_until


def result_on_the_healthy_module(running, fault, link_wait_s):
    """Link 0 is on readout-0, and module 7 on readout-1. Either fault makes triggers wait for 10 s."""
    fault = {"link": 0, "start_s": 0, "length_s": 3600, **fault}
    cluster = running(faults=[fault], settings={"detector.hold_s": 5, "detector.link_wait_s": link_wait_s})
    time.sleep(2.5)
    start, client = now(), cluster.client()
    ends = [start - n * 500 * MS for n in range(9)]
    client.feed(*(window(f"both{end}", end - 500 * MS, end, modules=[0, 7]) for end in ends))
    client.wait_for("accepted", 9)
    sleep_until(start + 4000 * MS)  # More than the 3 s after which they get interim records.
    assert not client.heard("saved")
    (result,) = cluster.results(window("healthy", now() - 1000 * MS, now(), modules=[7]))
    assert {outcome.result for outcome in client.finish()} == {"saved"}
    return result


def test_a_stalled_link_leaves_other_hosts_their_holds(running):
    assert result_on_the_healthy_module(running, {"kind": "stall"}, link_wait_s=10) == "saved"


def test_a_late_link_leaves_other_hosts_their_holds(running):
    result = result_on_the_healthy_module(running, {"kind": "clock_jump", "offset_s": -10}, link_wait_s=2)
    assert result == "saved"
