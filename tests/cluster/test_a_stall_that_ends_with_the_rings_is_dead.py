"""A stall of under `link_wait_s` is dead time, also if its host loses its rings before it ends."""

import time

import pytest

from checker.detector import SECOND
from harness.livetime import dead_on_module_0
from harness.real_links import delete_rings
from harness.waiting import now


def uncounted(running, loses_rings, leader_dies=False):
    """In seconds. The links fall silent 5 s before their readout node, which is then away for 2 s."""
    cluster = running(readouts=1, settings={"detector.link_wait_s": 10})
    readout_pids = cluster.pids("readout-0")
    cluster.kill("link-0")
    ended = now()
    time.sleep(5)
    cluster.fail("kill", "readout-0", pids=readout_pids)
    if loses_rings:
        delete_rings(cluster)
    if leader_dies:
        cluster.kill(cluster.leader())()
    time.sleep(2)
    outage = now() - ended
    cluster.start("readout-0", "link-0")
    cluster.wait_until_healthy()
    dead, _ = dead_on_module_0(cluster)
    return (outage - dead) / SECOND


def test_a_stall_across_a_restart_is_dead(running):
    assert uncounted(running, loses_rings=False) < 1


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_stall_that_ends_with_the_rings_is_dead(running, leader_dies):
    assert uncounted(running, loses_rings=True, leader_dies=leader_dies) < 1
