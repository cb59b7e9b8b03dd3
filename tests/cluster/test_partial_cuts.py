"""Cuts that leave every node a way to etcd and to storage, so that nothing looks dead."""

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.layout import HOST_FOR_EACH_NODE
from harness.network import CLIENTS
from harness.waiting import eventually, now, sleep_until


def test_a_leader_that_is_cut_from_the_clients_and_both_standbys_is_replaced(running):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    leader = cluster.leader()
    client = cluster.client()
    client.feed(decision("before"))
    client.wait_for("saved")

    cluster.network.split([leader], [CLIENTS, *(name for name in cluster.names("trigger") if name != leader)])
    begin = now()
    client.feed(*(decision(f"k{n}", begin + n * 200 * MS) for n in range(20)))
    outcomes = client.finish()

    assert [outcome.result for outcome in outcomes] == ["saved"] * 21
    assert max(outcome.wait for outcome in outcomes) / SECOND <= cluster.allow(2)


def test_a_client_that_is_cut_off_with_a_standby_does_not_depose_a_leader_that_serves_others(running):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    leader, standby = cluster.leader(), cluster.resolve("standby")
    with cluster.load() as load:
        cluster.network.split([standby], [name for name in cluster.names("trigger") if name != standby])
        stranded = cluster.client([decision("stranded")], host=standby)
        load.run_for(4)
        assert not stranded.heard("saved", "refused")
        cluster.network.heal()
        stranded.finish()
    assert cluster.leader() == leader


@pytest.mark.parametrize("fault", ["no_builder_reaches_it", "its_links_stall"])
def test_triggers_that_wait_for_a_node_that_answers_leave_other_hosts_their_holds(running, fault):
    hosts = {
        "control": [f"{role}-{n}" for role in ("trigger", "etcd", "storage") for n in range(3)]
        + ["monitor-0"],
        "build": ["builder-0", "builder-1"],
        "sick": ["readout-0"],
        "healthy": ["readout-1"],
    }
    settings = {"detector.hold_s": 5, "detector.link_wait_s": 60}
    cluster = running(hosts=hosts, isolated=True, detector=Detector(buffer_s=10), settings=settings)
    if fault == "its_links_stall":
        mend = cluster.pause("link-0")
    else:
        cluster.network.split(["sick"], ["build"])
        mend = cluster.network.heal

    # In 14 s the windows that wait add up to more than the hold.
    start, count, lines = now() + 500 * MS, 140, []
    for n in range(count):
        begin, middle, end = (start + (100 * n + offset) * MS for offset in (0, 50, 100))
        lines.append(window(f"both-{n}", begin, middle, modules=[0, 7], send=middle))
        lines.append(window(f"healthy-{n}", middle, end, modules=[7], send=end))
    client = cluster.client(lines)

    def answers():
        events = [event for event in client.heard("saved", "refused") if event["key"].startswith("healthy")]
        return events if len(events) == count else None

    sleep_until(start + count * 100 * MS)
    refusals = [event for event in eventually(answers, "an answer to each") if "reason" in event]
    mend()
    client.finish()
    assert refusals == []
