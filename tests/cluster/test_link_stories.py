"""Wrong timestamps, losses, delays and repeats on real links: no wrong sample is kept, and none due lost."""

import random

import pytest

from checker.detector import MS
from harness.boards import FRAME
from harness.stories import ALWAYS, BEGIN, Stage, Story, during, frames, ms

HOUR = ms(3_600_000)
# A ring writer has no `reorder_s`.
on_each_path = pytest.mark.parametrize("reorder_s", [0.02, 0.4, None], ids=["udp", "patient udp", "writer"])


def spelt(letters):
    """A letter for each packet: stamped ahead, behind, true (.) or lost (_)."""
    story = Story()
    for place, letter in enumerate(letters):
        story.misstamp(frames(place), {"a": 28, "b": -100}.get(letter, 0) * FRAME)
    return story.lose(*(frames(place) for place, letter in enumerate(letters) if letter == "_"))


def strays_from_the_start(*first_strays):
    places = {*first_strays, 200, 201, 202, 201 + ms(90) // FRAME, *range(300, 5000, 50)}
    return Story(5000).misstamp({BEGIN + place * FRAME for place in places}, ms(90))


@on_each_path
def test_a_stray_timestamp_costs_only_its_own_packet(running, reorder_s):
    def for_a_lost_packet(ahead):
        return Story().lose(frames(ahead)).misstamp(frames(0), ahead * FRAME)

    last, piece = ms(1000) - FRAME, BEGIN + 100 * 200
    stories = {
        **{f"{lead} ms ahead": Story().misstamp(frames(0), ms(lead)) for lead in (10, 90, 60_000)},
        **{f"one in {n}": Story().misstamp(range(0, ms(200), n * FRAME), ms(90)) for n in (3, 5)},
        **{s: spelt(s) for s in ("b" * 10 + "a" + "b" * 10, "bbbb.a", "aaaa..._.a", "b" * 21, "aaaa..._..")},
        "a pair at the start": strays_from_the_start(10, 11),
        "none at the start": strays_from_the_start(),
        "the very first": strays_from_the_start(0),
        "for a lost packet": for_a_lost_packet(5),
        "for a lost packet, with its neighbour": for_a_lost_packet(6).stall(frames(-1, 2)),
        "for a lost packet, swapped": for_a_lost_packet(6).delay(frames(-1), 3.3),
        "a lagging link's last": Story(1000).queue(ALWAYS, 1280).misstamp([last], 200 * FRAME),
        "given again with other values": Story(samples=200)
        .repeat([piece], values_of=99)
        .may_lose(range(piece + 200, piece + 200 + FRAME)),
        **{
            f"a piece of 10 ms, {error} ms off": Story(samples=200).misstamp([piece], error * 20)
            for error in (10, 20, -5, -10, -15)
        },
        "a piece stamped back, among repeats": Story(samples=200).misstamp([piece], -300).repeat(ALWAYS),
    }
    Stage(running, stories, reorder_s).play()


def two_steps(first, then):
    return Story().misstamp(during(0, 300), first).misstamp(during(300, 600), then)


def back_into_holes(step, *lost_before):
    return Story().misstamp(during(0, 300), -step * FRAME).lose(*(frames(-n) for n in lost_before))


@on_each_path
def test_a_clock_that_is_wrong_for_a_while_costs_only_that_while(running, reorder_s):
    def for_50_frames(error):
        return Story().misstamp(frames(0, 50), error * FRAME)

    def briefly_back():
        return Story().misstamp(during(0, 200), -7 * FRAME)

    def with_late_copies(count):
        story = Story(3000).misstamp(during(0, 900), 15 * FRAME)
        return story.repeat_at(frames(96 - count, count), 100 * FRAME)

    holes = [(8, 20, 8), (8, 20, 15), (8, 8), (8, 14, 8, 4), (4, 6, 4), (4, 4, 3, 2), (6, 6, 5, 4)]
    corrections = [(-200, -64), (80, -64), (500, -64), (-1000, -64), (-3_600_000, -64)]
    stories = {
        "ahead": for_50_frames(28),
        "behind": for_50_frames(-10),
        "behind, three lost": for_50_frames(-10).lose(frames(25, 3)),
        "behind, one overtaken": for_50_frames(-10).delay(frames(25), 8 * 3.2),
        "behind, after a loss": briefly_back().lose(frames(-4)),
        "behind, all twice": briefly_back().repeat(ALWAYS),
        "ahead after an outage": Story(3000).lose(during(0, 1200)).misstamp(during(1200, 1400), ms(80)),
        "ahead again": Story(7000).misstamp(during(0, 1500), ms(80)).misstamp(during(6000, 6200), ms(80)),
        "ahead in every other second": Story(7000, samples=20).misstamp(
            {place for begin in (0, 2000, 4000, 6000) for place in during(begin, begin + 400)}, ms(80)
        ),
        **{f"ahead, with {count} late copies": with_late_copies(count) for count in (20, 0)},
        **{f"{first} ms, then {then}": two_steps(ms(first), ms(then)) for first, then in corrections},
        **{f"back by {hole[0]} over {hole[1:]}": back_into_holes(*hole) for hole in holes},
        **{
            f"{n} packets ahead, with a swap at the return": Story()
            .misstamp(frames(0, 25), n * FRAME)
            .swap(26 * FRAME, 27 * FRAME)
            for n in (4, 5, 6)
        },
    }
    Stage(running, stories, reorder_s).play()


@on_each_path
def test_no_delay_or_loss_hides_a_step(running, reorder_s):
    def back_as_a_delay_ends(delayed):
        """The wrong packets come just when true ones with their timestamps would, had the delay gone on."""
        return Story(4000).queue(delayed, 64).misstamp(during(1000, 1700), -ms(64))

    from_the_start, later = range(BEGIN, ms(1000)), during(0, 1000)
    stories = {
        **{
            f"{lead} ms ahead within a stall": Story()
            .misstamp(during(20, 40), ms(lead))
            .stall(during(0, 120))
            for lead in (30, 60)
        },
        "back as a delay ends": back_as_a_delay_ends(later),
        "back as the first delay ends": back_as_a_delay_ends(from_the_start),
        "back, after a loss in the delay": back_as_a_delay_ends(later).lose(during(500, 530)),
        "back, after a step in the delay": back_as_a_delay_ends(later).misstamp(during(300, 500), -ms(32)),
        "back, and further back": back_as_a_delay_ends(later).misstamp(during(1300, 1700), -ms(32)),
        "back, and then too far ahead": back_as_a_delay_ends(later).misstamp(during(1700, 3200), ms(32)),
        "ahead as a delay begins": Story(3000).misstamp(during(0, 1500), ms(64)).queue(during(0, 1500), 64),
        "back while a backlog drains": Story().misstamp(during(100, 900), -ms(50)).stall(during(0, 200)),
        "back under a loss, and a little ahead again": Story(3000)
        .misstamp(during(0, 1500), -ms(64))
        .misstamp(during(400, 1500), ms(16))
        .lose(during(-64, 0)),
        "twice at one wrong time, with a loss between": Story(3000)
        .misstamp(during(0, 700), ms(48))
        .misstamp(during(900, 1600), ms(48))
        .lose(range(ms(700) + 2 * FRAME, ms(900))),
        "a second wrong time, delayed to the pace of the first": Story(4000)
        .misstamp(during(0, 1500), ms(32))
        .misstamp(during(2000, 2500), ms(48))
        .queue(during(2000, 2500), 16),
        "back by one piece, within a step": Story(3000, samples=200)
        .misstamp(during(0, 1500), ms(64))
        .misstamp(during(500, 1500), -200),
    }
    Stage(running, stories, reorder_s).play()


def ahead_of_its_host(milliseconds, **options):
    """Its timestamps count as the true ones."""
    return Story(5000, **options).delay(ALWAYS, -milliseconds)


@on_each_path
def test_a_delay_costs_only_what_is_lost_or_late(running, reorder_s):
    def delayed(ahead_ms, delay_ms, *losses_ms):
        losses = (range(ms(at), ms(at) + 5 * FRAME) for at in losses_ms)
        return ahead_of_its_host(ahead_ms).queue(during(0, 3000), delay_ms).lose(*losses)

    def four_late(late_ms, delay_ms):
        story = Story(late_ms + 2200).queue(range(ms(late_ms - 100), ALWAYS.stop), delay_ms)
        return story.stall(frames(0, 4)).delay(frames(0, 4), late_ms - 4 * 3.2)

    def stragglers(count):
        return Story().stall(during(0, 200)).delay(frames(0, count), 3)

    stories = {
        "ahead, with a loss": delayed(20, 30, 2500),
        "not ahead": delayed(0, 30, 2500),
        "no loss": delayed(20, 30),
        "a loss at its beginning too": delayed(20, 200, 0, 2500),
        "a long loss at its end": delayed(20, 200).lose(during(2900, 3000)),
        **{f"late by {case}": four_late(*case) for case in [(1500, 30), (500, 30), (1500, 0)]},
        "two stragglers behind a backlog": stragglers(2),
        "two stragglers, and a loss": stragglers(2).lose(frames(3)),
        "stragglers for longer than reorder_s": stragglers(10),
        "three seconds given again": Story(5000).repeat_at(during(0, 3000), ms(3500)),
    }
    Stage(running, stories, reorder_s).play()


@pytest.mark.parametrize("reorder_s", [0.05, 0.4])
def test_a_path_that_reorders_costs_nothing(running, reorder_s):
    def leap(jitter_ms, seed=1):
        return Story(1500, samples=8).misstamp(during(0, 50), ms(60)).jitter(jitter_ms, seed)

    def slowly_delayed(ahead_ms, jitter_ms):
        story = ahead_of_its_host(ahead_ms, samples=8)
        for piece in story.at(during(0, 3000)):
            piece.sent += max(0, min(30 * MS, piece.sent // 2, (3000 * MS - piece.sent) // 2))
        return story.jitter(jitter_ms)

    dice = random.Random(1)
    stories = {
        **{f"a leap, seed {seed}": leap(2, seed) for seed in range(6)},
        "a leap, in order": leap(0),
        **{f"a delay, {case}": slowly_delayed(*case) for case in [(20, 8), (0, 8), (20, 0)]},
        "all twice": Story(samples=8).jitter(1).repeat(ALWAYS, lambda piece: dice.randrange(5 * MS)),
        "one in 100 overtakes": ahead_of_its_host(32).delay(range(BEGIN, ms(5000), 100 * FRAME), -32),
        "a swap after a loss in its frame": Story(samples=8).lose([0]).swap(24, 2 * FRAME),
    }
    Stage(running, stories, reorder_s).play()


@on_each_path
def test_a_reboot_or_a_correction_costs_a_fifth_of_a_second(running, reorder_s):
    """A link that is a little wrong from its start is believed, so its timestamps count as true."""

    def corrected(error_ms):
        story = Story().rename(range(BEGIN, 0), ms(error_ms))
        return story.may_lose(range(min(0, ms(error_ms)), ms(200) + FRAME))

    def rebooted():
        return Story().reboot(0, ms(200) + FRAME)

    stories = {
        **{f"corrected from {error} ms": corrected(error) for error in (-300, -64, -10, 10, 80)},
        "rebooted": rebooted(),
        "rebooted, after a silence": rebooted().lose(during(-300, 0)),
        "rebooted, and the old boot's packets come again": rebooted().repeat_at(during(-500, 0), ms(1000)),
        "rebooted an hour behind, and mended": rebooted()
        .misstamp(during(0, 800), -HOUR)
        .may_lose(during(800, 1260)),
        "rebooted ahead, and mended": rebooted()
        .misstamp(during(0, 800), ms(150))
        .may_lose(during(800, 1260)),
    }
    Stage(running, stories, reorder_s).play()
