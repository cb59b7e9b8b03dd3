"""UDP links whose timestamps leap, and a receiver whose kernel queue is too short."""

import os
import subprocess

import pytest

from checker.detector import MS
from checker.records import Gap, gaps
from harness.cluster import BINARY
from harness.waiting import now, sleep_until
from test_link_faults import (
    FAST_UDP,
    FRAME,
    FULL_RATE,
    SLOW,
    UDP,
    Board,
    frame_at,
    packet,
    read,
    wait_for_alarm,
    wait_for_samples,
)

PERIOD = SLOW.sample_period_ns


@pytest.fixture
def udp(running):
    return running(detector=SLOW, settings=UDP)


def time_of(first):
    return (first + FRAME) * PERIOD


def send_with_fault(cluster, shift, frames, instead={}):
    """Sends 0.5 s of link 0 and then that many frames with a wrong clock, and returns where they begin.

    `instead` gives, for some places among those frames, the places that are sent in their turn.
    The sender is part of the premise: if it was held up, it starts again further on.
    """
    with Board(cluster, lambda first: [packet(1, first)]) as board:
        first = frame_at(now())
        for _ in range(20):
            wrong = range(first + 160 * FRAME, first + (160 + frames) * FRAME, FRAME)
            late = []
            for frame in range(first, wrong.stop + 110 * FRAME, FRAME):
                sleep_until(time_of(frame))
                place = (frame - wrong.start) // FRAME
                for sent in (wrong.start + other * FRAME for other in instead.get(place, [place])):
                    board.send(packet(0, sent, stamp=sent + shift * FRAME if sent in wrong else None))
                late.append(now() - time_of(frame))
            first = frame + FRAME
            if max(late) < 60 * MS:
                return wrong.start
    pytest.skip("this machine cannot send in real time")


@pytest.mark.parametrize("shift", [28, -10], ids=["ahead", "behind"])
def test_a_clock_that_is_wrong_for_a_while_costs_only_that_while(udp, shift):
    frames = 50
    wrong = send_with_fault(udp, shift, frames)
    record = read(udp, (wrong - 10 * FRAME) * PERIOD, (wrong + 90 * FRAME) * PERIOD)
    assert gaps(record) == [Gap(0, wrong, frames * FRAME, "link_gap")]
    wait_for_alarm(udp, "wrong timestamp", "link 0")


@pytest.mark.parametrize(
    "instead", [{25: [], 26: [], 27: []}, {25: [], 33: [33, 25]}], ids=["three lost", "one overtaken"]
)
def test_a_clock_that_went_back_is_not_believed_after_a_loss_or_a_swap(udp, instead):
    frames = 50
    wrong = send_with_fault(udp, -10, frames, instead)
    record = read(udp, (wrong - 10 * FRAME) * PERIOD, (wrong + 90 * FRAME) * PERIOD)
    assert gaps(record) == [Gap(0, wrong, frames * FRAME, "link_gap")]


def test_a_misstamped_packet_does_not_take_a_lost_ones_place(running):
    cluster = running(detector=SLOW, settings={**UDP, "links.reorder_s": 0.4})
    with Board(cluster) as board:
        wait_for_samples(cluster)
        wrong = frame_at(now() + 500 * MS)
        lost = wrong + 5 * FRAME
        board.packets = lambda first: [
            *([] if first == lost else [packet(0, first, stamp=lost if first == wrong else None)]),
            packet(1, first),
        ]
        record = read(cluster, (wrong - FRAME) * PERIOD, (lost + 2 * FRAME) * PERIOD)
    assert gaps(record) == [Gap(0, wrong, FRAME, "link_gap"), Gap(0, lost, FRAME, "link_gap")]


def test_a_lagging_links_last_packet_is_dropped_if_it_leaps(running):
    cluster = running(detector=SLOW, settings={**UDP, "detector.link_wait_s": 0.5})
    behind, leap = 400 * FRAME, 200 * FRAME
    with Board(cluster, lambda first: [packet(1, first)]) as board:
        frame, sent_at = frame_at(now()), []
        while len(sent_at) < 3 or sent_at[-1] < sent_at[1] + 500 * MS:
            sleep_until(time_of(frame))
            board.send(packet(0, frame - behind))
            sent_at.append(now())
            frame += FRAME
        last = frame_at(now()) - behind
        board.send_together(packet(0, last - FRAME), packet(0, last, stamp=last + leap))
        wait_for_alarm(cluster, "wrong timestamp", "link 0")
        assert not read(cluster, (last + leap) * PERIOD, (last + leap + FRAME) * PERIOD)["complete"]


@pytest.mark.parametrize("command", [["check"], ["up", "--detach"], ["node", "link-0"]], ids=lambda c: c[0])
def test_a_queue_that_is_too_short_for_the_rate_is_refused(configured, command):
    with open("/proc/sys/net/core/rmem_max") as setting:
        if int(setting.read()) > 32 << 20:
            pytest.skip("rmem_max is large enough here")
    cluster = configured(detector=FULL_RATE, readouts=1, settings=FAST_UDP)
    without_privilege = ["setpriv", "--bounding-set=-net_admin"] if os.geteuid() == 0 else []
    done = subprocess.run(
        [*without_privilege, BINARY, *command, "-c", cluster.config],
        capture_output=True,
        text=True,
        timeout=60,
        env={**os.environ, "PLUCK_TEST": str(cluster.root)},
    )
    assert done.returncode == 1 and "sysctl -w net.core.rmem_max=67108864" in done.stdout + done.stderr
    assert not cluster.processes()
    cluster.down()  # Frees the rings, which a node that is started by hand leaves.
