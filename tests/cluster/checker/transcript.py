"""Turns what one `pluck submit` was given and what it printed into one outcome for each line."""

import json
from collections import defaultdict
from dataclasses import dataclass

from .decisions import Decision, parse_decision
from .violation import require, separately

REFUSALS = ("invalid", "conflict", "no_run", "paused", "too_large", "too_late", "busy", "prescaled")
_ACCEPTED = {"line": int, "key": str, "run": int, "trigger": int, "at": int}
FIELDS = {
    "start": {"origin": int},
    "accepted": _ACCEPTED,
    "saved": {**_ACCEPTED, "complete": bool},
    "refused": {"line": int, "reason": str, "detail": str, "at": int},
    "unknown": {"line": int, "at": int},
}


@dataclass
class Transcript:
    lines: list  # (when the client was given it, its bytes)
    output: list  # lines of standard output
    exit_status: int
    may_time_out: bool = False


@dataclass
class Outcome:
    decision: Decision | None
    sent: int  # the client cannot have sent it earlier
    events: list

    @property
    def last(self):
        return self.events[-1]

    @property
    def result(self):
        """`saved`, `unknown`, or the reason for the refusal."""
        return self.last.get("reason", self.last["event"])

    @property
    def trigger(self):
        """(run, trigger), if it got a number."""
        first = self.events[0]
        return (first["run"], first["trigger"]) if first["event"] in ("accepted", "saved") else None

    @property
    def is_promised(self):
        """Whether it heard `accepted`, so that its samples must be kept."""
        return self.events[0]["event"] == "accepted"

    @property
    def wait(self):
        return self.last["at"] - max(self.sent, self.decision.end)


def outcomes(transcript, detector):
    """In the order of the lines, without the blank ones."""
    events = [parse_event(text) for text in transcript.output]
    starts = [place for place, event in enumerate(events) if event["event"] == "start"]
    require(starts == [0], "events", events[:3], transcript.exit_status)
    by_line = defaultdict(list)
    for event in events[1:]:
        by_line[event["line"]].append(event)
    found = []
    for number, (given, text) in enumerate(transcript.lines, 1):
        if text.strip():
            decision = parse_decision(text, events[0]["origin"], detector)
            outcome = Outcome(decision, max(given, decision.send if decision else 0), by_line.pop(number, []))
            with separately(outcome.sent):
                _check_answer(outcome, text, transcript.may_time_out)
                found.append(outcome)
    with separately():
        require(not by_line, "answer", "events for no line", dict(by_line))
    results = {outcome.result for outcome in found}
    allowed = {2} if "invalid" in results else {1} if "unknown" in results else {0}
    with separately():
        require(transcript.exit_status in allowed, "exit-status", transcript.exit_status, results)
    return found


def parse_event(text):
    try:
        event = json.loads(text)
        sound = all(type(event[name]) is kind for name, kind in FIELDS[event["event"]].items())
    except (ValueError, KeyError, TypeError):
        sound = False
    require(sound and event.get("reason", "busy") in REFUSALS, "events", text)
    return event


def _check_answer(outcome, text, may_time_out):
    allowed = [["accepted", "saved"], ["refused"]]
    if outcome.events and outcome.last.get("complete") is False:
        allowed += [["saved"]]
    if may_time_out:
        allowed += [["unknown"], ["accepted", "unknown"]]
    require([event["event"] for event in outcome.events] in allowed, "answer", outcome.events, text)
    if outcome.decision is None:
        require(outcome.result == "invalid", "reason", "the line is invalid", outcome.events, text)
        return
    require(all(event.get("key") == outcome.decision.key for event in outcome.events), "answer", outcome)
    if outcome.result == "saved":
        require(outcome.trigger == (outcome.last["run"], outcome.last["trigger"]), "same-trigger", outcome)
        require(outcome.events[0]["at"] <= outcome.last["at"], "answer", outcome)
