"""A stall of under `link_wait_s` is dead time, also if the leader dies just after it has ended."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.client import window
from harness.waiting import now, sleep_until

STALL, PERIOD = 1500 * MS, 6 * SECOND
FAULT = {"kind": "stall", "link": 0, "start_s": 4, "length_s": STALL / SECOND, "every_s": PERIOD / SECOND}


def next_stalls_end(cluster):
    until = now() + PERIOD + 500 * MS
    record = cluster.record(*cluster.submit(window("probe", now(), until)))
    gaps = record["fragments"][0]["missing"]
    ends = [(gap["first"] + gap["count"]) * cluster.detector.sample_period_ns for gap in gaps]
    end = max(end for end in ends if end < until - 100 * MS)
    while end - STALL < now() + SECOND:
        end += PERIOD
    return end


@pytest.mark.parametrize("leader_dies", [False, True])
def test_livetime_counts_a_stall_that_ends_as_the_leader_dies(running, leader_dies):
    cluster = running(faults=[FAULT], settings={"detector.hold_s": 8})
    end = next_stalls_end(cluster)
    leader, storage = cluster.leader(), cluster.names("storage")
    leader_pids, storage_pids = cluster.pids(leader), cluster.pids(*storage)
    sleep_until(end - STALL - 500 * MS)
    cluster.pluck("run", "roll")

    # This only widens the moment between the report and its commit, which is otherwise about 0.1 s.
    sleep_until(end - 100 * MS)
    resume = cluster.fail("pause", *storage, pids=storage_pids)
    sleep_until(end + 400 * MS)
    if leader_dies:
        cluster.fail("kill", leader, pids=leader_pids)
    resume()
    time.sleep(2)
    cluster.stop_run()

    (livetime,) = cluster.objects("livetime", "--run", 2)
    stalled, healthy = livetime["types"][0]["modules"][:2]
    assert healthy["live"] - stalled["live"] > STALL - 500 * MS
