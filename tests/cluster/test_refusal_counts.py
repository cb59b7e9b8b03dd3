"""A run's count of refusals is what its clients were told."""

import time

from checker.detector import SECOND
from harness.client import decision
from harness.heavy import HEAVY, QUOTA, play, use_up_quota
from harness.waiting import now


def refusals_told(cluster):
    return sum(len(client.heard("refused")) for client in cluster.clients)


def test_a_refusal_that_waits_for_etcd_is_counted_once(cluster):
    cluster.pluck("run", "pause")
    client = cluster.client()
    client.feed(decision("first"))
    client.wait_for("refused")
    cluster.pause(*set(cluster.names("trigger")) - {cluster.leader()})
    end_stall = cluster.pause("etcd-0", "etcd-1")
    for n in range(80):
        client.feed(decision(str(n)))
        time.sleep(0.1)
    end_stall()
    client.finish()
    cluster.stop_run()
    counted = cluster.status()["refused"]
    assert counted == refusals_told(cluster)


def test_a_takeover_on_full_disks_keeps_the_count_of_refusals(running):
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    use_up_quota(cluster)
    play(cluster, 50)
    time.sleep(3)
    cluster.kill(cluster.leader())
    cluster.stop_run()
    counted = cluster.status()["refused"]
    assert counted >= refusals_told(cluster)


def test_run_state_has_every_refusal_that_was_told(cluster, pluck):
    daq = pluck.Cluster(cluster.config)
    for told in range(1, 21):
        (outcome,) = daq.submit([pluck.Decision("old", now() - 60 * SECOND, 1, 1, [0])])
        assert outcome.reason == "too_late"
        counted = daq.run_state().refused
        assert counted >= told
