"""A new leader says `saved` only on copies that are there, also if an earlier leader had them stored."""

import time

import pytest

from checker.detector import MS
from harness.client import decision
from harness.copies import (
    LONG_BUFFER,
    assert_two_copies,
    commit_a_record_whose_copies_are_out_of_reach,
    holders_of_first_pack,
    lose,
)
from harness.waiting import now


@pytest.mark.parametrize("copies", ["one comes back", "both are lost"])
def test_a_record_that_one_leader_withheld_is_withheld_by_the_next_ones(running, copies):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1, storage=5)
    client, holders = commit_a_record_whose_copies_are_out_of_reach(cluster)
    for _ in range(2):
        cluster.kill(cluster.leader())
        cluster.leader()
    stop = cluster.spawn("run", "stop")
    time.sleep(2)
    assert not client.heard("saved")
    assert stop.poll() is None
    if copies == "both are lost":
        cluster.wipe(*holders)
        cluster.start(*holders)
    else:
        cluster.start(holders[0])
    client.wait_for("saved")
    assert client.heard("saved")[0]["complete"] == (copies == "one comes back")
    assert stop.wait(30) == 0
    if copies == "one comes back":
        assert_two_copies(cluster, "k")


def test_an_interim_record_is_not_trusted_by_a_node_that_started_after_its_packs_were_lost(running):
    cluster = running(detector=LONG_BUFFER, storage=5)
    thaw = cluster.pause("readout-1")
    client = cluster.client([decision("k", now() + 200 * MS, modules=[0, cluster.detector.modules - 1])])
    holders = holders_of_first_pack(cluster)
    time.sleep(2)  # Until it has an interim record.
    pids = cluster.pids(*holders)
    start_triggers = cluster.kill(*cluster.names("trigger"))
    lose(cluster, *holders, pids=pids)
    cluster.start(*holders)
    time.sleep(1)  # So that they answer the trigger nodes from the start.
    start_triggers()
    thaw()
    client.wait_for("saved")
    assert client.heard("saved")[0]["complete"]
    assert_two_copies(cluster, "k")
