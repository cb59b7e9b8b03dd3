"""Faults under load in the real layout: each data host has rings, a builder and a storage node."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import MS, SECOND, Detector
from harness import processes
from harness.client import decision
from harness.layout import striped_hosts
from harness.waiting import eventually, now

# The even modules have a link on each of the first three hosts, and the odd ones on the others.
DATA_HOSTS = 6
DETECTOR = Detector(modules=8, links_per_module=3, buffer_s=5)


@pytest.fixture
def striped(running):
    hosts = striped_hosts(DATA_HOSTS)
    return running(hosts=hosts, isolated=True, detector=DETECTOR, settings={"cluster.layout": "striped"})


def cut_off(cluster, host):
    cluster.network.split([host], cluster.network.others(host))


def lose_first_host(cluster):
    """Its processes, rings and disk go without a word. Returns the function that starts an empty one."""
    pids = cluster.pids("link-0", *cluster.layout.hosts["data0"])
    rings = processes.shared_memory_files(pids)
    assert rings
    cut_off(cluster, "data0")
    cluster.fail("kill", "data0", pids=pids)
    cluster.wipe("storage-0")
    processes.lose_files(rings)

    def replace():
        cluster.network.heal()
        cluster.start("link-0", *cluster.layout.hosts["data0"])
        cluster.wait_until_healthy()

    return replace


def roll(cluster):
    cluster.runs.append(int(cluster.pluck("run", "roll").stdout))


def kill_leader(cluster):
    restart = cluster.kill(cluster.leader())
    cluster.leader()
    restart()


@pytest.mark.parametrize(
    "meanwhile", [[], [kill_leader, roll], [roll, kill_leader]], ids=["alone", "takeover", "roll"]
)
def test_a_lost_host_costs_only_the_samples_of_its_own_links(striped, meanwhile):
    with striped.load() as load:
        load.run_for(1)
        saved = {(e["run"], e["trigger"]) for client in load.clients for e in client.heard("saved")}
        replace = lose_first_host(striped)
        for event in meanwhile:
            load.run_for(0.5)
            event(striped)
        load.run_for(DETECTOR.buffer_s + 2)
        replace()
        back = now()
        load.run_for(2)

    def was_on_the_host(record, gap):
        is_unsaved = (record["run"], record["trigger"]) not in saved
        return gap.link % DATA_HOSTS == 0 and is_unsaved and record["begin"] < back + SECOND

    records = striped.check(refusals=["too_late"], may_miss=was_on_the_host, loses_rings=True).records()
    assert any(not record["complete"] for record in records.values())


def test_a_host_that_is_cut_off_through_a_takeover_and_a_roll_loses_nothing(running):
    hosts, detector = striped_hosts(DATA_HOSTS), Detector(modules=8, links_per_module=3, buffer_s=20)
    cluster = running(hosts=hosts, isolated=True, detector=detector, settings={"cluster.layout": "striped"})
    with cluster.load() as load:
        leader = cluster.leader()
        pids = cluster.pids(leader)
        cut_off(cluster, "data0")
        load.run_for(0.5)
        cluster.fail("kill", leader, pids=pids)()
        load.run_for(0.5)
        rolling = cluster.spawn("run", "roll")
        load.run_for(2)
        cluster.network.heal()
        assert rolling.wait() == 0
        cluster.runs.append(2)
        load.run_for(2)
    cluster.check()


@pytest.mark.parametrize("takeover", [False, True])
def test_builders_that_freeze_with_parts_handed_out_cost_no_sample(striped, takeover):
    """With storage stopped no part can end. The builders wake with reports of work that was done again."""
    frozen, storage = ["builder-0", "builder-1", "builder-3"], striped.names("storage")
    frozen_pids, storage_pids = striped.pids(*frozen), striped.pids(*storage)
    with striped.load() as load:
        resume_storage = striped.fail("pause", *storage, pids=storage_pids)
        time.sleep(0.2)
        wake = striped.fail("pause", *frozen, pids=frozen_pids)
        resume_storage()
        if takeover:
            kill_leader(striped)
        load.run_for(DETECTOR.buffer_s + 1)
        wake()
        load.run_for(2)
    striped.check()


@pytest.mark.parametrize("is_incoming", [True, False], ids=["incoming", "outgoing"])
def test_a_host_with_a_wrong_mtu_is_named_and_works_with_small_packets_until_it_is_mended(
    striped, is_incoming
):
    alarm = "large packets are dropped between its host and"

    def saves_and_names_it():
        """Only some triggers send it a second copy. Either end's alarm may stand for the others."""
        (outcome,) = striped.submit(decision(f"k{now()}", now() + 500 * MS, 20 * MS, 0, modules=[0, 1]))
        assert striped.record(outcome)["complete"]
        return re.search(f"{alarm} data1|(readout|builder|storage)-1: {alarm}", str(striped.status()))

    ends = [striped.network.others("data1"), ["data1"]]
    striped.network.drop(*(ends if is_incoming else reversed(ends)), over_bytes=1200)
    eventually(saves_and_names_it, "the alarm")
    striped.network.heal()
    eventually(lambda: alarm not in str(striped.status()), "large packets")
    striped.check()


def test_a_host_that_drops_large_packets_is_named_and_given_up_until_it_is_mended(striped):
    def trigger_on(module):
        (outcome,) = striped.submit(decision(f"k{now()}", now(), 20 * MS, 0, modules=[module]))
        return striped.record(outcome)

    def is_named():
        return "readout_not_delivering" in striped.status()["alarm_kinds"]

    striped.network.split(["data1"], striped.network.others("data1"), over_bytes=1200, no_way_round=True)
    with ThreadPoolExecutor() as pool:
        promised = pool.submit(trigger_on, 0)
        eventually(is_named, "the alarm")
        assert trigger_on(1)["complete"]
        assert not trigger_on(0)["complete"]
        (text,) = [line["text"] for line in striped.objects("check", expect=1) if "MTU that" in line["text"]]
        assert "on host data1" in text
        striped.network.heal()
        assert promised.result()["complete"]
    eventually(lambda: trigger_on(0)["complete"] and not is_named(), "the host to be taken back")
    striped.check(may_miss=lambda _, gap: gap.link % DATA_HOSTS == 1 and gap.reason == "readout_unreachable")
