"""Overlapping windows are stored once for each run, as admission has counted them, whatever else goes on."""

import random
import time

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import window
from harness.waiting import eventually, now, sleep_until

DETECTOR = Detector(modules=2, links_per_module=4, channels=1, sample_period_ns=20_000, buffer_s=6)


def bytes_of(length):
    """Of one module."""
    return length // DETECTOR.sample_period_ns * DETECTOR.links_per_module * 2


def send_ahead(cluster, name, ends, length):
    client = cluster.client()
    client.feed(*(window(f"{name}{end}", end - length, end, send=0) for end in ends))
    client.wait_for("accepted", len(ends))
    return client


def test_two_runs_whose_triggers_ripen_in_turn_each_share_and_batch(running):
    cluster = running(detector=DETECTOR)
    begin = now() + 4 * SECOND
    ends = [begin + n * MS // 4 for n in range(4000)]
    first = send_ahead(cluster, "a", ends[0::2], 10 * MS)
    cluster.runs.append(int(cluster.pluck("run", "roll").stdout))
    second = send_ahead(cluster, "b", ends[1::2], 10 * MS)
    assert {outcome.result for outcome in first.finish() + second.finish()} == {"saved"}
    cluster.stop_run()
    assert cluster.status()["bytes_fetched"] <= 3 * bytes_of(SECOND)
    assert cluster.verifies(1) and cluster.verifies(2)


def test_changes_of_exclusions_do_not_have_accepted_windows_stored_again(running):
    cluster = running(detector=DETECTOR)
    begin = now() + 2 * SECOND
    client = send_ahead(cluster, "k", [begin + n * 20 * MS for n in range(100)], 2 * SECOND)
    sleep_until(begin)
    for command in ("exclude", "include") * 5:
        cluster.pluck(command, "--module", 1)
        time.sleep(0.1)
    assert {outcome.result for outcome in client.finish()} == {"saved"}
    cluster.stop_run()
    assert cluster.status()["bytes_fetched"] <= 1.5 * bytes_of(4 * SECOND)


def test_a_stalled_link_does_not_have_its_neighbours_stored_again(running):
    stall = {"kind": "stall", "link": 1, "start_s": 0.1, "length_s": 3600}
    cluster = running(detector=DETECTOR, faults=[stall])
    eventually(lambda: "readout_trouble" in cluster.status()["alarm_kinds"], "the link to count as stalled")
    begin = now() + 1500 * MS
    client = send_ahead(cluster, "k", [begin + n * 20 * MS for n in range(100)], SECOND)
    outcomes = client.finish()
    cluster.stop_run()
    assert cluster.status()["bytes_fetched"] <= bytes_of(3 * SECOND)
    for outcome in random.Random(1).sample(outcomes, 5):
        assert {(gap.link, gap.reason) for gap in gaps(cluster.record(outcome))} == {(1, "not_arrived")}
    assert cluster.verifies(1)
