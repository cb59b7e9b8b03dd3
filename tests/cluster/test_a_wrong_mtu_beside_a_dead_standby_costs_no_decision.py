"""Two trigger nodes are enough to take the lead from a host that drops large packets."""

from checker.detector import Detector
from harness.client import decision
from harness.known_bugs import TRIES, known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import within


def saves_a_large_batch(cluster):
    cluster.kill(cluster.resolve("standby"))
    assert cluster.results(decision("first")) == ["saved"]
    host = cluster.layout.host_of(cluster.leader())
    cluster.network.drop(cluster.network.others(host), [host], over_bytes=1000)
    client = cluster.client([decision(f"one of a large batch, {n}") for n in range(300)])
    return within(cluster.allow(10), lambda: len(client.heard("saved")) == 300)


@open_bug(908, "with a standby down, a leader with a wrong MTU keeps the lead")
def test_decisions_are_saved_although_the_leader_gets_no_large_packets(running):
    detector = Detector(modules=2, channels=1, buffer_s=10)
    for _ in range(TRIES):  # A stall may move the lead by chance.
        is_saved = saves_a_large_batch(running(hosts=THREE_SERVERS, isolated=True, detector=detector))
        with known_bug():
            assert is_saved
