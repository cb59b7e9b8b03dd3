"""Checks every record of the stopped runs against what was sent and heard, with a process for each run."""

import itertools
import json
import multiprocessing
import subprocess
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from checker.decisions import Decision, Selections
from checker.detector import MS
from checker.history import History, Run, check_history, is_record_of
from checker.records import Gap, check_record, gaps, header
from checker.timing import DeadTime, Excuses, check_dead_times, check_lateness, is_excused
from checker.transcript import Outcome, Transcript
from checker.violation import require
from harness.cluster import Cluster
from harness.exports import comparable, exported
from harness.waiting import eventually

from .bulk import KEY_PREFIX, REFUSALS, STATES, Answers, Traffic
from .crew import archive_of

NUMBERS_IN_A_COMMAND = 5000


@dataclass
class Audit:
    cluster: Cluster
    traffic: Traffic
    answers: Answers
    excuses: Excuses
    transcripts: list[Transcript]
    dead_times: list[DeadTime]
    released: list[int]

    def read_back(self) -> History:
        """Checks the bulk load, and each run's numbers and selections. Returns the witnesses' history."""
        history = History(self.cluster.detector, self.transcripts, self.cluster.readings, is_whole=False)
        self._witnessed = {o.trigger: o.decision for o in history.outcomes() if o.trigger}
        _inherited.append(self)
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("fork")) as pool:
            runs, counts = zip(*pool.map(_read_run, self.cluster.runs))
        heard = self.answers.count_states()
        require(heard["unanswered"] == heard["accepted"] == 0, "answer", heard)
        require(sum(counts) == heard["complete"] + heard["incomplete"], "one-record", counts, heard)
        self._check_bulk_refusals()
        history.runs = dict(zip(self.cluster.runs, runs))
        status, last = self.cluster.status(), counts[-1] + len(runs[-1].listed)
        require(status["accepted"] == status["saved"] == last, "counts", last, status)
        return history

    def _check_bulk_refusals(self) -> None:
        for reason in "no_run", "paused":
            for number in self.answers.numbers_in(reason):
                times = self.traffic.send_time(number), self._heard_at(number)
                require(is_excused(reason, *times, self.dead_times), "reason", reason, number, times)

    def _heard_at(self, number: int) -> int:
        return self.traffic.origin + self.answers[number].heard_ms * MS

    def _objects(self, *arguments: object) -> Iterator[dict]:
        process = self.cluster.spawn(*arguments, "--json", stdout=subprocess.PIPE)
        yield from map(json.loads, process.stdout)
        require(process.wait() == 0, "replay" if "replay" in arguments else "durable", arguments[:3])

    def _get(self, run: int, triggers: list[int]) -> Iterator[dict]:
        for first in range(0, len(triggers), NUMBERS_IN_A_COMMAND):
            yield from self._objects("get", "--run", run, *triggers[first : first + NUMBERS_IN_A_COMMAND])

    def _read_released(self, run: int) -> list[dict]:
        """As `get` gave them before the release. Every sample is checked, since `verify` no longer can."""
        archive = archive_of(self.cluster, run)
        records = list(map(json.loads, (archive / "records.jsonl").read_text().splitlines()))
        for record in records:
            check_record(record, self.cluster.detector)
        require(exported(archive / "a", run) == comparable(records), "immutable", "the export differs", run)
        self.cluster.pluck("verify", "--run", run, expect=1 if records else None)
        packs = [self.cluster.folder(name) / "blobs" for name in self.cluster.names("storage")]
        eventually(lambda: not any(any(f.glob(f"run{run}-*")) for f in packs), f"run {run}'s packs to go")
        return records

    def _read_run(self, run: int) -> tuple[Run, int]:
        """Returns the witnesses' part of the run, and the number of other records."""
        selections, trigger = Selections(self.cluster.detector), 0
        listed, replayed, incomplete = [], [], []
        pairs = itertools.zip_longest(
            self._objects("list", "--run", run), self._objects("replay", "--run", run)
        )
        for trigger, (record, replay) in enumerate(pairs, 1):
            require(record and record["trigger"] == trigger, "numbering", run, trigger, record)
            same = replay and all(replay[n] == record[n] for n in ("trigger", "begin", "end", "modules"))
            require(same, "replay", record, replay)
            if record["key"].startswith(KEY_PREFIX):
                decision = self._check_bulk_record(record)
                incomplete += [] if record["complete"] else [trigger]
            else:
                require((run, trigger) in self._witnessed, "no-stray", record)
                decision = self._witnessed[run, trigger]
                listed.append(record)
                replayed.append(replay)
            require(selections.accept(decision, record["modules"]), "selection", record, decision)
        wanted = incomplete, [record["trigger"] for record in listed]
        if run in self.released:
            archived = self._read_released(run)
            require(len(archived) == trigger, "one-record", "released", run, len(archived), trigger)
            with_gaps, records = (iter([archived[n - 1] for n in numbers]) for numbers in wanted)
        else:
            with_gaps, records = (self._get(run, numbers) for numbers in wanted)
        for record in with_gaps:
            self._check_bulk_gaps(record)
        verified = run in self.released or self.cluster.spawn("verify", "--run", run).wait() == 0
        return Run(listed, list(records), replayed, verified), trigger - len(listed)

    def _check_bulk_record(self, record: dict) -> Decision:
        number = int(record["key"].removeprefix(KEY_PREFIX))
        answer, decision = self.answers[number], self.traffic.decision(number)
        require(
            (answer.run, answer.trigger) == (record["run"], record["trigger"]), "no-stray", record, answer
        )
        require((STATES[answer.state] == "complete") == record["complete"], "complete", record, answer)
        require(is_record_of(record, decision), "request", record, decision)
        return decision

    def _check_bulk_gaps(self, record: dict) -> None:
        accepted_at = self._heard_at(int(record["key"].removeprefix(KEY_PREFIX)))
        require(gaps(record), "complete", header(record))
        for gap in gaps(record):
            require(self.excuses.allow(gap, accepted_at), "no-gap", header(record), gap, accepted_at)


_inherited: list[Audit] = []  # by the pool's processes


def _read_run(run: int) -> tuple[Run, int]:
    return _inherited[-1]._read_run(run)


def check_witnesses(history: History, excuses: Excuses, dead_times: list[DeadTime]) -> list[Outcome]:
    outcomes = history.outcomes()
    accepted_at: dict[tuple[int, int], int] = {}
    for outcome in filter(lambda o: o.trigger, outcomes):
        at = outcome.events[0]["at"]
        accepted_at[outcome.trigger] = min(at, accepted_at.get(outcome.trigger, at))

    def may_miss(record: dict, gap: Gap) -> bool:
        return excuses.allow(gap, accepted_at[record["run"], record["trigger"]])

    check_history(history, (*REFUSALS, "conflict"), may_miss)
    check_dead_times(outcomes, dead_times)
    check_lateness(outcomes, history.detector)
    return outcomes
