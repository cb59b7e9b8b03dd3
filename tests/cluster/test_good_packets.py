"""True samples that come out of order, seldom or from the first of two sources, and must all be kept."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor

from checker.detector import MS, SECOND
from checker.records import Gap, gaps
from harness.waiting import eventually, now, sleep_until
from test_link_faults import (
    EXTERNAL,
    FRAME,
    SLOW,
    UDP,
    Board,
    frame_at,
    packet,
    read,
    ring_writer,
    wait_for_samples,
)

PERIOD = SLOW.sample_period_ns
PATIENT = {**UDP, "links.reorder_s": 0.4}


def test_a_packet_may_overtake_others_on_a_link_whose_clock_is_ahead(running):
    cluster = running(detector=SLOW, settings=PATIENT)

    def packets(first):
        """The clock is 64 ms ahead. Packets take 32 ms, but one in a hundred takes no time."""
        fast, slow = first + 20 * FRAME, first + 10 * FRAME
        due = [frame for frame in (fast, slow) if (frame // FRAME % 100 == 0) == (frame == fast)]
        return [packet(1, first), *(packet(0, frame) for frame in due)]

    with Board(cluster, packets):
        wait_for_samples(cluster)
        assert gaps(read(cluster, now() + 500 * MS, now() + 2 * SECOND)) == []


def test_a_swap_after_a_loss_in_its_frame_costs_nothing_more(running):
    cluster = running(detector=SLOW, settings=PATIENT)
    count = 8
    with Board(cluster, lambda first: [packet(link, first, board=1) for link in (0, 1)]) as board:
        wait_for_samples(cluster)
        lost = frame_at(now() + 500 * MS)
        one, other = lost + 3 * count, lost + 2 * FRAME
        swapped = {one: other, other: one}
        board.packets = lambda first: [
            packet(1, first, board=1),
            *(
                packet(0, swapped.get(n, n), count, board=1)
                for n in range(first, first + FRAME, count)
                if n != lost
            ),
        ]
        record = read(cluster, (lost - FRAME) * PERIOD, (lost + 5 * FRAME) * PERIOD)
    assert gaps(record) == [Gap(0, lost, count, "link_gap")]


def test_a_loss_on_a_link_with_long_packets_costs_only_that_packet(running):
    """A packet lasts 1.6 s. So the link may miss one, but cannot wait for a further one as well."""
    detector = dataclasses.replace(SLOW, sample_period_ns=8 * PERIOD)
    cluster = running(detector=detector, settings={**UDP, "detector.link_wait_s": 4.4})
    count, period = 4096, detector.sample_period_ns
    first = now() // period // FRAME * FRAME - count
    lost = first + 4 * count
    with Board(cluster, lambda first: []) as board, ThreadPoolExecutor() as pool:
        record = pool.submit(read, cluster, (lost - FRAME) * period, (lost + count + FRAME) * period)
        for begin in range(first, lost + 3 * count, count):
            sleep_until((begin + count) * period)
            for link in (1,) if begin == lost else (0, 1):
                board.send(packet(link, begin, count))
        assert gaps(record.result()) == [Gap(0, lost, count, "link_gap")]


def test_a_second_source_is_refused_also_while_the_cluster_is_down(running):
    cluster = running(detector=SLOW, settings=EXTERNAL)
    log = cluster.root / "writer.txt"
    with ring_writer(cluster.config, log) as first:
        wait_for_samples(cluster)
        cluster.down()
        eventually(lambda: "nobody reads" in log.read_text(), "the source to notice")
        with ring_writer(cluster.config, cluster.root / "second.txt") as second:
            eventually(lambda: first.poll() is not None or second.poll() is not None, "one source to end")
            assert (first.poll(), second.poll()) == (None, 1)
        cluster.up()
        wait_for_samples(cluster)
