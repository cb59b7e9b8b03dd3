"""Samples that come from outside: over UDP, or from a program that writes the rings itself."""

import base64
import random
import struct
import subprocess
import time

import numpy as np
import pytest

from checker.detector import MS, SECOND
from checker.records import Gap, check_record, gaps
from harness.boards import FRAME, SLOW, Board, Sender, introduce, packet, sealed, values, wait_for_alarm
from harness.client import window
from harness.cluster import BINARY
from harness.real_links import DETECTOR
from harness.waiting import eventually, now

UDP = {"links.source": "udp", "links.reorder_s": 1, "detector.link_wait_s": 30}


def garbage_for(first):
    """None of them may pass for that frame of link 0, or disturb the frames around it."""
    wrong = packet(0, first, values_of=1)
    return [
        b"",
        random.Random(first).randbytes(300),
        wrong[:-9],
        wrong[:54] + bytes([wrong[54] ^ 1]) + wrong[55:],
        *(sealed(wrong[:4] + struct.pack("<H", version) + wrong[6:-4]) for version in (0, 1, 2, 4)),
        sealed(wrong[:-8]),
        packet(0, first, payload=bytes(6 * FRAME)),
        packet(0, first + FRAME * 10**6),
        packet(0, first, values_of=1, count=2**64 - 1),
        packet(0, first, values_of=1, boot=2**64 - 1),
        packet(0, first, values_of=1, boot=0),
        packet(0, first, 0, stamp=2**64 - FRAME),
        packet(0, first, stamp=2**63),
        packet(2, first),
        packet(2**32 - 1, first),
    ]


@pytest.fixture
def udp(running):
    return running(detector=DETECTOR, settings=UDP)


@pytest.fixture
def sender(udp):
    """To link-0, which has the links of module 0."""
    with Sender(udp) as sender:
        yield sender


def send(sender, datagrams):
    for datagram in datagrams:
        sender.send(datagram)


def past_frames(cluster, sender, count):
    start = (now() - SECOND) // DETECTOR.sample_period_ns // FRAME - count
    introduce(cluster, sender, [0, 1], start * FRAME)
    return [(start + n) * FRAME for n in range(count)]


def read(cluster, first, end):
    """The checked record of those samples of module 0."""
    period = DETECTOR.sample_period_ns
    record = cluster.record(*cluster.submit(window("a", first * period, end * period)))
    check_record(record, DETECTOR)
    return record


def test_loss_is_an_exact_gap_and_disorder_and_garbage_do_no_harm(udp, sender):
    frames = past_frames(udp, sender, 40)
    lost = {(0, frames[7]), (0, frames[8]), (0, frames[20]), (1, frames[1])}
    datagrams = [packet(link, first) for link in (0, 1) for first in frames if (link, first) not in lost]
    datagrams += datagrams[::5] + garbage_for(frames[20]) + [packet(1, frames[30], 3 * FRAME)]
    random.Random(1).shuffle(datagrams)
    send(sender, datagrams)
    wanted = [Gap(0, frames[7], 2 * FRAME, "link_gap"), Gap(0, frames[20], FRAME, "link_gap")]
    wanted.append(Gap(1, frames[1], FRAME, "link_gap"))
    assert gaps(read(udp, frames[0] + 5, frames[-1] + 9)) == wanted

    send(sender, [packet(0, frames[7]), packet(0, frames[3], values_of=1)])  # Too late to change anything.
    assert gaps(read(udp, frames[0], frames[-1])) == wanted
    udp.stop_run()
    (report,) = udp.objects("verify", "--run", 1)
    assert report["ok"] and not report["values_checked"]


def test_a_restarted_receiver_keeps_what_it_had_written(udp, sender):
    frames = past_frames(udp, sender, 12)
    send(sender, [packet(link, first) for first in frames[:4] for link in (0, 1)])
    assert not gaps(read(udp, frames[0], frames[4]))
    udp.kill("link-0")
    udp.up()
    send(
        sender,
        [packet(0, frames[2], values_of=1)]
        + [packet(link, first) for first in frames[6:] for link in (0, 1)],
    )
    assert gaps(read(udp, frames[1], frames[-1])) == [
        Gap(link, frames[4], 2 * FRAME, "link_gap") for link in (0, 1)
    ]


@pytest.mark.parametrize("version, board", [(1, b""), (2, struct.pack("<Q", 1))], ids=["1", "2"])
def test_packets_of_an_earlier_version_are_refused_with_the_upgrade_step(running, version, board):
    def packets(first):
        header = struct.pack("<4sHHIIQ", b"PLNK", version, SLOW.channels, 0, FRAME, first)
        return [sealed(header + board + values(0, first, FRAME)), packet(1, first)]

    cluster = running(detector=SLOW, settings={"links.source": "udp"})
    with Board(cluster, packets):
        wait_for_alarm(cluster, "link 0", "version 3")
        record = cluster.record(*cluster.submit(window("a", now() + 500 * MS, now() + 600 * MS)))
    assert [bool(fragment["spans"]) for fragment in record["fragments"]] == [False, True]


def test_the_receiver_listens_on_loopback_only(udp):
    port = udp.nodes()["readout-0"]["port"]
    with open("/proc/net/udp") as table:
        bound = [line.split()[1] for line in table if line.split()[1].endswith(f":{port:04X}")]
    assert bound == [f"0100007F:{port:04X}"]


@pytest.mark.parametrize("loss", [0, 0.1])
def test_the_simulator_sends_every_sample_that_it_does_not_lose(udp, loss):
    udp.spawn("send-links", "--loss", loss, "--reorder", 0.2, "--duplicate", 0.2)
    udp.wait_until_healthy()
    with udp.load(rate_hz=100) as load:
        load.run_for(1)
    history = udp.check(may_miss=lambda record, gap: loss and gap.reason == "link_gap")
    assert any(map(gaps, history.runs[1].records)) == bool(loss)


def test_an_outside_program_writes_the_rings(running, cleanup):
    cluster = running(detector=DETECTOR, settings={"links.source": "external"})
    assert cluster.nodes()["link-0"]["pid"] is None
    command = [BINARY.with_name("ring_writer"), cluster.config, "0"]
    cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
    eventually(lambda: "readout-0" not in cluster.status()["not_ready"], "samples to flow")
    time.sleep(0.1)
    record = cluster.record(*cluster.submit(window("a", now(), now() + 50 * MS)))
    assert record["complete"]
    for fragment in record["fragments"]:
        (span,) = fragment["spans"]
        ramp = np.arange(span["first"], span["first"] + span["count"]) % 4096
        assert base64.b64decode(span["samples"]) == ramp.repeat(DETECTOR.channels).astype("<u2").tobytes()
    assert subprocess.run(command, capture_output=True).returncode == 1, "a second writer was let in"
    assert cluster.verifies(1)
