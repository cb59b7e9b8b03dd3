"""Nodes die and freeze under load."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import decision, window
from harness.waiting import eventually, now


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("victim", ["leader", "standby", "builder-0", "storage-0", "monitor-0"])
def test_one_node_fails_and_nobody_waits_long(cluster, victim, fault):
    name = cluster.resolve(victim)
    with cluster.load() as load:
        recover = cluster.fail(fault, name)
        load.run_for(3)
        assert name != cluster.leader()
        recover()
        load.run_for(2)
    cluster.check()
    load.assert_longest_wait()
    assert not cluster.failed_reads


@pytest.mark.smoke
def test_the_leader_a_builder_and_a_storage_node_die_together(running):
    cluster = running(restart=True)
    with cluster.load(rate_hz=100) as load:
        cluster.kill(cluster.leader(), "builder-0", "storage-0")
        load.run_for(2)
    cluster.check(refusals=["busy"])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_one_leader_after_another(cluster, fault):
    with cluster.load() as load:
        for _ in range(5):
            recover = cluster.fail(fault, cluster.leader())
            load.flows()
            recover()
            load.run_for(0.5)
    cluster.check()
    load.assert_longest_wait()


def test_a_deposed_leader_does_not_refuse_what_its_successor_accepted(cluster):
    """The old leader wakes up believing that the run is paused, with a decision waiting in its socket."""
    cluster.pluck("run", "pause")
    client = cluster.client()
    client.feed(decision("opens the session"))
    client.wait_for("refused")
    wake_client = client.pause()
    wake_leader = cluster.pause(cluster.leader())
    cluster.pluck("run", "resume")
    line = decision("contested")
    assert cluster.results(line) == ["saved"]
    client.feed(line)
    wake_client()
    wake_leader()
    assert [outcome.result for outcome in client.finish()] == ["paused", "saved"]
    cluster.check(refusals=["paused"])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_each_etcd_member_in_turn_fails_and_nobody_waits_long(cluster, fault):
    """One of them is etcd's own leader when its turn comes."""
    with cluster.load() as load:
        for name in cluster.names("etcd"):
            recover = cluster.fail(fault, name)
            load.run_for(1)
            recover()
            cluster.wait_until_healthy()
    cluster.check()
    load.assert_longest_wait()


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("role", ["etcd", "storage", "trigger"])
def test_two_of_three_fail_and_come_back(cluster, role, fault):
    with cluster.load() as load:
        recover = cluster.fail(fault, f"{role}-0", f"{role}-1")
        time.sleep(3)
        recover()
        load.run_for(1)
    cluster.check(refusals=["busy", "too_late"])


def test_nothing_is_saved_on_one_storage_node(cluster):
    resume = cluster.pause("storage-0", "storage-1")
    client = cluster.client([decision("k")])
    time.sleep(4)
    assert client.heard("saved") == []
    resume()
    cluster.check(refusals=["busy"])


def test_commands_wait_through_a_takeover(cluster):
    cluster.submit(*(decision(f"k{n}") for n in range(20)))
    for command in (["list"], ["get", "1-20"], ["replay"]):
        recover = cluster.kill(cluster.leader())
        assert len(cluster.objects(*command, "--run", 1)) == 20
        recover()
    cluster.pluck("run", "pause")
    recover = cluster.pause(cluster.leader())
    assert cluster.results(decision("still paused")) == ["paused"]
    recover()
    cluster.kill(cluster.leader())
    cluster.check(refusals=["paused"])


