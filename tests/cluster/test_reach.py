"""While a readout node runs and can be reached, the samples of accepted triggers are not given up."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision
from harness.layout import HOST_FOR_EACH_NODE, striped_hosts
from harness.reasons import give_up_readout_0, losses
from harness.waiting import now


@pytest.mark.parametrize("data_hosts", [1, 3])
def test_a_leader_with_a_builder_beside_it_gives_way_when_it_is_cut_off_from_the_data_hosts(
    running, data_hosts
):
    detector = Detector(modules=4, links_per_module=3, buffer_s=3)
    hosts = striped_hosts(data_hosts)
    hosts["control0"] += [f"builder-{data_hosts}"]
    cluster = running(hosts=hosts, isolated=True, detector=detector, settings={"cluster.layout": "striped"})
    while (leader := cluster.leader()) != "trigger-0":
        restart = cluster.kill(leader)
        cluster.leader()
        restart()
        cluster.wait_until_healthy()
    client = cluster.client()
    client.feed(*(decision(f"k{m}", now() + 2 * SECOND + m * MS, send=0, modules=[m]) for m in range(4)))
    client.wait_for("accepted", 4)

    cluster.network.split(["control0"], [f"data{n}" for n in range(data_hosts)])
    outcomes = client.finish()
    cluster.network.heal()

    assert losses(cluster, outcomes) == set()
    assert max(outcome.wait for outcome in outcomes) / SECOND <= cluster.allow(2)
    assert cluster.leader() != "trigger-0"


def test_a_trigger_that_waits_for_another_link_while_a_given_up_node_returns_is_complete(running):
    cluster = running(detector=Detector(buffer_s=5), settings={"detector.link_wait_s": 20})
    link_pids = cluster.pids("link-1")
    client = cluster.client()
    restart = give_up_readout_0(cluster)

    resume = cluster.fail("pause", "link-1", pids=link_pids)
    time.sleep(0.1)
    client.feed(decision("k", modules=[0, 7]))
    time.sleep(0.4)
    assert not client.heard("accepted")
    restart()
    client.wait_for("accepted")
    assert not client.heard("saved")
    resume()

    assert losses(cluster, client.finish()) == set()


def test_triggers_that_wait_for_the_builders_while_a_given_up_node_returns_are_complete(running):
    """The cut makes sure that the builders wake before they have dialled the node again."""
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True, detector=Detector(buffer_s=5))
    builders = cluster.names("builder")
    builder_pids = cluster.pids(*builders)
    client = cluster.client()
    restart = give_up_readout_0(cluster)
    cluster.network.split(["readout-0"], builders)

    during = decision("during")
    resume = cluster.fail("pause", *builders, pids=builder_pids)
    client.feed(during)
    time.sleep(0.2)
    assert not client.heard("accepted")
    restart()
    client.wait_for("accepted")
    client.feed({**during, "key": "after"})  # It shares the job that went out while the node was given up.
    client.wait_for("accepted", 2)
    assert not client.heard("saved")
    resume()
    time.sleep(0.3)
    cluster.network.heal()

    assert losses(cluster, client.finish()) == set()


def test_a_new_leader_waits_for_a_node_that_the_old_one_reached(running):
    detector = Detector(buffer_s=6)
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True, detector=detector)
    leader = cluster.leader()
    leader_pids, readout_pids = cluster.pids(leader), cluster.pids("readout-0")
    cluster.network.split(["readout-0"], cluster.names("builder"))
    client = cluster.client([decision(f"k{n}", now() - n * 10 * MS) for n in range(10)])
    client.wait_for("accepted", 10)
    time.sleep(detector.buffer_s + 6)  # The builders take up to 3.5 s to notice.
    assert not client.heard("saved")

    resume = cluster.fail("pause", "readout-0", pids=readout_pids)
    cluster.fail("kill", leader, pids=leader_pids)
    time.sleep(2)  # Under half the buffer, and the samples were moved aside long ago.
    resume()
    time.sleep(1)
    cluster.network.heal()

    assert losses(cluster, client.finish()) == set()
