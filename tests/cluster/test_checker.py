"""The checker has teeth: it passes a true history, and names the promise that each kind of damage breaks."""

import base64
import copy
import json

import pytest

from checker.detector import SECOND, Detector
from checker.history import History, Reading, Run, check_history, overwritten_and_never_accepted
from checker.records import Gap, header
from checker.timing import (
    DeadTime,
    Excuses,
    Heard,
    LinkStart,
    Outage,
    Silence,
    check_accepted_awaits_its_nodes,
    check_dead_times,
    check_lateness,
    not_taken_in,
)
from checker.transcript import Transcript
from checker.violation import PROMISES, Findings, Violation
from harness.stalls import busy_after_s
from soak.faults import Episode
from soak.waits import MachineStall

DETECTOR = Detector(modules=4, sample_period_ns=1000)
T = 1_800_000_000 * SECOND
FIRST = T // 1000


def moment(seconds):
    return T + round(seconds * SECOND)


def span(link, first, count):
    return {
        "first": first,
        "count": count,
        "samples": base64.b64encode(DETECTOR.values(link, first, count)).decode(),
    }


def record(trigger, key, modules):
    fragments = [
        {"link": n, "spans": [span(n, FIRST, 10)], "missing": []} for n in DETECTOR.links_of(modules)
    ]
    times = {"t": T, "begin": T - 500, "end": T + 10_000}
    return dict(run=1, trigger=trigger, key=key, **times, modules=modules, complete=True, fragments=fragments)


class Story:
    """Three accepted decisions, a refusal, and a later retry by a second client. Tests damage its parts."""

    def __init__(self):
        selectors = {
            "a": {"modules": [2, 1]},
            "b": {"sequential": {"count": 3}},
            "c": {"random": {"count": 1}},
        }
        lines = [{"key": key, "t": T, "before": 500, "after": 10_000, **s} for key, s in selectors.items()]
        self.lines = [*lines, {**lines[0], "key": "d"}]
        self.retry = dict(lines[0])
        self.records = [record(1, "a", [1, 2]), record(2, "b", [0, 1, 2]), record(3, "c", [3])]
        self.events = [event for n, key in enumerate("abc", 1) for event in self.saved(n, key, n, T + SECOND)]
        self.events.append(self.refused(4, "d", "busy", T + SECOND))
        self.retry_events = self.saved(1, "a", 1, T + 3 * SECOND)
        self.read = copy.deepcopy(self.records)
        self.spans = self.records[0]["fragments"][1]["spans"]
        self.missing = self.records[0]["fragments"][1]["missing"]
        self.exit_status, self.verified, self.replayed, self.counted = 0, True, None, None

    @staticmethod
    def saved(line, key, trigger, at):
        accepted = {"event": "accepted", "line": line, "key": key, "run": 1, "trigger": trigger, "at": at}
        return [accepted, {**accepted, "event": "saved", "complete": True}]

    @staticmethod
    def refused(line, key, reason, at):
        return {"event": "refused", "line": line, "key": key, "reason": reason, "detail": "", "at": at}

    def transcript(self, given, lines, events):
        output = [json.dumps(event) for event in [{"event": "start", "origin": 0}, *events]]
        return Transcript([(given, json.dumps(line).encode()) for line in lines], output, self.exit_status)

    def history(self):
        headers = [header(record) for record in self.records]
        count = self.counted or len(headers)
        return History(
            DETECTOR,
            [
                self.transcript(T, self.lines, self.events),
                self.transcript(T + 2 * SECOND, [self.retry], self.retry_events),
            ],
            [Reading(T + 2 * SECOND, 1, self.read)],
            {1: Run(headers, self.records, self.replayed or headers, self.verified)},
            {"accepted": count, "saved": count},
        )


def respan(*ranges, link=3):
    return lambda story: story.spans.__setitem__(slice(None), [span(link, FIRST + at, n) for at, n in ranges])


def assign(name, value):
    return lambda story: setattr(story, name, value)


def cut_a_gap(story):
    respan((0, 6))(story)
    story.missing.append({"first": FIRST + 6, "count": 4, "reason": "link_gap"})


def cut_a_listed_gap(story):
    cut_a_gap(story)
    story.records[0]["complete"] = False


def skip_a_number(story):
    for item in (story.records[2], story.read[2], story.events[4], story.events[5]):
        item["trigger"] = 4


