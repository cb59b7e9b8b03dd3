"""Accepted triggers wait for a readout node that has their samples, until it delivers or is excluded."""

import shutil
import subprocess

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.archivers import SHORT_VOLUMES, assert_each_has_all, wait_until_archived
from harness.archives import volumes
from harness.awaited import awaited_alarm
from harness.boards import UDP, Board, packet
from harness.client import decision, window
from harness.freeing import wait_until_freed
from harness.waiting import PATIENCE_S, eventually, now, within

HOSTS = {
    "control": [f"{role}-{n}" for role in ("trigger", "etcd", "storage") for n in range(3)] + ["monitor-0"],
    "far": ["readout-0", "builder-0"],
    "near": ["readout-1", "builder-1"],
}
NO_BUILDER_FAR = {**HOSTS, "far": ["readout-0"], "near": ["readout-1", "builder-0", "builder-1"]}
NARROW = Detector(modules=2, channels=16, sample_period_ns=100_000, buffer_s=3)
WIDE = Detector(modules=400, links_per_module=1, channels=1, sample_period_ns=100_000, buffer_s=3)
SCATTERED = {"count": 10, "length": MS // 2, "modules": list(range(0, 200, 2))}
# Far longer than the buffer. Each fault ends sooner once all is saved, or the node is given up.
FAULT_S = 25


def accept_before(fault, cluster, count=1, length=50 * MS, **rest):
    """Returns the client. The builders are paused until the fault is in place, so nothing is saved before."""
    builders = cluster.pids(*cluster.names("builder"))

    def attempt():
        resume, begin = cluster.fail("pause", "the builders", pids=builders), now() + SECOND
        begins = range(begin, begin + count * 2 * length, 2 * length)
        client = cluster.client([window(f"{t}", t, t + length, send=0, **rest) for t in begins])
        eventually(lambda: len(client.heard("accepted", "refused")) >= count, "the answers")
        if not (refused := client.heard("refused")):
            fault()
        resume()
        return not refused and client

    return eventually(attempt, "all to be accepted")


def reasons(cluster, outcomes):
    assert {outcome.result for outcome in outcomes} == {"saved"}
    records = cluster.objects("get", "--run", 1, *(outcome.trigger[1] for outcome in outcomes))
    return {gap.reason for record in records for gap in gaps(record)}


def assert_outlasts(cluster, client, mend, seconds=FAULT_S):
    within(cluster.allow(seconds), lambda: client.process.poll() is not None or awaited_alarm(cluster))
    within(2 * cluster.detector.buffer_s, lambda: client.process.poll() is not None)
    mend()
    assert not reasons(cluster, client.finish())


def drop_large_incoming_packets(cluster, no_way_round=True):
    cluster.network.drop(cluster.network.others("far"), ["far"], over_bytes=1000, no_way_round=no_way_round)


def test_a_cut_for_longer_than_the_buffer_costs_no_samples(running):
    cluster = running(detector=NARROW, hosts=NO_BUILDER_FAR, isolated=True)

    def cut():
        cluster.network.split(["far"], cluster.network.others("far"))

    assert_outlasts(cluster, accept_before(cut, cluster), cluster.network.heal)


def test_runs_and_the_archive_go_on_while_a_trigger_waits(archiving):
    cluster, pair = archiving(SHORT_VOLUMES, detector=NARROW)
    pids, mends = cluster.pids("readout-0"), []
    client = accept_before(lambda: mends.append(cluster.fail("pause", "readout-0", pids=pids)), cluster)
    alarm = eventually(lambda: awaited_alarm(cluster), "the alarm")
    assert "1 trigger cannot be saved without readout-0" in alarm and "`pluck exclude` of link 0" in alarm
    assert not cluster.submit(decision("later", modules="all"))[0].last["complete"]
    cluster.spawn("pulse", "--hz", 5, "--modules", 1)
    eventually(lambda: cluster.status()["archived"], "a later record to be archived")
    earlier = len(volumes(pair[0]))
    eventually(lambda: len(volumes(pair[0])) >= earlier + 4, "more volumes")

    stop = cluster.spawn("run", "stop", stderr=subprocess.PIPE)
    assert "readout-0" in str(stop.stderr.readline())
    cluster.start_run()
    assert cluster.results(decision("in the next run", modules=[1])) == ["saved"]
    cluster.pluck("run", "roll")
    wait_until_archived(cluster, 2)
    assert stop.poll() is None

    for mend in mends:
        mend()
    (waiter,) = client.finish()
    record = cluster.record(waiter)
    assert record["complete"]
    assert stop.wait(PATIENCE_S) == 0
    wait_until_archived(cluster, 1)
    for run in (1, 2):
        assert_each_has_all(cluster, pair, run)

    shutil.rmtree(volumes(pair[0])[-1])  # Then only its own volume has its record's page.
    assert cluster.objects("get", "--archive", pair[0], "--run", *waiter.trigger) == [record]


def test_a_retry_of_a_late_record_needs_no_later_run(archiving):
    cluster, pair = archiving(detector=NARROW)
    pids, mends = cluster.pids("readout-0"), []
    client = accept_before(lambda: mends.append(cluster.fail("pause", "readout-0", pids=pids)), cluster)
    for _ in range(3):
        cluster.pluck("run", "roll")
    for run in (2, 3):
        wait_until_archived(cluster, run)
    for mend in mends:
        mend()
    (waiter,) = client.finish()
    assert cluster.results(decision("after it", modules=[1])) == ["saved"]
    cluster.pluck("run", "roll")
    wait_until_freed(cluster, "after it")

    tape = {
        volume: cluster.root / f"{folder.name}-{volume.name}"
        for folder in pair
        for volume in volumes(folder, 4)
    }
    for volume, away in tape.items():
        volume.rename(away)
    retry = window(waiter.decision.key, waiter.decision.begin, waiter.decision.end, send=0)
    again = cluster.client([retry])
    (answer,) = eventually(lambda: again.heard("saved", "refused", "unknown"), "the retry's answer")
    for volume, away in tape.items():
        away.rename(volume)
    eventually(lambda: cluster.results(retry) == ["saved"], "the retry to be known with all runs")
    assert answer["event"] == "saved"


def test_a_wrong_mtu_costs_no_samples_beside_many_new_claims(running):
    cluster = running(detector=WIDE, hosts=HOSTS, isolated=True, settings={"detector.hold_s": 10})

    def drop_and_claim():
        cluster.network.split(["far"], cluster.network.others("far"), over_bytes=1000, no_way_round=True)
        begins = range(now() + 2 * SECOND, now() + 4 * SECOND, 20 * MS)
        others = cluster.client([window(f"{t}", t, t + MS, send=0, random={"count": 100}) for t in begins])
        others.wait_for("start")

    assert_outlasts(cluster, accept_before(drop_and_claim, cluster, length=SECOND), cluster.network.heal)


def test_a_wrong_mtu_costs_no_samples_with_no_new_claims(running):
    cluster = running(detector=WIDE, hosts=NO_BUILDER_FAR, isolated=True)
    client = accept_before(lambda: drop_large_incoming_packets(cluster), cluster, **SCATTERED)
    assert_outlasts(cluster, client, cluster.network.heal, seconds=10)


def test_a_very_slow_port_costs_no_samples(running):
    """Its queue holds 20 s of packets."""
    cluster, mends = running(detector=NARROW, hosts=HOSTS, isolated=True), []
    cluster.spawn("pulse", "--hz", 50, "--before", "20ms", "--random", 1)

    def slow_down():
        mends.append(cluster.network.throttle("far", mbit=0.1, sending=True))

    assert_outlasts(cluster, accept_before(slow_down, cluster, count=20), lambda: [mend() for mend in mends])


def test_excluding_a_node_that_cannot_deliver_frees_its_triggers(running):
    cluster = running(detector=NARROW, hosts=NO_BUILDER_FAR, isolated=True)
    network = cluster.network
    cluster.spawn("pulse", "--hz", 20, "--before", "20ms", "--modules", 1)

    def drop_large_outgoing_packets():
        # It is the other hosts that would ask for small packets.
        network.drop(network.others("far"), ["far"], over_bytes=1 << 20, no_way_round=True)
        network.drop(["far"], network.others("far"), over_bytes=1000)

    client = accept_before(drop_large_outgoing_packets, cluster)
    eventually(lambda: awaited_alarm(cluster), "the node to be given up")
    cluster.pluck("exclude", "--module", 0)
    eventually(lambda: client.heard("saved"), "the trigger to be saved", cluster.allow(5))
    assert reasons(cluster, client.finish()) == {"excluded"}
    cluster.stop_run()


def test_a_stuck_bit_in_one_links_timestamps_costs_the_other_link_nothing(running):
    detector = Detector(modules=4, links_per_module=1, sample_period_ns=200_000, buffer_s=3)
    cluster = running(detector=detector, settings=UDP)
    elsewhere = Board(cluster, lambda first: [packet(2, first), packet(3, first)], readout=1)
    with Board(cluster) as board, elsewhere:
        cluster.wait_until_healthy()
        dump = cluster.client([window("dump", now(), now() + 12 * SECOND, send=0, dump=True)])
        board.packets = lambda first: [packet(0, first), packet(1, first, stamp=first | 1 << 55)]
        eventually(lambda: "ahead" in str(cluster.alarms_of("readout-0")), "the node to report the offset")
        begins = range(now() + SECOND, now() + 9 * SECOND, 100 * MS)
        assert not reasons(cluster, cluster.submit(*(window(f"{t}", t, t + MS) for t in begins)))
        assert not reasons(cluster, dump.finish())


def test_a_wrong_mtu_on_the_way_in_is_gone_round_with_many_small_windows(running):
    cluster = running(detector=WIDE, hosts=NO_BUILDER_FAR, isolated=True)
    client = accept_before(
        lambda: drop_large_incoming_packets(cluster, no_way_round=False), cluster, **SCATTERED
    )
    eventually(lambda: len(client.heard("saved")) == SCATTERED["count"], "all to be saved", cluster.allow(8))
    assert not reasons(cluster, client.finish())
