"""Checks all that clients sent, heard and read, and what the cluster holds in the end, against the promises.

Times are those of the clients' clock, which they all share. Two things count as ordered only if the first was
heard before the second can have been sent, so no race between clients is taken for a fault.
"""

import functools
import itertools
import math
import warnings
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field

from .decisions import Selections
from .detector import SECOND, Detector
from .records import check_gaps, check_record, had_left_the_buffer, header
from .transcript import outcomes
from .violation import require, separately

NORMAL_AGAIN = 2 * SECOND  # after an overload


@dataclass
class Reading:
    """The output of one `list` or `get` that succeeded."""

    began: int
    run: int
    records: list
    asked: Collection | None = None  # None for the whole run


@dataclass
class Run:
    """What the commands say about a run once it has stopped."""

    listed: list
    records: list
    replayed: list
    verified: bool


@dataclass
class History:
    detector: Detector
    transcripts: list = field(default_factory=list)
    readings: list = field(default_factory=list)
    runs: dict = field(default_factory=dict)
    status: dict | None = None
    # If not, the runs lack other clients' records, and the caller checks numbers, selections and counts.
    is_whole: bool = True
    # (begin, end) of each time that the test's machine itself stood still for 2 s or more.
    overloads: list = field(default_factory=list)
    # No shorter one can fill the backlog or the hold areas.
    busy_after_s: float = 0

    def outcomes(self):
        return list(self._outcomes)

    @functools.cached_property
    def _outcomes(self):
        return [outcome for transcript in self.transcripts for outcome in outcomes(transcript, self.detector)]

    def records(self):
        """By (run, trigger)."""
        return {
            (number, record["trigger"]): record for number, run in self.runs.items() for record in run.records
        }


def no_gap(record, gap):
    return False


def overwritten_and_never_accepted(record, gap):
    """For a stall that delays the claims. check_history() itself allows no other `overwritten`."""
    return gap.reason == "overwritten"


def check_history(history, refusals=(), may_miss=no_gap, loses_rings=False):
    """`refusals` are the reasons that the scenario can cause, and `may_miss` says which gaps it can.

    Unless it `loses_rings`, no sample may be `overwritten` if any client heard `accepted` of its trigger,
    nor if it was in the buffer at the first answer.
    """
    heard = history.outcomes()
    valid = [outcome for outcome in heard if outcome.decision]
    first_accepted = _check_retries(valid)
    if not loses_rings:
        may_miss = _keeping_what_was_claimed(may_miss, valid, first_accepted, history.detector)
    for number, run in history.runs.items():
        _check_run(number, run, history.detector, may_miss, first_accepted)
    records = history.records()
    decisions = _check_records_match_decisions(valid, records)
    if history.is_whole:
        _check_sequence(records, decisions, history.detector)
    _check_order(valid)
    for outcome in heard:
        if outcome.last["event"] == "refused":
            with separately(outcome.sent):
                can_apply = outcome.result in refusals or _met_an_overload(outcome, history)
                require(can_apply, "reason", f"only {refusals} can apply", outcome)
                _check_reason(outcome, first_accepted, history.detector)
    _check_readings(history.readings, valid, records)
    if history.runs and history.is_whole:
        with separately():
            count = len(history.runs[max(history.runs)].records)
            require(
                history.status["accepted"] == history.status["saved"] == count,
                "counts",
                count,
                history.status,
            )


def _met_an_overload(refused, history):
    """It warns, since the probe also stands still if it is Pluck that blocks the disk."""
    least = {"busy": history.busy_after_s * SECOND, "too_late": 0}.get(refused.result, math.inf)
    for begin, end in history.overloads:
        last_sent = end + NORMAL_AGAIN
        is_in_time = refused.sent <= last_sent and begin <= refused.last["at"] <= last_sent + (end - begin)
        if is_in_time and end - begin >= least:
            warnings.warn(f"a stall of {(end - begin) / SECOND:.1f} s excuses `{refused.result}`")
            return True
    return False


def _check_retries(valid):
    """Returns, for each key and time, the outcome that was the first to hear its number."""
    first_accepted = {}
    for outcome in sorted((o for o in valid if o.trigger), key=lambda o: o.events[0]["at"]):
        first = first_accepted.setdefault(outcome.decision.identity, outcome)
        with separately(outcome.sent):
            require(outcome.trigger == first.trigger, "same-trigger", first, outcome)
            require(
                outcome.decision.request == first.decision.request,
                "reason",
                "a conflict passed",
                first,
                outcome,
            )
    return first_accepted


def _check_reason(outcome, first_accepted, detector):
    decision, at = outcome.decision, outcome.last["at"]
    if decision is None:
        return
    if outcome.result == "invalid":
        require(decision.end > outcome.sent + 10 * SECOND, "reason", "the line is valid", outcome)
        return
    if outcome.result == "too_late":
        require(decision.end <= at - detector.buffer_ns, "reason", "it is not too late", outcome)
    accepted = first_accepted.get(decision.identity)
    differs = accepted is not None and accepted.decision.request != decision.request
    if outcome.result == "conflict":
        require(differs, "reason", "there is nothing to conflict with", outcome, accepted)
    elif accepted and accepted.events[0]["at"] < outcome.sent:
        require(False, "reason" if differs else "retry", accepted, outcome)