DAMAGE = {
    "shifted sample": ("samples", lambda s: s.spans[0].update(samples=span(3, FIRST + 1, 10)["samples"])),
    "neighbour's samples": ("samples", respan((0, 10), link=2)),
    "extra sample in the bytes": (
        "samples",
        lambda s: s.spans[0].update(samples=span(3, FIRST, 11)["samples"]),
    ),
    "extra sample at the end": ("coverage", respan((0, 11))),
    "extra sample at the start": ("coverage", respan((-1, 11))),
    "shifted span": ("coverage", respan((1, 10))),
    "unlisted gap": ("coverage", respan((0, 4), (5, 5))),
    "doubled sample": ("coverage", respan((0, 5), (4, 6))),
    "unmerged spans": ("shape", respan((0, 5), (5, 5))),
    "lost fragment": ("shape", lambda s: s.records[0]["fragments"].pop()),
    "gap in a complete record": ("complete", cut_a_gap),
    "gap without a cause": ("no-gap", cut_a_listed_gap),
    "saved disagrees with the record": ("complete", lambda s: s.events[1].update(complete=False)),
    "lost record": ("one-record", lambda s: s.records.pop()),
    "doubled record": ("one-record", lambda s: s.records.append(s.records[0])),
    "second trigger for one decision": ("one-record", lambda s: s.records.append(record(4, "a", [1, 2]))),
    "record of a refused decision": ("no-stray", lambda s: s.records.append(record(4, "d", [1, 2]))),
    "skipped number": ("numbering", skip_a_number),
    "number from before it was sent": ("order", lambda s: s.lines[1].update(send=T + 2 * SECOND)),
    "wrong type": ("request", lambda s: s.records[0].update(type="beam")),
    "wrong window": ("request", lambda s: s.records[0].update(begin=T - 499)),
    "wrong listed modules": ("selection", lambda s: s.lines[1].update(sequential={"count": 2})),
    "wrong cursor": ("selection", lambda s: s.records.__setitem__(1, record(2, "b", [1, 2, 3]))),
    "wrong random count": ("selection", lambda s: s.records.__setitem__(2, record(3, "c", [2, 3]))),
    "retry gets another trigger": (
        "same-trigger",
        assign("retry_events", Story.saved(1, "a", 2, T + 3 * SECOND)),
    ),
    "retry is refused": ("retry", assign("retry_events", [Story.refused(1, "a", "busy", T + 3 * SECOND)])),
    "conflict is accepted": ("reason", lambda s: s.retry.update(type="beam")),
    "false conflict": ("reason", lambda s: s.events[-1].update(reason="conflict")),
    "false too_late": ("reason", lambda s: s.events[-1].update(reason="too_late")),
    "refusal without a cause": ("reason", lambda s: s.events[-1].update(reason="paused")),
    "invalid line is accepted": ("reason", lambda s: s.lines[0].update(before=-1)),
    "accepted and never saved": ("answer", lambda s: s.events.pop(1)),
    "saved without accepted": ("answer", lambda s: s.events.pop(0)),
    "line without an answer": ("answer", lambda s: s.events.pop()),
    "time as a double": ("events", lambda s: s.events[0].update(at=float(T))),
    "wrong exit status": ("exit-status", assign("exit_status", 2)),
    "record changed after a read": ("immutable", lambda s: s.read.__setitem__(2, record(3, "c", [0]))),
    "reader misses a saved record": ("durable", lambda s: s.read.pop()),
    "record gone after a read": ("durable", lambda s: s.read.append(record(4, "e", [0]))),
    "replay differs": ("replay", lambda s: setattr(s, "replayed", [*s.read[:2], record(3, "c", [0])])),
    "verify fails": ("verify", assign("verified", False)),
    "status miscounts": ("counts", assign("counted", 4)),
}


def test_a_true_history_passes():
    check_history(Story().history(), refusals=("busy",))


@pytest.mark.parametrize("name", DAMAGE)
def test_damage_is_found(name):
    promise, damage = DAMAGE[name]
    story = Story()
    damage(story)
    with pytest.raises(Violation) as found:
        check_history(story.history(), refusals=("busy", "conflict", "too_late"))
    assert found.value.promise == promise


def test_every_promise_has_been_seen_to_fail():
    in_tests_of_their_own = {"wait", "claimed"}
    assert {promise for promise, _ in DAMAGE.values()} | in_tests_of_their_own == set(PROMISES)