def test_status_and_nodes_succeed_on_a_degraded_cluster(cluster):
    cluster.submit(decision("k"))
    for role in ("builder", "readout", "storage", "etcd", "trigger", "link"):
        cluster.kill(*cluster.names(role))
        if role in ("builder", "readout", "storage", "etcd"):
            status = cluster.status()
            assert (status["accepted"], status["saved"], status["refused"]) == (1, 1, 0), role
        assert {
            "accepted",
            "saved",
            "refused",
            "bytes_fetched",
            "single_copy_blobs",
        } <= cluster.status().keys()
    assert cluster.status()["single_copy_blobs"] is None
    assert not any(node["leader"] for node in cluster.nodes().values())


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_readout_process_that_comes_back_loses_nothing(cluster, fault):
    with cluster.load() as load:
        recover = cluster.fail(fault, "readout-1")
        time.sleep(4)
        if fault == "kill":
            cluster.wipe("readout-1")
        recover()
        load.run_for(1)
    records = cluster.check(refusals=["busy"]).records()
    load.assert_longest_wait(lambda outcome: outcome.trigger and max(records[outcome.trigger]["modules"]) < 4)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_link_process_that_comes_back_leaves_a_listed_gap(cluster, fault):
    with cluster.load() as load:
        began = now()
        recover = cluster.fail(fault, "link-1")
        time.sleep(3)
        recover()
        load.run_for(1)
        cluster.wait_until_healthy()
        ended = now()
        load.run_for(1)

    def while_it_was_down(record, gap):
        during = began - SECOND <= record["end"] and record["begin"] <= ended
        return (
            during
            and gap.link in cluster.layout.links_of_readout(1)
            and gap.reason in ("link_gap", "not_arrived")
        )

    cluster.check(refusals=["busy"], may_miss=while_it_was_down)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_dead_readout_machine_delays_only_the_triggers_that_touch_it(running, fault):
    cluster = running(detector=Detector(buffer_s=4))
    its_links = cluster.layout.links_of_readout(1)
    with cluster.load() as load:
        recover = cluster.fail(fault, "link-1", "readout-1")
        (first,) = cluster.submit(decision("waits for the buffer's length", now() + 50 * MS, modules="all"))
        (second,) = cluster.submit(decision("is not kept waiting", modules="all"))
        recover()
        cluster.wait_until_healthy()
        load.run_for(1)
    for outcome in (first, second):
        lost = gaps(cluster.record(outcome))
        assert [(gap.link, gap.reason) for gap in lost] == [
            (link, "readout_unreachable") for link in its_links
        ]
    assert second.wait <= cluster.allow(2) * SECOND
    assert cluster.submit(decision("back", modules="all"))[0].last["complete"]
    records = cluster.check(refusals=["busy"], may_miss=lambda record, gap: gap.link in its_links).records()
    assert all(max(r["modules"]) >= 4 for r in records.values() if not r["complete"])
    load.assert_longest_wait(lambda outcome: outcome.trigger and max(records[outcome.trigger]["modules"]) < 4)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("role", ["builder", "storage", "trigger"])
def test_accepted_triggers_outlast_a_stall_longer_than_the_buffer(cluster, role, fault):
    """Half way through, the readout processes are restarted too: claims outlive them."""
    names, readouts = cluster.names(role), cluster.names("readout")
    with cluster.load() as load:
        start = now() + 2 * SECOND
        ahead = [
            window(f"k{n}", start + n * 20 * MS, start + (n * 20 + 5) * MS, send=0, modules="all")
            for n in range(40)
        ]
        cluster.client(ahead).wait_for("accepted", len(ahead))
        recover = cluster.fail(fault, *names)
        stalled = now()
        time.sleep(5)
        cluster.kill(*readouts)()
        time.sleep(10)
        recover()
        load.run_for(1)
    heard = {
        e["trigger"] for client in cluster.clients for e in client.heard("accepted") if e["at"] < stalled
    }
    cluster.check(
        refusals=["busy", "too_late"],
        may_miss=lambda record, gap: role != "builder"
        and record["trigger"] not in heard
        and gap.reason == "overwritten",
    )


@pytest.mark.parametrize("memory", ["kept", "lost"])
def test_everything_is_killed_at_once(cluster, memory):
    """With its shared memory lost too, this is a power cut, short of dropping unsynced writes."""
    with cluster.load() as load:
        load.run_for(1)
        killed = now()
        cluster.kill_everything()
        if memory == "lost":
            cluster.lose_memory()
        cluster.up()
        restarted = now()
        load.run_for(1)

    def in_the_outage(record, gap):
        return record["begin"] < restarted and (memory == "lost" or record["end"] > killed - SECOND)

    history = cluster.check(
        refusals=["busy", "too_late"], may_miss=in_the_outage, loses_rings=memory == "lost"
    )
    assert list(history.runs) == [1]


@pytest.mark.parametrize("victim", ["leader", "etcd-1", "builder-1", "storage-1", "readout-1", "link-1"])
def test_status_shows_a_frozen_node_within_seconds(cluster, victim):
    name = cluster.resolve(victim)
    witness = name.replace("link", "readout")

    def shown():
        return witness in cluster.status()["not_answering"] or cluster.alarms_of(witness)

    assert not shown()
    resume = cluster.pause(name)
    eventually(shown, f"status to show {name}", cluster.allow(5))
    resume()
    eventually(lambda: not shown(), f"status to clear {name}")
