"""Gaps and delays are given their true reasons."""

import time

from checker.detector import MS, SECOND, Detector
from checker.records import check_record, gaps
from harness import processes
from harness.blobs import packs
from harness.boards import UDP, Board, packet, wait_for_samples
from harness.client import decision, window
from harness.holds import accepted
from harness.layout import THREE_SERVERS
from harness.network import CLIENTS
from harness.reasons import causes, explain
from harness.waiting import eventually, now, sleep_until

SHORT_BUFFER = Detector(modules=2, sample_period_ns=50_000, buffer_s=3)


def reasons(record, link):
    return {gap.reason for gap in gaps(record) if gap.link == link}


def test_samples_that_a_link_never_sent_are_not_called_overwritten(running):
    cluster = running(detector=SHORT_BUFFER, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        end_stall = cluster.pause(*cluster.names("builder"))
        of_both, board.packets = board.packets, lambda first: [packet(0, first)]
        begin = now() + SECOND
        client = accepted(cluster, begin, begin + 20 * MS)
        sleep_until(begin + 6 * SECOND)
        board.packets = of_both
        time.sleep(4)
        end_stall()
        record = cluster.record(*client.finish())
    assert reasons(record, 1) in ({"link_gap"}, {"not_arrived"})


def test_samples_that_were_lost_with_their_rings_are_not_blamed_on_the_link(running):
    cluster = running(readouts=1)
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now()
    client = accepted(cluster, begin, begin + 20 * MS)
    files = processes.shared_memory_files(cluster.pids("readout-0"))
    restart = cluster.kill("readout-0", "link-0")
    processes.lose_files(files)
    restart()
    eventually(lambda: "readout-0" not in cluster.status()["not_answering"], "the readout node to be back")
    wait_for_samples(cluster)
    end_stall()
    record = cluster.record(*client.finish())
    assert not record["complete"]
    assert reasons(record, 0) == {"overwritten"}
    assert causes(explain(cluster, record["key"])["missing"]) == {"slow_readout"}


def hand_to_the_leader(client, line):
    """The leader judges a client's lines in order, so its refusal of the next shows that it has this one."""
    refused = len(client.heard("refused"))
    client.feed(line, decision(f"after {line['key']}", before=1000 * SECOND))
    client.wait_for("refused", refused + 1)


def test_a_timely_decision_that_waits_for_storage_is_not_called_late(running):
    cluster = running(settings={"admission.max_wait_s": 60})
    client = cluster.client()
    client.feed(decision("first"))
    client.wait_for("saved")
    cluster.pause(*set(cluster.names("trigger")) - {cluster.leader()})
    end_stall = cluster.pause("storage-0", "storage-1")
    hand_to_the_leader(client, decision("its page is held up"))
    time.sleep(0.3)
    hand_to_the_leader(client, decision("timely", now() + 300 * MS, send=0))
    time.sleep(3)
    end_stall()
    client.wait_for("saved", 3)
    delays = explain(cluster, "timely")["delays"]
    assert delays and "late_trigger" not in causes(delays)


def test_a_wait_for_etcd_is_shown_as_a_delay(cluster):
    """A real delay of another kind would hide the bug, so there are many triggers and three stalls."""
    etcd = cluster.pids("etcd-0", "etcd-1")
    cluster.pause(*set(cluster.names("trigger")) - {cluster.leader()})
    for _ in range(3):
        begin = now() + SECOND
        client = cluster.client([decision(str(t), t, send=0) for t in range(begin, begin + SECOND, 100 * MS)])
        client.wait_for("accepted", 10)
        sleep_until(begin)
        end_stall = cluster.fail("pause", "etcd", pids=etcd)
        time.sleep(2.5)
        end_stall()
        client.finish()
        # Only a later page can tell of a slow commit.
        assert cluster.results(decision(f"after {begin}")) == ["saved"]
        slow = [event["key"] for event in client.heard("saved") if event["at"] > int(event["key"]) + SECOND]
        unexplained = [key for key in slow if not explain(cluster, key)["delays"]]
        assert not unexplained


def test_a_wait_for_etcd_is_shown_though_the_leader_dies_before_its_next_page(cluster):
    leader, storage = cluster.pids(cluster.leader()), cluster.pids("storage-0", "storage-1")
    resume_standbys = cluster.pause(*set(cluster.names("trigger")) - {cluster.leader()})
    client = cluster.client()
    client.feed(decision("first"))
    client.wait_for("saved")
    end_stall = cluster.pause("etcd-0", "etcd-1")
    client.feed(decision("slow"))
    time.sleep(2)
    resume_storage = cluster.fail("pause", "storage", pids=storage)
    end_stall()
    client.wait_for("saved", 2)
    time.sleep(0.5)
    cluster.fail("kill", "leader", pids=leader)
    resume_storage()
    resume_standbys()
    assert cluster.results(decision("after")) == ["saved"]
    assert "slow_log" in causes(explain(cluster, "slow")["delays"])


def test_an_exclusion_keeps_what_a_trigger_had_fetched_and_nothing_else(running):
    cluster = running(detector=Detector(buffer_s=30))
    begin = now()
    assert cluster.results(window("earlier", begin + 4 * MS, begin + 6 * MS)) == ["saved"]
    cluster.kill("readout-0")
    client = cluster.client([window("waiting", begin, begin + 10 * MS)])
    eventually(lambda: cluster.status()["accepted"] == 2, "the log to have it")
    time.sleep(1)
    cluster.pluck("exclude", "--module", 0)
    record = cluster.record(*client.finish())
    check_record(record, cluster.detector)
    assert reasons(record, 0) == {"excluded"}
    fetched = cluster.detector.samples_in(begin + 4 * MS, begin + 6 * MS)
    spans = record["fragments"][0]["spans"]
    assert [(span["first"], span["count"]) for span in spans] == [(fetched.start, len(fetched))]

    later = cluster.record(*cluster.submit(window("later", begin, begin + 10 * MS)))
    assert reasons(later, 0) == {"excluded"} and later["fragments"][0]["spans"] == []


def test_verify_does_not_deny_a_copy_that_it_cannot_reach(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    for n in range(10):
        assert cluster.results(decision(str(n), modules="all")) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    # A slow write leaves a third copy, and then one node's silence does not matter.
    holder = min(next(pack.holders() for pack in packs(cluster, 1) if len(pack.holders()) == 2))
    cluster.network.split([CLIENTS], [cluster.layout.host_of(holder)])
    done = cluster.pluck("verify", "--run", 1, expect=1)
    assert "only one good copy" not in done.stdout + done.stderr
    assert f"no answer came from {holder}" in done.stdout + done.stderr
    blobs = (blob for n in range(10) for blob in explain(cluster, str(n))["blobs"])
    assert next(blob for blob in blobs if len(blob["copies"]) < 2).get("unanswered") == [holder]