@pytest.mark.filterwarnings("ignore:a stall of")
@pytest.mark.parametrize(
    "reason, overload_s, answered_s, settings, allowed",
    [
        ("busy", (-2, 0.5), 1, {}, True),
        ("busy", (-5, -2.1), 1, {}, False),
        ("busy", (1.1, 4), 1, {}, False),
        ("paused", (-2, 0.5), 1, {}, False),
        ("busy", (-2, 0.5), 60, {}, False),
        ("busy", (-2, 0.5), 1, {"admission.max_wait_s": 600}, False),
        ("busy", (-2, 0.5), 1, {"admission.max_wait_s": 600, "detector.hold_s": 1}, True),
    ],
)
def test_a_machine_that_stood_still_excuses_only_the_overload_of_that_time(
    reason, overload_s, answered_s, settings, allowed
):
    story = Story()
    story.events[-1].update(reason=reason, at=moment(answered_s))
    history = story.history()
    history.overloads, history.busy_after_s = [tuple(map(moment, overload_s))], busy_after_s(settings)
    with Findings().collecting() as findings:
        check_history(history)
    assert [kind for kind, _ in findings.grouped()] == ([] if allowed else ["reason"])


def story_with_a_gap(reason):
    story = Story()
    cut_a_listed_gap(story)
    story.missing[0]["reason"] = reason
    story.read = copy.deepcopy(story.records)
    story.events[1]["complete"] = story.retry_events[1]["complete"] = False
    return story


def any_gap(record, gap):
    return True


def test_a_listed_gap_passes_where_the_fault_allows_it():
    check_history(story_with_a_gap("link_gap").history(), refusals=("busy",), may_miss=any_gap)


@pytest.mark.parametrize("may_miss", [overwritten_and_never_accepted, any_gap])
@pytest.mark.parametrize(
    "first_s, retry_s, promised, broken",
    [
        (11, 11, None, []),
        (9, 11, None, ["no-gap"]),
        (11, 9, None, ["no-gap"]),
        (11, 11, "first", ["no-gap"]),
        (11, 11, "retry", ["no-gap"]),
    ],
)
def test_no_fault_excuses_overwriting_what_a_client_was_promised(
    may_miss, first_s, retry_s, promised, broken
):
    story = story_with_a_gap("overwritten")
    for name, events, second in ("first", story.events, first_s), ("retry", story.retry_events, retry_s):
        for event in events[:2]:
            event["at"] = moment(second)
        if name != promised:
            events.pop(0)
    with Findings().collecting() as findings:
        check_history(story.history(), refusals=("busy",), may_miss=may_miss)
    assert [kind.split()[0] for kind, _ in findings.grouped()] == broken


@pytest.mark.parametrize(
    "modules, sent_s, accepted_s, saved_s, allowed",
    [
        ([1, 3], 3, 4, 9, False),
        ([1, 3], 3, 4, 5, False),
        ([2, 3], 3, 4, 9, True),
        ([1, 3], 1.9, 4, 9, True),
        ([1, 3], 3, 8.1, 9, True),
        ([1, 3], 3, 4, 4.01, True),
    ],
)
def test_accepted_awaits_a_silent_node_or_the_record(modules, sent_s, accepted_s, saved_s, allowed):
    heard = Heard(*map(moment, (sent_s, accepted_s, saved_s)))
    with Findings().collecting() as findings:
        check_accepted_awaits_its_nodes(modules, heard, [Silence(range(4), moment(2), moment(8))], DETECTOR)
    assert [kind for kind, _ in findings.grouped()] == ([] if allowed else ["claimed"])


@pytest.mark.parametrize(
    "link, reason, outage_s, allowed",
    [
        (3, "link_gap", (-1, 1), True),
        (4, "link_gap", (-1, 1), False),
        (3, "overwritten", (-1, 1), False),
        (3, "link_gap", (2, 3), False),
        (3, "link_gap", (-3, -2), False),
    ],
)
def test_a_link_s_outage_costs_only_the_samples_of_that_time(link, reason, outage_s, allowed):
    may_miss = not_taken_in(Outage("link", range(4), *map(moment, outage_s)), DETECTOR)
    assert may_miss({}, Gap(link, FIRST, 10, reason)) == allowed


