"""A readout host that comes back with new rings is dead from its failure to its first samples."""

import time

from checker.detector import SECOND
from harness.livetime import dead_on_module_0
from harness.real_links import delete_rings
from harness.waiting import now


def excess_of_dead_time(running, link_wait_s, restarts_readout=False):
    """In seconds. The links come 5 s after their readout node."""
    cluster = running(readouts=1, settings={"detector.link_wait_s": link_wait_s})
    time.sleep(5)
    pids = cluster.pids("readout-0", "link-0")
    ended = now()
    cluster.fail("kill", "readout-0", "link-0", pids=pids)
    delete_rings(cluster)
    cluster.start("readout-0")
    time.sleep(4.5)
    if restarts_readout:
        cluster.kill("readout-0")()
    time.sleep(0.5)
    cluster.start("link-0")
    outage = now() - ended
    cluster.wait_until_healthy()
    dead, _ = dead_on_module_0(cluster)
    return (dead - outage) / SECOND


def test_the_dead_time_is_the_outage_if_the_links_come_within_their_wait(running):
    assert abs(excess_of_dead_time(running, link_wait_s=30)) < 2


def test_the_dead_time_is_the_outage_if_the_links_come_after_their_wait(running):
    excess = excess_of_dead_time(running, link_wait_s=2)
    assert excess < 2


def test_the_dead_time_is_the_outage_if_the_readout_process_restarts_in_it(running):
    excess = excess_of_dead_time(running, link_wait_s=30, restarts_readout=True)
    assert excess > -2
