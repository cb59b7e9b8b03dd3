"""The lead moves by plan."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from checker.detector import MS
from harness import processes
from harness.client import decision
from harness.known_bugs import TRIES
from harness.layout import THREE_SERVERS
from harness.waiting import now, eventually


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


@contextmanager
def halted(cluster, node, name):
    """Stops the node's first thread of that name, and no other."""
    attach, detach, any_thread = 16, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    (pid,) = cluster.pids(node)
    names = Path(f"/proc/{pid}/task").glob("*/comm")
    thread = min(int(comm.parent.name) for comm in names if name in comm.read_text())
    if ptrace(attach, thread, None, None) != 0:
        pytest.skip("this machine lets no single thread be halted")
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        ptrace(detach, thread, None, None)


def await_successor(cluster, leader):
    eventually(lambda: cluster.status()["leader"] not in (leader, None), "another leader", cluster.allow(3))


def test_a_leader_whose_porter_is_halted_is_replaced(cluster):
    """Each leader in turn, since on a busy machine the lead may move once for another reason."""
    with cluster.load() as load:
        for _ in range(TRIES):
            load.flows()
            leader = cluster.leader()
            with halted(cluster, leader, "porter"):
                await_successor(cluster, leader)


def test_a_leader_whose_scribe_is_halted_saves_what_it_has_and_is_replaced(cluster):
    def fill_a_page(key):
        hits = [{"link": 0, "t": now() - 20 * MS - number, "charge": 1000} for number in range(8000)]
        assert cluster.results(decision(key, activity={"hits": hits, "neighbours": 0})) == ["saved"]

    fill_a_page("first")
    leader = cluster.leader()
    with halted(cluster, leader, "scribe"):
        fill_a_page("second")
        await_successor(cluster, leader)
    fill_a_page("third")
    cluster.check()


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
