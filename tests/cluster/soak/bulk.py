"""The bulk load. It is too large to keep as text, so each decision is a function of its number, and what
the client heard about it is a few bytes in a file."""

import json
import math
import mmap
import multiprocessing
import pickle
import random
import struct
import subprocess
import threading
from collections import Counter, defaultdict
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np

from checker.decisions import Decision, parse_decision
from checker.detector import MS, SECOND, US, Detector
from checker.transcript import parse_event
from checker.violation import Findings, require, separately
from harness.cluster import Cluster
from harness.waiting import now, sleep_until

KEY_PREFIX = "bulk-"
FINDINGS = "bulk-findings.pickle"
PATTERN_S = 5
# In a third of the seconds, all triggers come in the first twentieth.
SPILL_CYCLE_S, SPILLS_IN_CYCLE, SPILL_SQUEEZE = 15, 5, 20
REFUSALS = ("busy", "too_late", "no_run", "paused")
STATES = ("unanswered", "accepted", "complete", "incomplete", *REFUSALS)


def has_spill(second: int) -> bool:
    return second % SPILL_CYCLE_S < SPILLS_IN_CYCLE


def _ms_after(origin: int, time: int) -> int:
    """Rounded up."""
    return -((origin - time) // MS)


class Pattern(NamedTuple):
    offset: int  # of the send time, in its second
    lateness: int
    shape: Decision  # at time 0
    text: str  # the line's window and selector


def _draw_selector(rng: random.Random, detector: Detector, popularity: list[float]) -> dict:
    count = min(1 + int(rng.expovariate(1 / 3)), 10)
    modules = rng.choices(range(detector.modules), cum_weights=popularity, k=count)
    hits = [{"link": module * detector.links_per_module, "t": 0, "charge": 900} for module in modules]
    selectors: list[dict] = [
        {"modules": modules},
        {"activity": {"hits": hits, "neighbours": 0}},
        {"random": {"count": count}},
        {"sequential": {"count": count}},
        {"modules": "all"},
    ]
    return rng.choices(selectors, weights=[500, 299, 100, 100, 1])[0]


class Traffic:
    """Much like the `mixed` benchmark: uneven, with all selectors, and 1% of it up to 2 s late."""

    def __init__(self, detector: Detector, rate_hz: int, seconds: int, seed: int) -> None:
        self.rate_hz, self.seconds, self.buffer_ns = rate_hz, seconds, detector.buffer_ns
        self.origin = 0  # until start()
        rng, popularity = random.Random(seed), [1.0]
        for rank in range(2, detector.modules + 1):
            popularity.append(popularity[-1] + 1 / rank)
        self._patterns = []
        for _ in range(PATTERN_S):
            for offset in sorted(rng.randrange(SECOND) for _ in range(rate_hz)):
                window = {"before": round(50 * US * rng.lognormvariate(0, 0.5)), "after": 0}
                text = json.dumps({**window, **_draw_selector(rng, detector, popularity)})[1:]
                shape = parse_decision(('{"key":"","t":0,' + text).encode(), 0, detector)
                lateness = rng.randrange(2 * SECOND) if rng.random() < 0.01 else 0
                self._patterns.append(Pattern(offset, lateness, shape, text))

    def __len__(self) -> int:
        return self.rate_hz * self.seconds

    def pattern(self, number: int) -> Pattern:
        return self._patterns[number % len(self._patterns)]

    def send_time(self, number: int) -> int:
        second, offset = number // self.rate_hz, self.pattern(number).offset
        return self.origin + second * SECOND + (offset // SPILL_SQUEEZE if has_spill(second) else offset)

    def send_times_ms(self) -> np.ndarray:
        """Of all decisions, after the origin."""
        cycle_s = math.lcm(PATTERN_S, SPILL_CYCLE_S)
        cycle = [_ms_after(self.origin, self.send_time(n)) for n in range(cycle_s * self.rate_hz)]
        begins = np.arange(0, self.seconds, cycle_s, dtype=np.int32) * 1000
        return np.add.outer(begins, np.array(cycle, np.int32)).ravel()[: len(self)]

    def line(self, number: int) -> str:
        pattern, send = self.pattern(number), self.send_time(number)
        return f'{{"key":"{KEY_PREFIX}{number}","t":{send - pattern.lateness},"send":{send},{pattern.text}\n'

    def decision(self, number: int) -> Decision:
        pattern, send = self.pattern(number), self.send_time(number)
        t, shape = send - pattern.lateness, pattern.shape
        key = f"{KEY_PREFIX}{number}"
        return Decision(key, t, t + shape.begin, t, send, "", shape.selector, shape.argument)


class Answer(NamedTuple):
    state: int  # in STATES
    run: int
    trigger: int
    heard_ms: int  # when it was accepted or refused, after the origin
    saved_ms: int = 0
    is_unpromised: bool = False  # It was saved, and never called accepted.


class Answers:
    """What the client heard, by the decision's number."""

    FORMAT = struct.Struct("<BHIII?")

    def __init__(self, path: Path, count: int) -> None:
        with open(path, "a+b") as file:
            file.truncate(count * self.FORMAT.size)
            self._bytes = mmap.mmap(file.fileno(), 0)

    def __getitem__(self, number: int) -> Answer:
        return Answer(*self.FORMAT.unpack_from(self._bytes, number * self.FORMAT.size))

    def __setitem__(self, number: int, answer: Answer) -> None:
        self.FORMAT.pack_into(self._bytes, number * self.FORMAT.size, *answer)

    def numbers_in(self, state: str) -> list[int]:
        return np.flatnonzero(self.are(state)).tolist()

    def _column(self, name: str) -> np.ndarray:
        fields = [(field, f"<{code}") for field, code in zip(Answer._fields, self.FORMAT.format[1:])]
        return np.frombuffer(self._bytes, fields)[name]

    def last_heard_ms(self) -> np.ndarray:
        return np.maximum(self._column("heard_ms"), self._column("saved_ms")).astype(np.int32)

    def are(self, state: str) -> np.ndarray:
        return self._column("state") == STATES.index(state)

    def count_states(self) -> dict[str, int]:
        return {state: np.count_nonzero(self.are(state)) for state in STATES}


def start(cluster: Cluster, traffic: Traffic, answers: Answers) -> BaseProcess:
    """Returns the process that plays it. Call it before this process has threads."""
    traffic.origin = now() + 3 * SECOND
    submit = cluster.spawn("submit", "-", "--origin", 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    arguments = traffic, answers, submit.stdin, submit.stdout, cluster.root
    player = multiprocessing.get_context("fork").Process(target=_play, args=arguments, daemon=True)
    player.start()
    submit.stdin.close()
    submit.stdout.close()
    return player


def findings_of_player(root: Path) -> Findings:
    return pickle.loads((root / FINDINGS).read_bytes())


def _play(traffic: Traffic, answers: Answers, lines: IO[bytes], events: IO[bytes], root: Path) -> None:
    """Feeds a `pluck submit -`."""
    threading.Thread(target=_feed, args=(traffic, lines), daemon=True).start()
    with Findings().collecting() as findings:
        _listen(traffic, answers, events, root / "waits.jsonl")
    (root / FINDINGS).write_bytes(pickle.dumps(findings))


def _listen(traffic: Traffic, answers: Answers, events: IO[bytes], waits_path: Path) -> None:
    """Writes a line about each second once all of it has been answered."""
    waits: dict[int, list[int]] = defaultdict(list)
    refusals: Counter[int] = Counter()
    require(parse_event(next(events))["event"] == "start", "events")
    with open(waits_path, "w", buffering=1) as file:
        for event in map(parse_event, events):
            number = event["line"] - 1
            second = number // traffic.rate_hz
            with separately(event["at"]):
                answers[number] = _next_answer(answers[number], event, traffic.origin)
                if event.get("reason") == "too_late":
                    require(traffic.decision(number).end + traffic.buffer_ns <= event["at"], "reason", event)
            if event["event"] == "saved":
                waits[second].append(event["at"] - traffic.send_time(number))
            elif event["event"] == "refused":
                refusals[second] += 1
            if len(waits[second]) + refusals[second] == traffic.rate_hz:
                print(json.dumps(_summary(second, sorted(waits.pop(second)), refusals[second])), file=file)


def _feed(traffic: Traffic, pipe: IO[bytes]) -> None:
    with pipe:
        for second in range(traffic.seconds):
            sleep_until(traffic.origin + (second - 1) * SECOND)
            numbers = range(second * traffic.rate_hz, (second + 1) * traffic.rate_hz)
            pipe.write("".join(map(traffic.line, numbers)).encode())
            pipe.flush()


def _next_answer(answer: Answer, event: dict, origin: int) -> Answer:
    kind, heard_ms = event["event"], _ms_after(origin, event["at"])
    require(event["key"] == f"{KEY_PREFIX}{event['line'] - 1}", "answer", event)
    if kind == "saved" and not event["complete"] and STATES[answer.state] == "unanswered":
        return Answer(STATES.index("incomplete"), event["run"], event["trigger"], heard_ms, heard_ms, True)
    require(
        STATES[answer.state] == ("accepted" if kind == "saved" else "unanswered"), "answer", answer, event
    )
    if kind == "accepted":
        return Answer(STATES.index(kind), event["run"], event["trigger"], heard_ms)
    if kind == "saved":
        require(
            (answer.run, answer.trigger) == (event["run"], event["trigger"]), "same-trigger", answer, event
        )
        state = STATES.index("complete" if event["complete"] else "incomplete")
        return answer._replace(state=state, saved_ms=heard_ms)
    require(event.get("reason") in REFUSALS, "reason", event)
    return Answer(STATES.index(event["reason"]), 0, 0, heard_ms)


def _summary(second: int, waits: list[int], refused: int) -> dict:
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
    quantiles = {name: waits[int(share * (len(waits) - 1))] / MS for name, share in shares.items() if waits}
    return {"second": second, "refused": refused, **quantiles}
