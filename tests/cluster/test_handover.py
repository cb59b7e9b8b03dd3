"""The lead moves by plan."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import processes
from harness.known_bugs import TRIES
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def standbys(cluster):
    return sorted(set(cluster.names("trigger")) - {cluster.leader()})


@pytest.mark.smoke
def test_a_handover_loses_and_refuses_nothing(running):
    cluster = running(hosts=THREE_SERVERS)
    first, (second, third) = cluster.leader(), standbys(cluster)
    epoch = cluster.status()["epoch"]
    with cluster.load() as load:
        for turn, (before, leader) in enumerate([(first, third), (third, first), (first, second)], 1):
            expected = {"leader": leader, "epoch": epoch + turn, "before": before, "handed_over": True}
            assert cluster.objects("handover", leader) == [expected]
            load.flows()
        assert f"{second} has handed over to" in cluster.pluck("handover").stdout
        load.flows()
    assert cluster.leader() != second
    load.assert_longest_wait()
    cluster.check()


def test_an_operators_mistakes_leave_the_lead_where_it_is(running):
    cluster = running()
    leader, (dead, frozen) = cluster.leader(), standbys(cluster)
    epoch = cluster.status()["epoch"]
    for name in ["trigger-3", "storage-0"]:
        assert "trigger-0 to trigger-2" in cluster.pluck("handover", name, expect=2).stderr
    assert f"{leader} leads already" in cluster.pluck("handover", leader).stdout
    cluster.kill(dead)
    cluster.pause(frozen)

    def blamed(arguments):
        error = cluster.pluck("handover", *arguments, expect=1).stderr
        return {name for name in (dead, frozen) if f"{name} does not answer" in error}

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(blamed, [[dead], [frozen], []])) == [{dead}, {frozen}, {dead, frozen}]
    assert (cluster.leader(), cluster.status()["epoch"]) == (leader, epoch)


def test_a_leader_whose_porter_is_halted_is_replaced(cluster):
    """Each leader in turn, since on a busy machine the lead may move once for another reason."""
    attach, detach, any_thread = 16, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    with cluster.load() as load:
        for _ in range(TRIES):
            load.flows()
            leader = cluster.leader()
            (pid,) = cluster.pids(leader)
            names = Path(f"/proc/{pid}/task").glob("*/comm")
            porter = min(int(name.parent.name) for name in names if "porter" in name.read_text())
            if ptrace(attach, porter, None, None) != 0:
                pytest.skip("this machine lets no single thread be halted")
            os.waitpid(porter, any_thread)
            try:
                limit = cluster.allow(3)
                eventually(lambda: cluster.status()["leader"] not in (leader, None), "another leader", limit)
            finally:
                ptrace(detach, porter, None, None)


def offers(cluster):
    return sum(
        log.read_text().count("offering the lead") for log in cluster.root.glob("state/logs/trigger-*")
    )


def test_the_lead_leaves_a_slow_machine_once_another_is_quicker(running):
    cluster = running(hosts=THREE_SERVERS)
    leader, (slow, recovering) = cluster.leader(), standbys(cluster)
    pids = cluster.pids(leader, slow, recovering)
    processes.prefer(pids)
    with cluster.load() as load:
        with processes.stuttering(pids, 0.09, 0.03):
            load.run_for(3)
            assert offers(cluster) == 0
        with processes.stuttering(pids[:2], 0.09, 0.03):
            eventually(lambda: cluster.leader() == recovering, "a hand-over")
            load.flows()
    cluster.check()
