"""A link whose clock or count stays wrong: its gap, its alarm, and each way to bring it back."""

import random
import re
import time

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.boards import (
    FRAME,
    SLOW,
    UDP,
    Board,
    frame_at,
    packet,
    read,
    true_packets,
    wait_for_alarm,
    wait_for_samples,
    with_link_0_off,
)
from harness.client import window
from harness.clocks import HOUR, why_missing
from harness.stories import ALWAYS, BEGIN, Stage, Story, during, frames, ms
from harness.waiting import eventually, now

LASTS_MS = 8000


def paths():
    """Sound links, on paths that repeat, delay and lose packets."""

    def sound(**options):
        return Story(LASTS_MS + 5000, **options)

    def with_repeats():
        story = sound()
        for place in range(100, ms(LASTS_MS + 5000) // FRAME, 250):
            story.repeat_at(frames(place - 3, 4), place * FRAME)
        return story

    def busy(delay_ms, lost):
        """In each 0.8 s a queue delays the packets for half the time, and overflows once."""
        laps = range(0, ms(LASTS_MS + 5000) // FRAME, 250)
        story = sound().queue({place for lap in laps for place in frames(lap + 50, 125)}, delay_ms)
        return story.lose(*(frames(lap + 100, lost) for lap in laps))

    dice = random.Random(1)
    return {
        "plain": sound(),
        "doubled": sound(samples=8).jitter(1).repeat(ALWAYS, lambda piece: dice.randrange(5 * MS)),
        "repeats": with_repeats(),
        **{f"busy {case}": busy(*case) for case in [(20, 5), (0, 5), (20, 0)]},
    }


def stepped(step):
    """The paths with a step of 50 ms ahead, a plain one with a step back, and the paths with none."""
    stories = {f"ahead, {name}": step(story, ms(50)) for name, story in paths().items()}
    stories["back"] = step(Story(LASTS_MS + 5000), ms(-300))
    return range(len(stories)), {**stories, **paths()}


def links_to_trust(cluster):
    advised = re.findall(r"pluck trust((?: --link \d+)+)", " ".join(cluster.alarms_of("readout-0")))
    return {int(link) for link in re.findall(r"\d+", " ".join(advised))}


def await_alarm(cluster, links):
    """It is critical, and advises to trust only links that are out."""
    advised = eventually(lambda: links_to_trust(cluster), "the advice to trust", cluster.allow(4))
    assert advised <= set(links) and "readout_trouble" in cluster.status()["alarm_kinds"]


@pytest.mark.parametrize("remedy", ["mended clock", "reboot"])
def test_a_lasting_step_is_a_gap_until_the_board_is_put_right(running, remedy):
    def step(story, error):
        story.misstamp(during(0, LASTS_MS), error)
        return story.reboot(ms(LASTS_MS)) if remedy == "reboot" else story

    links, stories = stepped(step)
    stage = Stage(running, stories, 0.2)

    def meanwhile():
        stage.wait_until(1000)
        await_alarm(stage.cluster, links)
        stage.wait_until(LASTS_MS + 2000)
        assert not links_to_trust(stage.cluster)

    stage.play(meanwhile)


def test_a_lasting_step_is_a_gap_until_it_is_trusted(running):
    links, stories = stepped(lambda story, error: story.rename(range(0, ALWAYS.stop), error))
    stage = Stage(running, stories, 0.2)

    def meanwhile():
        stage.wait_until(1000)
        await_alarm(stage.cluster, links)
        asked = stage.place_now()
        stage.cluster.pluck("trust", *(word for link in links for word in ("--link", link)))
        for story in list(stories.values())[: len(links)]:
            story.must_lose(range(0, asked - ms(400))).may_lose(range(0, stage.place_now() + ms(100)))

    stage.play(meanwhile)


@pytest.mark.parametrize("mishap", ["pause link-0", "kill link-0", "kill readout-0", "kill link-0 readout-0"])
def test_no_restart_or_pause_lets_a_wrong_time_in(running, mishap):
    """The mishap lasts from 1.5 s to 4 s, and the clocks are wrong until 6 s."""
    fault, *victims = mishap.split()

    def wrong(begin_ms, error_ms):
        story = Story(8000).misstamp(during(begin_ms, 6000), ms(error_ms))
        return story.may_lose(during(1300, 6000)) if fault == "kill" and "link-0" in victims else story

    stories = {f"{error} ms from {at}": wrong(at, error) for error in (2000, 64, -64) for at in (0, 3000)}
    stories["back as a delay ends"] = wrong(5500, -64).queue(during(0, 5500), 64)
    stage = Stage(running, stories, 0.02)
    pids = stage.cluster.pids(*victims)

    def meanwhile():
        stage.wait_until(1500)
        bring_back = stage.cluster.fail(fault, *victims, pids=pids)
        stage.wait_until(4000)
        bring_back()

    stage.play(meanwhile)


@pytest.mark.timed  # A packet that leaves 150 ms late has a true timestamp.
def test_a_board_that_boots_ahead_is_not_believed_while_its_packets_wait_for_the_receiver(running):
    def ahead(error_ms):
        return Story(5000).misstamp(range(BEGIN, ms(3000)), ms(error_ms)).may_lose(during(3000, 3460))

    stage = Stage(running, {f"{error} ms": ahead(error) for error in (150, 500, 2000)}, 0.02)
    resume = stage.cluster.pause("link-0")

    def meanwhile():
        stage.wait_until(2000)
        resume()

    stage.play(meanwhile)


def test_a_step_is_not_forgotten_when_the_boards_packets_come_from_another_port(running):
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        board.packets = with_link_0_off(-300 * MS)
        time.sleep(0.5)
    with Board(cluster, board.packets) as board:
        wait_for_alarm(cluster, "link 0", "behind", "after a step")
        assert {gap.link for gap in fresh_gaps(cluster)} == {0}
        board.packets = true_packets
        time.sleep(0.5)
        assert fresh_gaps(cluster) == []


@pytest.fixture
def sending(running):
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        yield cluster, board


def fresh_gaps(cluster):
    return gaps(read(cluster, now(), now() + 50 * MS))


def test_explain_blames_the_step_and_trust_refuses_what_no_trigger_could_use(sending):
    cluster, board = sending
    cluster.pluck("trust", "--link", 0)  # It is believed already, and this must not cover a later step.
    board.packets = with_link_0_off(50 * MS)
    wait_for_alarm(cluster, "link 0", "ahead", "pluck trust --link 0")
    record = read(cluster, now(), now() + 50 * MS)
    assert not record["fragments"][0]["spans"] and why_missing(cluster, record["key"])[0] == "wrong_clock"
    for packets in (with_link_0_off(HOUR), with_link_0_off(-HOUR), lambda first: [packet(1, first)]):
        board.packets = packets
        time.sleep(0.5)
        cluster.pluck("trust", "--link", 0, expect=1)
    board.packets = with_link_0_off(50 * MS)  # Nor must a refused command.
    time.sleep(0.5)
    assert {gap.link for gap in fresh_gaps(cluster)} == {0}
    board.packets = true_packets
    time.sleep(0.5)
    assert fresh_gaps(cluster) == []


@pytest.mark.parametrize("boot", [1, 0], ids=["the same boot", "a lower boot"])
def test_a_board_that_forgets_its_boot_number_is_out_until_it_is_trusted(sending, boot):
    cluster, board = sending
    booted = frame_at(now())
    board.packets = lambda first: [
        packet(0, first, boot=boot, count=max(0, first - booted)),
        packet(1, first),
    ]
    wait_for_alarm(cluster, "count of link 0", "pluck trust --link 0")
    assert {gap.link for gap in fresh_gaps(cluster)} == {0}
    cluster.pluck("trust", "--link", 0)
    assert fresh_gaps(cluster) == []


def test_a_replay_is_no_wrong_clock(running):
    """After an outage the link gives old samples again, with their true timestamps."""
    cluster = running(detector=SLOW, readouts=1, settings=UDP)
    with Board(cluster) as board:
        time.sleep(6)
        board.packets = lambda first: [packet(0, first - frame_at(5 * SECOND)), packet(1, first)]
        alarms, end = [], now() + 4 * SECOND
        while now() < end:
            alarms += cluster.alarms_of("readout-0")
            time.sleep(0.1)
        board.packets = true_packets
        record = read(cluster, end - SECOND, end - 900 * MS)
    assert "clock" not in str(alarms) and why_missing(cluster, record["key"])[0] != "wrong_clock"


@pytest.mark.parametrize("leader_dies", [True, False])
def test_explain_forgets_a_clock_that_was_mended_in_a_takeover(running, leader_dies):
    """A link's clock is put right while no node leads. Later the link loses one packet."""
    cluster = running(detector=SLOW, settings=UDP)
    with Board(cluster) as board:
        wait_for_samples(cluster)
        leader = cluster.pids(cluster.leader())
        board.packets = with_link_0_off(-HOUR)
        wait_for_alarm(cluster, "link 0", "behind")
        time.sleep(1)
        if leader_dies:
            cluster.fail("kill", "leader", pids=leader)
        board.packets = true_packets
        time.sleep(4)
        lost_at = now() + 500 * MS
        board.packets = lambda first: true_packets(first)[1 if first == frame_at(lost_at) else 0 :]
        read(cluster, lost_at - 50 * MS, lost_at + 50 * MS)
    (explanation,) = cluster.objects("explain", 1)
    (missing,) = explanation["missing"]
    assert missing["cause"] == "link_gap"


@pytest.mark.parametrize("command", ["roll", "stop"])
def test_explain_names_a_wrong_clock_that_is_found_after_a_roll(running, command):
    """A link's clock jumps an hour back, and the run is rolled while a trigger waits for that link."""
    cluster = running(detector=SLOW, settings={**UDP, "detector.link_wait_s": 4})
    with Board(cluster) as board:
        wait_for_samples(cluster)
        board.packets = with_link_0_off(-HOUR)
        time.sleep(0.2)
        client = cluster.client()
        client.feed(window("a", now(), now() + 10 * MS))
        client.wait_for("accepted")
        cluster.pluck("run", command)
        client.finish()
        time.sleep(1.5)
    (explanation,) = cluster.objects("explain", "--run", 1, 1)
    (missing,) = explanation["missing"]
    assert missing["cause"] == "wrong_clock"
