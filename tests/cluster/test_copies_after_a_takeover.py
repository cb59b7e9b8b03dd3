"""A new leader says `saved` only on copies that are there, also if an earlier leader had them stored."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.blobs import packs
from harness.client import decision
from harness.waiting import eventually, now
from test_copies_when_saved import LONG_BUFFER, assert_two_copies, lose


def holders_of_first_pack(cluster):
    stored = eventually(lambda: [p for p in packs(cluster, 1) if len(p.holders()) >= 2], "the pack")
    return sorted(stored[0].holders())


def commit_a_record_whose_copies_are_out_of_reach(cluster):
    """Returns its client, which has not heard `saved`, and the nodes with its pack, which are dead."""
    pids = {name: node["pid"] for name, node in cluster.nodes().items()}
    client = cluster.client([decision("k", now() + 2 * SECOND, send=0)], timeout=120)
    client.wait_for("accepted")
    # With no standby, the stall cannot end in a takeover.
    standbys = sorted(set(cluster.names("trigger")) - {cluster.leader()})
    start_standbys = cluster.kill(*standbys)
    thaw = cluster.fail("pause", "etcd-0", "etcd-1", pids=[pids["etcd-0"], pids["etcd-1"]])
    holders = holders_of_first_pack(cluster)
    time.sleep(1)  # Until the record is in a page.
    cluster.fail("kill", *holders, pids=[pids[name] for name in holders])
    thaw()
    eventually(lambda: cluster.pluck("list", "--run", 1, "--json", expect=None).stdout, "the commit")
    time.sleep(1.5)  # Until it is not in the last page.
    start_standbys()
    assert not client.heard("saved")
    return client, holders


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
