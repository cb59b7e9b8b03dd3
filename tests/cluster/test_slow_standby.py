"""A standby that counts as ready can take over at once."""

import time

from checker.detector import MS, Detector
from harness.client import decision
from harness.disks import compiled, preloading
from harness.waiting import eventually, now


def write_many_pages(cluster):
    """Each decision waits for the last one's record, so they share no page."""
    client = cluster.client()
    for n in range(200):
        client.feed(decision(str(n), now() - 50 * MS))
        client.wait_for("saved", n + 1, every=0.002)


def test_a_standby_that_is_still_reading_the_log_is_not_ready(running):
    cluster = running(detector=Detector(modules=2, buffer_s=300), readouts=1)
    write_many_pages(cluster)
    for name in cluster.names("storage"):
        cluster.kill(name)
        cluster.start(name, env=preloading(compiled("slow_reads")))
        cluster.wait_until_healthy()
    leader = cluster.leader()
    standbys = set(cluster.names("trigger")) - {leader}
    cluster.kill(*standbys)()
    eventually(lambda: not cluster.status()["not_answering"], "the standbys to answer")
    time.sleep(1.5)
    if standbys <= set(cluster.status()["not_ready"]):
        return
    cluster.kill(leader)
    client = cluster.client([decision("after")])
    eventually(lambda: client.heard("saved"), "a takeover", 3)
