"""With one trigger node dead, the other two cannot tell whose host drops large packets."""

from checker.detector import Detector
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def test_decisions_are_saved_although_the_leader_gets_no_large_packets(running):
    detector = Detector(modules=2, channels=1, buffer_s=10)
    cluster = running(hosts=THREE_SERVERS, isolated=True, detector=detector)
    cluster.kill(cluster.resolve("standby"))
    assert cluster.results(decision("first")) == ["saved"]
    host = cluster.layout.host_of(cluster.leader())
    cluster.network.drop(cluster.network.others(host), [host], over_bytes=1000)
    client = cluster.client([decision(f"one of a large batch, {n}") for n in range(300)])
    eventually(lambda: len(client.heard("saved")) == 300, "all to be saved", cluster.allow(10))
