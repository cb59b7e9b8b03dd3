"""A readout process that was out while the builders were stalled has a whole buffer to follow them."""

import time

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.waiting import eventually, now

BUFFER_S = 8


def losses_if_the_readout_follows_the_builders(running, after_s):
    cluster = running(detector=Detector(buffer_s=BUFFER_S))
    builder_pids, readout_pids = cluster.pids(*cluster.names("builder")), cluster.pids("readout-0")
    client = cluster.client()
    resume_builders = cluster.fail("pause", "builders", pids=builder_pids)
    client.feed(*(decision(f"k{n}", now() - n * 10 * MS) for n in range(5)))
    client.wait_for("accepted", 5)

    resume_readout = cluster.fail("pause", "readout-0", pids=readout_pids)
    time.sleep(BUFFER_S + 1)
    resume_builders()
    time.sleep(after_s)
    resume_readout()

    records = [cluster.record(outcome) for outcome in client.finish()]
    return {gap["reason"] for r in records for f in r["fragments"] for gap in f["missing"]}


def test_a_readout_process_that_follows_the_builders_at_once_loses_nothing(running):
    assert losses_if_the_readout_follows_the_builders(running, 1) == set()


def test_a_readout_process_that_follows_the_builders_within_the_buffer_loses_nothing(running):
    losses = losses_if_the_readout_follows_the_builders(running, BUFFER_S - 2)
    assert losses == set()


def test_stalls_that_keep_coming_do_not_keep_triggers_waiting_for_a_dead_node(running):
    cluster = running(detector=Detector(buffer_s=7))
    builder_pids = cluster.pids(*cluster.names("builder"))
    client, begin = cluster.client(), now() + 2 * SECOND
    client.feed(window("announced", begin, begin + 10 * MS, send=now()))
    client.wait_for("accepted")
    cluster.kill("readout-0")
    client.feed(window("not announced", begin, begin + 10 * MS, send=now()))
    eventually(lambda: cluster.status()["accepted"] == 2, "the log to have it")
    for _ in range(5):
        resume_builders = cluster.fail("pause", "builders", pids=builder_pids)
        time.sleep(2)
        resume_builders()
        time.sleep(5)
    complete = {record["key"]: record["complete"] for record in cluster.objects("list", "--run", 1)}
    assert complete == {"not announced": False}