def _keeping_what_was_claimed(may_miss, valid, first_accepted, detector):
    promised = {outcome.decision.identity for outcome in valid if outcome.is_promised}

    def may_miss_unclaimed(record, gap):
        identity = record["key"], record["t"]
        first = first_accepted.get(identity)
        was_claimed = identity in promised or (
            first and not had_left_the_buffer(gap, first.events[0]["at"], detector)
        )
        return not (was_claimed and gap.reason == "overwritten") and may_miss(record, gap)

    return may_miss_unclaimed


def _check_run(number, run, detector, may_miss, first_accepted):
    for records in (run.listed, run.records):
        doubled = [trigger for trigger, times in Counter(r["trigger"] for r in records).items() if times > 1]
        with separately():
            require(not doubled, "one-record", "doubled", number, doubled)
            require(all(record["run"] == number for record in records), "request", "from another run", number)
    for record in run.records:
        accepted = first_accepted.get((record["key"], record["t"]))
        at = accepted.events[0]["at"] if accepted else record["t"]
        with separately(at):
            check_record(record, detector)
            check_gaps(record, may_miss, at)
    with separately():
        require(not any("fragments" in record for record in run.listed), "shape", "list shows fragments")
    listed = sorted(map(header, run.listed), key=lambda record: record["trigger"])
    _require_same(listed, [header(record) for record in run.records], "immutable", number)
    _require_same(_selections(run.replayed), _selections(run.records), "replay", number)
    with separately():
        require(run.verified, "verify", number)


def _selections(records):
    return sorted((r["trigger"], r["begin"], r["end"], r["modules"]) for r in records)


def _require_same(these, those, promise, run):
    for this, that in itertools.zip_longest(these, those):
        with separately():
            require(this == that, promise, run, this, that)


def _check_records_match_decisions(valid, records):
    """Returns the decision of each record."""
    decisions = {}
    for outcome in valid:
        if outcome.trigger:
            with separately(outcome.sent):
                record = records.get(outcome.trigger)
                require(record, "one-record", "lost", outcome)
                decisions[outcome.trigger] = outcome.decision
                require(is_record_of(record, outcome.decision), "request", header(record), outcome)
                require(
                    outcome.last.get("complete", record["complete"]) == record["complete"],
                    "complete",
                    outcome,
                )
    unanswered = {o.decision.identity: o.decision for o in valid if o.result == "unknown"}
    seen = set()
    for trigger, record in sorted(records.items()):
        identity = record["key"], record["t"]
        with separately(record["t"]):
            require(identity not in seen, "one-record", "two triggers for one decision", header(record))
            seen.add(identity)
            decision = decisions.setdefault(trigger, unanswered.get(identity))
            require(decision and is_record_of(record, decision), "no-stray", header(record))
    return decisions


def is_record_of(record, decision):
    same = all(record[name] == getattr(decision, name) for name in ("key", "t", "begin", "end"))
    return same and record.get("type", "") == decision.type


def _check_sequence(records, decisions, detector):
    selections, counts = defaultdict(lambda: Selections(detector)), Counter()
    for (run, trigger), record in sorted(records.items()):
        counts[run] += 1
        with separately(record["t"]):
            require(trigger == counts[run], "numbering", header(record))
            if decision := decisions.get((run, trigger)):
                is_right = selections[run].accept(decision, record["modules"])
                require(is_right, "selection", header(record), decision)


def _check_order(valid):
    first_sent = {}
    for outcome in sorted(valid, key=lambda o: o.sent):
        first_sent.setdefault(outcome.decision.identity, outcome.sent)
    latest = 0  # of the first tries of all triggers with lower numbers
    for outcome in sorted((o for o in valid if o.trigger), key=lambda o: o.trigger):
        with separately(outcome.sent):
            require(latest <= outcome.events[0]["at"], "order", latest, outcome)
        latest = max(latest, first_sent[outcome.decision.identity])


def _check_readings(readings, valid, records):
    known_saved = {}
    for outcome in valid:
        if outcome.result == "saved":
            known_saved[outcome.trigger] = min(outcome.last["at"], known_saved.get(outcome.trigger, 2**63))
    for reading in readings:
        seen = {record["trigger"] for record in reading.records}
        with separately(reading.began):
            require(len(seen) == len(reading.records), "one-record", "a reader saw one twice", reading.run)
        for record in reading.records:
            with separately(reading.began):
                final = records.get((reading.run, record["trigger"]))
                require(final, "durable", "read once, and gone in the end", header(record))
                view = (lambda whole: whole) if "fragments" in record else header
                require(view(record) == view(final), "immutable", record, final)
        asked = (
            [t for run, t in known_saved if run == reading.run] if reading.asked is None else reading.asked
        )
        for trigger in asked:
            if known_saved.get((reading.run, trigger), 2**63) < reading.began:
                with separately(reading.began):
                    require(trigger in seen, "durable", reading.run, trigger, reading.began)
