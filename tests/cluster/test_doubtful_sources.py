"""Sources that contradict each other, misstamp or lose a packet cost samples of their own, and no more."""

import base64
import subprocess
import time

from checker.detector import MS, SECOND, Detector
from checker.records import Gap, gaps
from harness.client import window
from harness.cluster import BINARY
from harness.waiting import now
from test_link_faults import EXTERNAL, FRAME, SLOW, UDP, Board, frame_at, packet, read, wait_for_samples


def records_from(cluster, begins, length):
    outcomes = cluster.submit(*(window(str(begin), begin, begin + length) for begin in begins))
    return [cluster.record(outcome) for outcome in outcomes]


def test_no_complete_record_has_samples_of_two_boards(running):
    """Each board is the quicker for every other frame, as two boards on one clock may be."""
    boards = (0, 3)

    def packets(first):
        both = [packet(0, first, values_of=board) for board in boards]
        return [*(both if first // FRAME % 2 else reversed(both)), packet(1, first)]

    def is_of_one_board(record):
        (span,) = record["fragments"][0]["spans"]
        return base64.b64decode(span["samples"]) in [
            SLOW.values(b, span["first"], span["count"]) for b in boards
        ]

    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        board.packets = packets
        time.sleep(2)  # The first second may be dropped as a wrong clock.
        records = records_from(cluster, range(now(), now() + 5 * SECOND, 250 * MS), 20 * MS)
    mixed = [record["key"] for record in records if record["complete"] and not is_of_one_board(record)]
    assert not mixed


def test_a_ring_writers_brief_leaps_give_no_wrong_samples(running, cleanup):
    """See misstamping_writer.cpp."""
    detector = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=50_000)
    cluster = running(detector=detector, readouts=1, settings=EXTERNAL)
    writer = subprocess.Popen([BINARY.with_name("misstamping_writer"), cluster.config])
    cleanup.callback(cleanup.enter_context(writer).kill)
    wait_for_samples(cluster)
    first = (now() // (2 * SECOND) + 2) * 2 * SECOND
    records = records_from(cluster, range(first + 100 * MS, first + 6 * SECOND, 2 * SECOND), 300 * MS)
    spans = [span for record in records for span in record["fragments"][0]["spans"]]
    wrong = [span["first"] for span in spans if any(base64.b64decode(span["samples"]))]
    assert not wrong


def test_a_lost_packet_costs_only_its_own_samples(running):
    cluster = running(detector=SLOW, settings=UDP)
    count, lost = 8, None

    def packets(first):
        parts = [part for part in range(first, first + FRAME, count) if part != lost]
        return [*(packet(0, part, count, board=5) for part in parts), packet(1, first)]

    with Board(cluster, packets):
        wait_for_samples(cluster)
        lost = frame_at(now() + SECOND)
        begin = lost * SLOW.sample_period_ns - 50 * MS
        record = read(cluster, begin, begin + 100 * MS)
    assert gaps(record) == [Gap(0, lost, count, "link_gap")]
