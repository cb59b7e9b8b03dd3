"""A leader that is cut off from only some hosts costs 2 s at most (docs/promises.md, One failure)."""

import time

import pytest

from checker.detector import MS, Detector
from harness.client import decision, window
from harness.layout import striped_hosts
from harness.waiting import now

APART = {
    **{f"control{n}": [f"trigger-{n}", f"etcd-{n}"] for n in range(3)},
    **{f"store{n}": [f"storage-{n}"] for n in range(4)},
    "build": ["builder-0", "builder-1"],
    "detector": ["readout-0", "readout-1", "monitor-0"],
}
LAYOUTS = {
    "store": {"hosts": APART},
    "data": {"hosts": striped_hosts(4), "settings": {"cluster.layout": "striped"}},
}


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("kind", LAYOUTS)
def test_no_trigger_waits_for_a_pack_that_only_the_leader_cannot_reach(running, kind, hosts):
    cluster = running(isolated=True, **LAYOUTS[kind])
    with cluster.load(reader=False) as load:
        load.run_for(1)
        leaders_host = cluster.layout.host_of(cluster.leader())
        cluster.network.split([leaders_host], [f"{kind}{n}" for n in range(hosts)])
        time.sleep(10)
        cluster.network.heal()
        load.run_for(1)
    load.assert_longest_wait()
    cluster.check(refusals=("busy",))


def cut_from_both_copies(cluster):
    """Returns the leader."""
    leader = cluster.leader()
    cluster.network.split(["build"], ["store2", "store3"])  # So the builders have no choice.
    cluster.network.split([cluster.layout.host_of(leader)], ["store0", "store1"])
    time.sleep(3)
    return leader


def test_a_leader_gives_way_if_it_cannot_reach_either_copy(running):
    cluster = running(isolated=True, hosts=APART)
    leader = cut_from_both_copies(cluster)
    client = cluster.client([decision("k")])
    client.wait_for("saved", 1)
    assert client.heard("saved")[0]["complete"] and cluster.leader() != leader


GAPS = [{"kind": "drop", "link": link, "length_s": 0.002, "every_s": 0.005} for link in range(16)]
NOT_FETCHED_AGAIN = {
    "short_of_room": {"settings": {"cluster.storage_quota_bytes": 24 << 20}},
    "many_gaps": {"faults": GAPS},
}


@pytest.mark.parametrize("case", NOT_FETCHED_AGAIN)
def test_a_leader_also_gives_way_for_a_record_that_is_not_fetched_again(running, case):
    cluster = running(isolated=True, hosts=APART, detector=Detector(), **NOT_FETCHED_AGAIN[case])
    leader = cut_from_both_copies(cluster)
    end = now()
    client = cluster.client([window("k", end - 2500 * MS, end, modules="all")])
    client.wait_for("saved", 1)
    assert cluster.leader() != leader