@pytest.mark.parametrize("sent_s, allowed", [(1, True), (3, False)])
def test_a_node_that_is_back_is_not_unreachable_for_a_late_decision(sent_s, allowed):
    excuses = Excuses(DETECTOR, [Outage("readout", range(4), moment(-12), moment(1))], [])
    heard = Heard(moment(sent_s), moment(4), moment(4))
    assert excuses.allow(Gap(3, FIRST, 10, "readout_unreachable"), heard) == allowed


@pytest.mark.parametrize(
    "back_s, saved_s, episodes_s, lost_ms, allowed",
    [
        (9.1, 10.1, [], 0, False),
        (9.1, 10.1, [], 450, True),
        (8.9, 10.1, [], 5000, False),
        (9.6, 10.1, [], 0, True),
        (12, 17, [], 0, True),
        (12, 72, [], 0, False),
        (12, 20, [], 3000, True),
        (12, 32, [(0, 12), (16, 30)], 0, True),
        (12, 72, [(0, 12), (16, 30), (33, 70)], 0, False),
    ],
)
def test_a_node_is_given_up_only_in_an_outage_as_long_as_the_buffer(
    back_s, saved_s, episodes_s, lost_ms, allowed
):
    outage = Outage("readout", range(4), moment(0), moment(back_s))
    episodes = [Episode(moment(begin), moment(end), []) for begin, end in episodes_s]
    excuses = Excuses(DETECTOR, [outage], [], episodes, [MachineStall(moment(9), moment(14), lost_ms)])
    heard = Heard(moment(-1), moment(saved_s), moment(saved_s))
    assert excuses.allow(Gap(3, FIRST, 10, "readout_unreachable"), heard) == allowed


@pytest.mark.parametrize(
    "reason, accepted_s, outage, allowed",
    [
        ("overwritten", 11, None, False),
        ("overwritten", 9, None, False),
        ("overwritten", 9, ("readout", range(4), 8, 12), False),
        ("overwritten", 9, ("readout", range(3), 8, 12), False),
        ("overwritten", 7, ("readout", range(4), 8, 12), False),
        ("overwritten", 1, ("readout", range(4), 4, 11), False),
        ("overwritten", 1, ("readout", range(4), 9, 11), False),
        ("overwritten", 1, ("readout", range(4), 6, 9.5), False),
        ("overwritten", 1, ("readout", range(4), 8, 15), False),
        ("overwritten", 8.5, ("readout", range(4), 9, 11), False),
        ("overwritten", 1, ("readout", range(4), 7, 12), False),
        ("overwritten", 9, ("readout", range(4), 5, 7), False),
        ("overwritten", 1, ("readout", range(4), 12, 13), False),
        ("overwritten", 1, ("readout", range(4), 5, 7), False),
        ("readout_unreachable", 11, None, False),
        ("readout_unreachable", 1, ("readout", range(4), 0, 4), False),
        ("readout_unreachable", 1, ("readout", range(4), 0, 11), True),
        ("readout_unreachable", 1, ("readout", range(4), 2, 13), False),
        ("readout_unreachable", 9, ("readout", range(4), 8, 12), False),
        ("link_gap", 1, ("link", range(4), -1, 1), True),
        ("link_gap", 1, ("link", range(4), 2, 3), False),
        ("link_gap", 1, ("readout", range(4), -1, 1), False),
        ("link_gap", 1, ("power", range(4), 2, 3), True),
        ("excluded", 1, ("readout", range(4), 0, 11), False),
        ("link_gap", 1, ("readout", range(4), 0, 11), False),
        ("link_gap", 1, ("power", range(4), -3, -2), False),
        ("link_gap", 1, ("power", range(4), 12, 13), False),
    ],
)
def test_a_gap_needs_the_cause_that_it_names(reason, accepted_s, outage, allowed):
    outages = [Outage(*outage[:2], moment(outage[2]), moment(outage[3]))] if outage else []
    heard = Heard(moment(0), moment(accepted_s), moment(15))
    assert Excuses(DETECTOR, outages, []).allow(Gap(3, FIRST, 10, reason), heard) == allowed


@pytest.mark.parametrize("saved_s, allowed", [(11, True), (9, False)])
def test_a_trigger_that_was_never_accepted_may_lack_what_has_left_the_buffer(saved_s, allowed):
    heard = Heard(moment(0), moment(saved_s), moment(saved_s), is_unpromised=True)
    assert Excuses(DETECTOR, [], []).allow(Gap(3, FIRST, 10, "overwritten"), heard) == allowed


