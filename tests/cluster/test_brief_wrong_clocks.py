"""A UDP link's clock is wrong beside some other mishap, and no record gets its samples."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.waiting import now
from test_link_faults import FRAME, SLOW, UDP, Board, frame_at, packet, read, wait_for_samples

# Far less than the second after which a clock is believed, also if the sender is held up.
BRIEFLY = 200 * MS


@pytest.fixture
def udp(running):
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        yield cluster, board


def frames(begin, length):
    return range(frame_at(begin), frame_at(begin + length))


def send(board, shifts, copies=lambda first: 1):
    """`shifts` has ranges of link 0's frames, and how far their timestamps are out."""

    def packets(first):
        shift = sum(shift for wrong, shift in shifts.items() if first in wrong)
        return [*[packet(0, first, stamp=first + shift)] * copies(first), packet(1, first)]

    board.packets = packets


def assert_no_wrong_samples(cluster, begin):
    """Reading checks every value."""
    assert not read(cluster, begin, begin + 50 * MS)["complete"]


def test_packets_that_came_too_early_are_dropped_also_after_a_pause_of_their_receiver(udp):
    cluster, board = udp
    pids = cluster.pids("link-0")
    send(board, {frames(now(), 3600 * SECOND): frame_at(2 * SECOND)})
    time.sleep(1.5)
    paused = now()
    resume = cluster.fail("pause", "link-0", pids=pids)
    time.sleep(2.5)
    resume()
    time.sleep(1)  # A link that counts as stalled is not waited for.
    assert_no_wrong_samples(cluster, paused + 2200 * MS)


def test_a_clock_that_is_briefly_ahead_when_its_link_returns_is_not_believed(udp):
    cluster, board = udp
    returns = now() + 2 * SECOND
    outage = frames(returns - 1200 * MS, 1200 * MS)
    send(board, {frames(returns, BRIEFLY): frame_at(80 * MS)}, lambda first: first not in outage)
    assert_no_wrong_samples(cluster, returns + 120 * MS)


def test_a_brief_leap_is_not_believed_after_a_long_one_was(udp):
    cluster, board = udp
    earlier = now() + SECOND
    later = earlier + 6 * SECOND
    send(board, dict.fromkeys([frames(earlier, 1500 * MS), frames(later, BRIEFLY)], frame_at(80 * MS)))
    assert_no_wrong_samples(cluster, later + 120 * MS)


@pytest.mark.parametrize("mishap", ["a loss before", "repeats"])
def test_a_brief_step_back_is_seen(udp, mishap):
    cluster, board = udp
    begin = now() + SECOND
    lost = frame_at(begin) - 4 * FRAME
    copies = {"a loss before": lambda first: first != lost, "repeats": lambda first: 2}[mishap]
    send(board, {frames(begin, BRIEFLY): -7 * FRAME}, copies)
    assert_no_wrong_samples(cluster, begin + 80 * MS)
