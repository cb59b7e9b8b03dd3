"""A standby that counts as ready can take over at once."""

import time

from checker.detector import MS, Detector
from harness.client import decision
from harness.disks import compiled, preloading
from harness.waiting import eventually, now


def write_many_pages(cluster, count):
    """Each decision waits for the last one's record, so they share no page."""
    client = cluster.client()
    for n in range(count):
        client.feed(decision(str(n), now() - 50 * MS))
        client.wait_for("saved", n + 1, every=0.002)


def slow_down_reads(cluster):
    for name in cluster.names("storage"):
        cluster.kill(name)
        cluster.start(name, env=preloading(compiled("slow_reads")))
        cluster.wait_until_healthy()


def test_a_standby_that_is_reading_old_pages_does_not_give_them_for_the_present(running):
    """A run that seemed to be open again made `status` raise alarms during a normal start."""
    cluster = running(detector=Detector(modules=2, buffer_s=300), readouts=1)
    write_many_pages(cluster, 20)
    cluster.stop_run()
    slow_down_reads(cluster)
    cluster.kill(*cluster.names("trigger"))()
    phases = set()

    def has_a_leader():
        status = cluster.status()
        phases.add(status.get("phase"))
        return status["leader"]

    eventually(has_a_leader, "a leader", every=0.02)
    assert phases - {None} == {"stopped"}


def test_a_standby_that_is_still_reading_the_log_is_not_ready(running):
    cluster = running(detector=Detector(modules=2, buffer_s=300), readouts=1)
    write_many_pages(cluster, 200)
    slow_down_reads(cluster)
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