@pytest.mark.parametrize(
    "role, reason, outage_s, writing_s, saved_s, allowed",
    [
        ("power", "link_gap", (2, 3), 3.5, 4, True),
        ("power", "link_gap", (2, 3), 3.5, 1.9, False),
        ("power", "overwritten", (2, 3), 3.5, 4, True),
        ("power", "overwritten", (2, 3), 3.5, 1.9, False),
        ("power", "readout_unreachable", (2, 14), 14.5, 13, True),
        ("power", "readout_unreachable", (2, 14), 14.5, 11, False),
        ("power", "readout_unreachable", (2, 3), 3.5, 13, False),
        ("power", "readout_unreachable", (-12, -0.9), -0.5, 1, True),
        ("power", "readout_unreachable", (-12, -1.1), 0.1, 1, False),
        ("power", "link_gap", (-2, -0.5), -0.1, 1, False),
        ("power", "link_gap", (-3, -1.1), 0.1, 1, False),
        ("link", "link_gap", (-2, -0.5), 0.1, 1, True),
        ("link", "link_gap", (-2, -0.5), -0.1, 1, False),
    ],
)
def test_an_outage_costs_no_saved_record_and_no_sample_once_it_is_over(
    role, reason, outage_s, writing_s, saved_s, allowed
):
    starts = [
        LinkStart(range(4), moment(-60)),
        LinkStart(range(4), moment(writing_s)),
        LinkStart(range(3), moment(-1)),
    ]
    excuses = Excuses(DETECTOR, [Outage(role, range(4), *map(moment, outage_s))], starts)
    assert excuses.allow(Gap(3, FIRST, 10, reason), Heard(moment(0), moment(0.5), moment(saved_s))) == allowed


def test_only_a_retry_may_be_accepted_late():
    story = Story()
    story.retry["send"] = T + 20 * SECOND
    check_lateness(story.history().outcomes(), DETECTOR)
    story.lines[0]["send"] = T + 20 * SECOND
    with pytest.raises(Violation, match="it is too late"):
        check_lateness(story.history().outcomes(), DETECTOR)


def test_nothing_is_accepted_while_the_run_is_surely_paused():
    outcomes, before, after = Story().history().outcomes(), T - 60 * SECOND, T + 60 * SECOND
    check_dead_times(outcomes, [DeadTime("paused", before, after, after, after)])
    with pytest.raises(Violation, match="no run is running"):
        check_dead_times(outcomes, [DeadTime("paused", before, before, after, after)])


def test_samples_follow_the_formula_across_the_32_bit_boundary():
    def mix(x):
        x %= 2**32
        x = (x ^ x >> 16) * 0x85EBCA6B % 2**32
        x = (x ^ x >> 13) * 0xC2B2AE35 % 2**32
        return x ^ x >> 16

    def value(n, channel):
        a = mix(n % 2**32 + mix((n >> 32) + mix(5 + mix(DETECTOR.seed))))
        return 2032 + (mix(a + channel) >> 27)

    assert mix(1) == 0x514E28B7
    first = 400_000 * 2**32 - 3
    values = [value(n, channel) for n in range(first, first + 6) for channel in range(DETECTOR.channels)]
    assert DETECTOR.values(5, first, 6) == b"".join(v.to_bytes(2, "little") for v in values)


@pytest.mark.parametrize(
    "begin, end, samples",
    [(0, 1000, [0]), (0, 1001, [0, 1]), (1, 1000, []), (999, 2000, [1]), (1000, 1001, [1])],
)
def test_windows_are_half_open(begin, end, samples):
    assert list(DETECTOR.samples_in(begin, end)) == samples


def collect(story):
    with Findings().collecting() as findings:
        check_history(story.history(), refusals=("busy", "conflict", "too_late"))
    return {kind: tally.count for (kind, _), tally in findings.grouped().items()}


def test_a_true_history_has_no_findings():
    assert collect(Story()) == {}


@pytest.mark.parametrize("name", DAMAGE)
def test_damage_is_found_when_findings_are_collected(name):
    promise, damage = DAMAGE[name]
    story = Story()
    damage(story)
    assert promise in {kind.split()[0] for kind in collect(story)}


def test_one_violation_hides_no_other():
    story = story_with_a_gap("link_gap")
    for damaged in story.records[1:]:
        damaged["fragments"][0]["spans"] = [span(99, FIRST, 10)]
    story.read, story.verified = copy.deepcopy(story.records), False
    assert collect(story) == {"no-gap link_gap": 1, "samples": 2, "verify": 1}
