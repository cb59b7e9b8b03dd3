"""A readout host whose clock is stepped, under links that keep the true time or follow it."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import Gap, gaps
from harness.boards import (
    FRAME,
    SLOW,
    UDP,
    Board,
    frame_at,
    packet,
    read,
    ring_writer,
    true_packets,
    wait_for_samples,
    with_link_0_off,
)
from harness.client import window
from harness.clocks import HOUR, SettableClock, first_complete, start_on_one_clock
from harness.holds import accepted
from harness.livetime import livetime
from harness.waiting import eventually, now


@pytest.fixture
def host(configured):
    """A cluster with one readout node, and the clock of its host."""
    cluster = configured(detector=SLOW, readouts=1, settings=UDP)
    clock = start_on_one_clock(cluster, ["link", "readout"])
    with Board(cluster):
        cluster.wait_until_healthy()
    cluster.start_run()
    return cluster, clock


def test_a_short_delay_does_not_end_the_links(host):
    cluster, clock = host
    with Board(cluster):
        time.sleep(1)
        wait_for_samples(cluster)
        begin = now()
        clock.set(-0.3)
        time.sleep(0.5)
        resume = cluster.pause("link-0")
        time.sleep(0.4)
        resume()
        assert gaps(read(cluster, begin, now() + SECOND)) == []


def test_stray_packets_from_long_ago_change_nothing(host):
    cluster, clock = host
    with Board(cluster) as board:
        time.sleep(1)
        wait_for_samples(cluster)
        begin = now()
        clock.set(-1)
        for _ in range(2):
            time.sleep(0.5)
            board.send(packet(0, frame_at(now() - HOUR)))
        assert gaps(read(cluster, begin, now() + 500 * MS)) == []


def test_a_leap_ahead_is_not_believed_after_the_clock_was_nearly_corrected(host):
    cluster, clock = host
    with Board(cluster):
        for seconds in (0, -5, -0.3):
            clock.set(seconds)
            time.sleep(1)
    time.sleep(0.3)  # The link goes to another port only after a silence.
    with Board(cluster) as board:
        begin = now() + 500 * MS
        wrong = range(frame_at(begin), frame_at(begin) + 50 * FRAME)
        ahead = with_link_0_off(2 * SECOND)
        board.packets = lambda first: (ahead if first in wrong else true_packets)(first)
        record = read(cluster, begin - 100 * MS, begin + 2500 * MS)
    assert gaps(record) == [Gap(0, wrong.start, len(wrong), "link_gap")]


@pytest.mark.parametrize("source", ["udp", "external"])
def test_the_stand_ins_for_hardware_follow_their_hosts_steps(configured, cleanup, source):
    """They are `send-links` and the example of a ring writer."""
    cluster = configured(detector=SLOW, readouts=1, settings={"links.source": source})
    clock = SettableClock(cluster)
    for name in cluster.names("etcd", "builder", "storage"):
        cluster.start(name)
    cluster.start(*cluster.names("readout", "trigger", *["link"] * (source == "udp")), env=clock.env)
    if source == "udp":
        cluster.spawn("send-links", env=clock.env)
    else:
        cleanup.enter_context(ring_writer(cluster.config, cluster.root / "writer.txt", clock.env))
    eventually(lambda: cluster.pluck("run", "start", expect=None).returncode == 0, "a run")
    wait_for_samples(cluster)
    for seconds in (0.05, 3600, 3599.5, -3600):
        clock.set(seconds)
        first_complete(cluster, -round(seconds * SECOND))


@pytest.mark.parametrize("step_s", [60, 0])
def test_a_silence_under_a_set_back_host_repeats_no_times(configured, step_s):
    """Links keep their own time under a host that was set back, and fall silent for a while."""
    cluster = configured(detector=SLOW, readouts=1, settings=UDP)
    clock = start_on_one_clock(cluster, ["link", "readout"])
    with Board(cluster) as board:
        cluster.wait_until_healthy()
        cluster.start_run()
        clock.set(-step_s)
        time.sleep(2)
        begin = now() - SECOND
        packets, board.packets = board.packets, lambda first: []
        time.sleep(5)
        board.packets = packets
        time.sleep(0.5)
        record = read(cluster, begin, begin + 10 * MS)
    assert gaps(record) == []


@pytest.mark.parametrize("step_s", [1, 3])
def test_a_short_step_back_is_dead_time(configured, step_s):
    """All clocks are set back, as at a leap second, and the links wait for the times that they have used."""
    cluster = configured(readouts=1)
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    cluster.wait_until_healthy()
    cluster.start_run()
    time.sleep(step_s + 1)
    clock.set(-step_s)
    time.sleep(step_s + 1)
    cluster.stop_run()
    dead = livetime(cluster)["types"][0]["modules"][0]["dead"]
    assert dead["link"] >= (step_s - 0.3) * SECOND


@pytest.mark.parametrize("leaps", [1, 2, 5])
def test_claimed_samples_outlast_two_leaps(configured, leaps):
    """A readout host's clock leaps far ahead and returns, while its readout process is frozen for 2 s."""
    cluster = configured(detector=Detector(buffer_s=10))
    clock = start_on_one_clock(cluster, ["link", "readout"])
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    time.sleep(0.5)
    end_stall = cluster.pause(*cluster.names("builder"))
    client = accepted(cluster, begin, begin + 100 * MS)
    resume = cluster.pause(*cluster.names("readout"))
    for _ in range(leaps):
        clock.set(24)
        time.sleep(0.4)
        clock.set(0)
        time.sleep(0.6)
    resume()
    end_stall()
    record = cluster.record(*client.finish())
    assert gaps(record) == []


def test_the_return_from_a_leap_overwrites_only_the_oldest_samples(configured):
    """A readout host's clock leaps far ahead, and is back before its readout node has noticed."""
    cluster = configured(detector=Detector(buffer_s=10))
    clock = start_on_one_clock(cluster, ["link", "readout"])
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    time.sleep(2)
    resume = cluster.pause(*cluster.names("readout"))
    end = now() - 100 * MS
    # A writer that kept the leap's places in the ring would go on 2.5 s behind the present.
    ring_s = cluster.detector.buffer_s * 17 / 16
    clock.set(2 * ring_s + 2.5)
    time.sleep(0.8)
    clock.set(0)
    time.sleep(1)
    resume()
    (outcome,) = cluster.submit(window("before the leap", begin, end))
    assert gaps(cluster.record(outcome)) == []
