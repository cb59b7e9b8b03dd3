"""After `pluck down` on every host, two lost disks need no operator."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_identity import save


@pytest.mark.parametrize(
    "in_turn", [False, pytest.param(True, marks=open_bug(169, "hosts that go down in turn need a salvage"))]
)
def test_the_disks_of_the_last_two_hosts_may_be_lost(running, in_turn):
    cluster = running(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=2))
    save(cluster, "kept", 3)
    first = cluster.layout.host_of(cluster.leader())
    later = [host for host in "abc" if host != first]
    with ThreadPoolExecutor(1 if in_turn else 4) as pool:
        list(pool.map(lambda host: cluster.pluck("down", "--host", host), ["detector", first, *later]))
    cluster.wipe(*(f"storage-{'abc'.index(host)}" for host in later))
    for host in THREE_SERVERS:
        cluster.pluck("up", "--detach", "--host", host, expect=None)

    def verdict():
        status = cluster.status()
        in_doubt = "end of the log is unknown" in " ".join(status["alarms"])
        return "needs a salvage" if in_doubt else status["leader"] and "goes on"

    outcome = eventually(verdict, "a leader or a doubt")
    with known_bug():
        assert outcome == "goes on"
