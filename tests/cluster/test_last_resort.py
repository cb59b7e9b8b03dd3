"""Claimed samples that their readout node cannot move aside in time, so that their link has to."""

import dataclasses
import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import check_record, gaps
from harness.boards import EXTERNAL, SLOW, UDP, Board, frame_at, packet, ring_writer, wait_for_samples
from harness.client import window
from harness.clocks import start_on_one_clock
from harness.waiting import now, sleep_until

SHORT_BUFFER = dataclasses.replace(SLOW, buffer_s=1)


def accept_windows(cluster, begin):
    """Short windows over two seconds, all announced at once."""
    client = cluster.client()
    client.feed(
        *(window(f"k{n}", begin + n * 100 * MS, begin + (n * 100 + 20) * MS, send=0) for n in range(20))
    )
    client.wait_for("accepted", 20)
    return client


def assert_whole(cluster, client):
    for outcome in client.finish():
        record = cluster.record(outcome)
        check_record(record, cluster.detector)
        assert gaps(record) == []


def test_a_link_that_sends_a_long_backlog_at_once_overwrites_no_claimed_sample(running):
    cluster = running(detector=SHORT_BUFFER, settings={**UDP, "detector.link_wait_s": 10})
    count = 4096
    with Board(cluster, lambda first: [packet(1, first)]) as board:
        first = frame_at(now())
        begin = now() + 500 * MS
        backlog = [packet(0, first + n * count, count) for n in range(25)]
        client = accept_windows(cluster, begin)
        sleep_until((first + len(backlog) * count) * SLOW.sample_period_ns)
        for datagram in backlog:
            board.send(datagram)
        assert_whole(cluster, client)


def test_a_step_ahead_of_simulated_links_overwrites_no_claimed_sample(configured):
    cluster = configured(detector=Detector(modules=1, sample_period_ns=50_000), readouts=1)
    clock = start_on_one_clock(cluster, ["link", "readout"])
    cluster.wait_until_healthy()
    cluster.start_run()
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now()
    client = accept_windows(cluster, begin)
    sleep_until(begin + 3500 * MS)
    clock.set(9)
    time.sleep(1)
    end_stall()
    assert_whole(cluster, client)


def outage_in_a_stall(cluster, fault, meanwhile=lambda: None):
    """The readout process is out from before the windows begin until long after the ring has lost them."""
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now() + 3 * SECOND
    client = accept_windows(cluster, begin)
    bring_back = cluster.fail(fault, "readout-0")
    meanwhile()
    sleep_until(begin + 5 * SECOND)
    bring_back()
    time.sleep(1)
    end_stall()
    return client


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_accepted_triggers_outlast_a_readout_outage_of_many_buffers_in_a_stall(running, fault):
    cluster = running(detector=SHORT_BUFFER)
    assert_whole(cluster, outage_in_a_stall(cluster, fault))


def test_a_link_process_that_starts_while_its_readout_node_is_dead_finds_the_claims(running):
    cluster = running(detector=SHORT_BUFFER)
    pids = cluster.pids("link-0")
    client = outage_in_a_stall(cluster, "kill", lambda: cluster.fail("kill", "link-0", pids=pids)())
    records = [cluster.record(outcome) for outcome in client.finish()]
    assert records[-1]["complete"]


def test_an_outside_source_keeps_claimed_samples_too(running):
    cluster = running(detector=SHORT_BUFFER, settings=EXTERNAL)
    with ring_writer(cluster.config, cluster.root / "writer.txt"):
        wait_for_samples(cluster)
        client = outage_in_a_stall(cluster, "kill")
        assert all(outcome.last["complete"] for outcome in client.finish())
