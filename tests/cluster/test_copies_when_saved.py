"""A trigger is `saved` on two copies that are there then, and not on copies that have gone meanwhile."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.blobs import packs
from harness.client import decision, window
from harness.copies import LONG_BUFFER, assert_two_copies, lose, save
from harness.waiting import eventually, now, sleep_until


def test_a_first_copy_that_goes_while_the_second_is_awaited_is_made_again(running):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1)
    save(cluster, "warm", 20)
    old = {pack.name for pack in packs(cluster, 1)}
    lost, *frozen = cluster.pids("storage-0", "storage-1", "storage-2")
    t = now() + 3 * SECOND
    client = cluster.client([decision(f"k{n}", t + n * 10 * MS, send=0) for n in range(40)])
    client.wait_for("accepted", 40)
    sleep_until(t - 30 * MS)
    thaw = cluster.fail("pause", "storage-1", "storage-2", pids=frozen)
    time.sleep(2)
    lose(cluster, "storage-0", pids=[lost])
    time.sleep(0.5)
    thaw()
    client.wait_for("saved", 40)
    assert {len(pack.holders()) for pack in packs(cluster, 1) if pack.name not in old} == {2}


@pytest.mark.parametrize("fault", ["one node dies", "one node freezes", "both disks are emptied"])
def test_a_new_trigger_shares_no_pack_whose_copies_may_be_gone(running, fault):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1, storage=4)
    t = now() - 50 * MS
    assert cluster.results(window("first", t, t + 10 * MS)) == ["saved"]
    holders = sorted(packs(cluster, 1)[0].holders())
    if fault == "one node dies":
        lose(cluster, holders[0])
    elif fault == "one node freezes":
        cluster.pause(holders[0])
        time.sleep(cluster.allow(2))
    else:
        lose(cluster, *holders)
        cluster.start(*holders)
        cluster.wait_until_healthy()
    assert cluster.results(window("second", t + MS, t + 6 * MS)) == ["saved"]
    assert_two_copies(cluster, "second")


def test_a_leader_that_was_held_up_says_saved_on_no_node_that_fell_silent_meanwhile(running):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1, storage=4)
    t = now() - 50 * MS
    assert cluster.results(window("first", t, t + 10 * MS)) == ["saved"]
    holder = min(packs(cluster, 1)[0].holders())
    frozen = cluster.pids(holder)
    thaw = cluster.pause(*cluster.names("trigger"))
    cluster.fail("pause", holder, pids=frozen)
    time.sleep(3)
    thaw()
    assert cluster.results(window("second", t + MS, t + 6 * MS)) == ["saved"]
    assert_two_copies(cluster, "second")


def test_a_pack_that_loses_a_copy_while_its_trigger_waits_is_fetched_again(running):
    cluster = running(detector=LONG_BUFFER, storage=4)
    thaw = cluster.pause("readout-1")
    client = cluster.client([decision("k", now() + 200 * MS, modules=[0, cluster.detector.modules - 1])])
    stored = eventually(lambda: [p for p in packs(cluster, 1) if len(p.holders()) >= 2], "the first pack")
    time.sleep(1.5)  # Until it has an interim record.
    lose(cluster, min(stored[0].holders()))
    thaw()
    (outcome,) = client.finish()
    assert cluster.record(outcome)["complete"]
    assert_two_copies(cluster, "k")


def kill_holders_before_the_commit(running, count):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1, storage=4)
    pids = {name: node["pid"] for name, node in cluster.nodes().items()}
    client = cluster.client([decision("k", now() + 2 * SECOND, send=0)], timeout=120)
    client.wait_for("accepted")
    thaw = cluster.fail("pause", "etcd-0", "etcd-1", pids=[pids["etcd-0"], pids["etcd-1"]])
    stored = eventually(lambda: [p for p in packs(cluster, 1) if len(p.holders()) >= 2], "the pack")
    time.sleep(1)  # Until the record is in a page.
    holders = sorted(stored[0].holders())[:count]
    cluster.fail("kill", *holders, pids=[pids[name] for name in holders])
    return cluster, client, holders, thaw


def test_a_pack_that_loses_a_copy_while_its_record_awaits_the_commit_gets_another_first(running):
    cluster, client, holders, thaw = kill_holders_before_the_commit(running, 1)
    cluster.wipe(*holders)
    thaw()
    client.wait_for("saved")
    assert_two_copies(cluster, "k")


def test_a_record_is_not_called_saved_however_long_both_its_copies_are_out_of_reach(running):
    cluster, client, holders, thaw = kill_holders_before_the_commit(running, 2)
    thaw()
    time.sleep(65)
    if not client.heard("saved"):  # A new leader would have fetched it again.
        cluster.start(holders[0])
        client.wait_for("saved")
    assert_two_copies(cluster, "k")


def test_a_pack_that_cannot_be_fetched_again_gets_another_copy_first(running):
    """Its link is excluded meanwhile, so a second fetch would lack it."""
    cluster = running(detector=LONG_BUFFER, storage=4)
    pids = {name: node["pid"] for name, node in cluster.nodes().items()}
    thaw = cluster.pause("readout-1")
    client = cluster.client([decision("k", now() + 200 * MS, modules=[0, cluster.detector.modules - 1])])
    stored = eventually(lambda: [p for p in packs(cluster, 1) if len(p.holders()) >= 2], "the first pack")
    cluster.pluck("exclude", "--link", 0)
    lose(cluster, holder := min(stored[0].holders()), pids=[pids[holder]])
    thaw()
    (outcome,) = client.finish()
    assert cluster.record(outcome)["complete"]
    assert_two_copies(cluster, "k")


def test_lost_packs_are_fetched_again_although_the_record_has_thousands_of_gaps(running):
    detector = Detector(modules=2, links_per_module=16, channels=1, sample_period_ns=20_000, buffer_s=20)
    faults = [{"kind": "drop", "link": link, "length_s": 0.002, "every_s": 0.005} for link in range(16)]
    cluster = running(detector=detector, faults=faults, storage=4)
    pids = {name: node["pid"] for name, node in cluster.nodes().items()}
    end = now() + 3 * SECOND
    client = cluster.client([window("k", end - 2500 * MS, end, modules="all", send=0)])
    client.wait_for("accepted")
    frozen = ["readout-1", "etcd-0", "etcd-1"]  # Without etcd no interim record ends the claims.
    thaw = cluster.fail("pause", *frozen, pids=[pids[name] for name in frozen])
    sleep_until(end + SECOND)
    holders = sorted(eventually(lambda: packs(cluster, 1), "a pack")[0].holders())
    lose(cluster, *holders, pids=[pids[name] for name in holders])
    cluster.start(*holders)
    time.sleep(1)
    thaw()
    (outcome,) = client.finish()
    missing = gaps(cluster.record(outcome))
    assert len(missing) > 4096 and {gap.reason for gap in missing} == {"link_gap"}
