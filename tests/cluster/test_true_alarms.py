"""Status and alarms say what is so, and do not reassure while nothing is recorded."""

import time

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.clocks import skewed
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now
from harness.web import Site


def kinds(cluster):
    return set(cluster.status()["alarm_kinds"])


def test_a_leader_without_etcd_is_no_leader(cluster):
    resume = cluster.pause("etcd-0", "etcd-1")

    def status_without_leader():
        (status,) = cluster.objects("status", expect=None)
        return status["leader"] is None and status

    status = eventually(status_without_leader, "the leader to give up its title", cluster.allow(6))
    assert "no_leader" in status["alarm_kinds"] and "busy" not in status["alarm_kinds"]
    assert status["activity"] == "waiting for etcd"
    resume()
    cluster.wait_until_healthy()


def test_a_monitor_that_is_cut_from_the_leader_raises_no_critical_alarm(running):
    hosts = {**THREE_SERVERS, "detector": ["readout-0", "readout-1"], "watcher": ["monitor-0"]}
    cluster = running(hosts=hosts, isolated=True)
    time.sleep(2)
    before = cluster.status()
    cluster.network.split(["watcher"], [cluster.layout.host_of(before["leader"])])
    time.sleep(5)
    (seen_there,) = cluster.objects("status", host="watcher", expect=None)
    elsewhere = cluster.status()
    assert "node_silent" in seen_there["alarm_kinds"]
    # A machine that stalls may have had a real takeover.
    assert elsewhere["epoch"] != before["epoch"] or not {"busy", "no_leader"} & {
        *seen_there["alarm_kinds"],
        *elsewhere["alarm_kinds"],
    }


def test_gaps_in_the_records_of_a_rolled_run_raise_the_alarm(running):
    cluster = running(detector=Detector(buffer_s=4), settings={"detector.hold_s": 12})
    site, client = Site(cluster), cluster.client()
    resume = cluster.pause(*cluster.names("builder"))
    client.feed(decision("older than the rings", now(), before=8 * SECOND, after=SECOND // 2))
    eventually(lambda: cluster.status()["accepted"] == 1, "the trigger to be logged")
    cluster.pluck("run", "roll")
    resume()
    client.finish()
    assert [event["complete"] for event in client.heard("saved")] == [False]
    eventually(lambda: "records_incomplete" in site.alarms(), "the alarm", cluster.allow(8))


def test_a_run_in_which_all_is_refused_raises_an_alarm_until_a_trigger_is_accepted(cluster):
    def is_raised_after_a_refusal():
        assert cluster.results(decision("stale", now() - 20 * SECOND)) == ["too_late"]
        return "nothing_recorded" in kinds(cluster)

    eventually(is_raised_after_a_refusal, "the alarm", cluster.allow(30), every=1)
    assert cluster.results(decision("timely")) == ["saved"]
    eventually(lambda: "nothing_recorded" not in kinds(cluster), "the alarm to end", cluster.allow(8))


def test_a_silent_node_hides_no_clock_that_is_ahead(cluster):
    cluster.kill("builder-0", "storage-2")
    cluster.start("builder-0", env=skewed(1.1))
    eventually(lambda: "clock_skew" in kinds(cluster), "the alarm", cluster.allow(15))
