"""After `pluck down` on every host, two lost disks need no operator."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness.folders import back_up
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_identity import restart_on, save


def verdict_after(cluster, meanwhile=lambda: None, in_turn=True):
    """Also returns copies of the two lost folders. `meanwhile` runs after the first server's `down`."""
    save(cluster, "kept", 3)
    first = cluster.layout.host_of(cluster.leader())
    later = [host for host in "abc" if host != first]

    def down(host):
        cluster.pluck("down", "--host", host)
        if host == first:
            meanwhile()

    with ThreadPoolExecutor(1 if in_turn else 4) as pool:
        list(pool.map(down, ["detector", first, *later]))
    lost = {name: back_up(cluster, name) for name in (f"storage-{'abc'.index(host)}" for host in later)}
    cluster.wipe(*lost)
    for host in THREE_SERVERS:
        cluster.pluck("up", "--detach", "--no-restart", "--host", host, expect=None)

    def verdict():
        status = cluster.status()
        in_doubt = "end of the log is unknown" in " ".join(status["alarms"])
        return "needs a salvage" if in_doubt else status["leader"] and "goes on"

    return eventually(verdict, "a leader or a doubt"), lost


@pytest.mark.parametrize("in_turn", [False, True])
def test_the_disks_of_the_last_two_hosts_may_be_lost(running, in_turn):
    cluster = running(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=2))
    assert verdict_after(cluster, in_turn=in_turn)[0] == "goes on"


def test_a_command_after_the_first_hosts_down_is_not_lost_unseen(running):
    cluster = running(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=2))
    assert verdict_after(cluster, lambda: cluster.pluck("exclude", "--link", 1))[0] == "needs a salvage"


def test_the_lost_disks_may_come_back(running):
    cluster = running(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=2))
    outcome, lost = verdict_after(cluster)
    assert outcome == "goes on"
    for name, folder in lost.items():
        restart_on(cluster, name, folder)
        cluster.wait_until_healthy()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
