"""Samples that arrive whole, in time and nearly in order are kept."""

import dataclasses

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.boards import BOOTED, FRAME, PROOF_S, SLOW, UDP, Board, frame_at, packet
from harness.passes import save
from harness.real_links import wait_for_a_complete_record
from harness.waiting import eventually, now

ONE_LINK = dataclasses.replace(SLOW, modules=1, links_per_module=1, buffer_s=20)


def test_a_lagging_link_is_waited_for_again_after_a_pause(running):
    cluster, lag = running(detector=ONE_LINK, readouts=1, settings=UDP), 12 * SECOND
    with Board(cluster, lambda first: [packet(0, first - frame_at(lag))]):
        wait_for_a_complete_record(cluster, lag)
        resume = cluster.pause("link-0")
        eventually(lambda: "no data" in str(cluster.alarms_of("readout-0")), "the link to be given up")
        begin = now() - SECOND
        resume()
        eventually(lambda: "no data" not in str(cluster.alarms_of("readout-0")), "the link to resume")
        record = save(cluster, "not yet due", begin, begin + 100 * MS)
        assert not gaps(record)


def test_queued_packets_outlast_the_first_burst_of_two_links(running):
    cluster = running(detector=dataclasses.replace(ONE_LINK, links_per_module=2), readouts=1, settings=UDP)
    sent = []

    def halves(link, first):
        return [packet(link, first + offset, FRAME // 2) for offset in (0, FRAME // 2)]

    def link_by_link(first):
        for link in (0, 1):
            board.send_together(*halves(link, first))
        return []

    def both_links_at_first(first):
        sent.append(first)
        if len(sent) > 1:
            return link_by_link(first)
        board.send_together(*halves(0, first), *halves(1, first))
        return []

    with Board(cluster) as board:
        wait_for_a_complete_record(cluster)
        board.packets = link_by_link
        resume = cluster.pause("link-0")
        board.packets = both_links_at_first
        eventually(lambda: len(sent) > 70, "more bursts than are received at once", every=0.005)
        resume()
        begin = sent[0] * SLOW.sample_period_ns
        record = save(cluster, "queued", begin, begin + 300 * MS)
    assert not gaps(record)


def test_a_reboot_costs_no_more_on_a_path_that_reorders(running):
    cluster = running(detector=ONE_LINK, readouts=1, settings=UDP)

    def backwards(first, boot=1, booted=BOOTED):
        return [
            packet(0, n, 4, boot=boot, count=n - booted) for n in reversed(range(first, first + FRAME, 4))
        ]

    with Board(cluster, backwards) as board:
        wait_for_a_complete_record(cluster)
        begin = now() + 200 * MS
        reboot = frame_at(begin)
        board.packets = lambda first: backwards(first) if first < reboot else backwards(first, 2, reboot)
        record = save(cluster, "reboot", begin, max(begin, now()) + 2 * SECOND)
    assert sum(gap.count for gap in gaps(record)) * SLOW.sample_period_ns <= 1.5 * PROOF_S * SECOND


def test_a_packet_may_be_overtaken_within_a_burst(running):
    detector = dataclasses.replace(ONE_LINK, channels=64, buffer_s=10)
    cluster, silence = running(detector=detector, readouts=1, settings=UDP), bytes(2 * 64 * FRAME)
    with Board(cluster, lambda first: [packet(0, first, payload=silence)]) as board:
        wait_for_a_complete_record(cluster)
        plain, held = board.packets, []

        def in_a_burst(first):
            held.append(first)
            if len(held) < 60:
                return []
            board.packets = plain
            return [packet(0, n, payload=silence) for n in held[1:] + held[:1]]

        board.packets = in_a_burst
        eventually(lambda: board.packets is plain, "the burst")
        begin = held[0] * SLOW.sample_period_ns
        record = save(cluster, "burst", begin, begin + 200 * MS)
    assert not gaps(record)
