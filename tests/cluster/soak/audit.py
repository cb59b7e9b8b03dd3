"""Checks every record of the stopped runs against what was sent and heard, with a process for each run."""

import itertools
import json
import multiprocessing
import re
import subprocess
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import datetime

from checker.decisions import Selections
from checker.detector import MS
from checker.history import History, Run, check_history, is_record_of
from checker.records import Gap, check_gaps, check_record, gaps, header
from checker.timing import (
    DeadTime,
    Excuses,
    Heard,
    LinkStart,
    Silence,
    check_accepted_awaits_its_nodes,
    check_dead_times,
    check_lateness,
    is_excused,
)
from checker.transcript import Outcome, Transcript
from checker.violation import Findings, require, separately
from harness.cluster import Cluster
from harness.exports import comparable, exported
from harness.waiting import eventually

from .bulk import KEY_PREFIX, REFUSALS, STATES, Answers, Traffic
from .crew import archive_of

NUMBERS_IN_A_COMMAND = 5000
LINK_START = re.compile(r"^(.*) info: writing \d+ links", re.MULTILINE)


@dataclass
class Audit:
    cluster: Cluster
    traffic: Traffic
    answers: Answers
    excuses: Excuses
    silences: list[Silence]
    transcripts: list[Transcript]
    dead_times: list[DeadTime]
    released: dict[int, int]

    def read_back(self, findings: Findings) -> History:
        """Checks the bulk load, and each run's numbers and selections. Returns the witnesses' history."""
        history = History(self.cluster.detector, self.transcripts, self.cluster.readings, is_whole=False)
        self._witnessed = {o.trigger: o.decision for o in history.outcomes() if o.trigger}
        _inherited.append(self)
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("fork")) as pool:
            runs, counts, found = zip(*pool.map(_read_run, self.cluster.runs))
        for in_one_run in found:
            findings.merge(in_one_run)
        history.runs = dict(zip(self.cluster.runs, runs))
        heard = self.answers.count_states()
        with separately():
            require(heard["unanswered"] == heard["accepted"] == 0, "answer", heard)
        with separately():
            require(sum(counts) == heard["complete"] + heard["incomplete"], "one-record", counts, heard)
        with separately():
            status, last = self.cluster.status(), counts[-1] + len(runs[-1].listed)
            require(status["accepted"] == status["saved"] == last, "counts", last, status)
        self._check_bulk_refusals()
        return history

    def _check_bulk_refusals(self) -> None:
        for reason in "no_run", "paused":
            for number in self.answers.numbers_in(reason):
                times = self._heard(number)[:2]
                with separately(times[0], reason):
                    require(is_excused(reason, *times, self.dead_times), "reason", reason, number, times)

    def _heard(self, number: int) -> Heard:
        answer = self.answers[number]
        events = (self.traffic.origin + ms * MS for ms in (answer.heard_ms, answer.saved_ms))
        return Heard(self.traffic.send_time(number), *events, answer.is_unpromised)

    def _objects(self, *arguments: object) -> Iterator[dict]:
        process = self.cluster.spawn(*arguments, "--json", stdout=subprocess.PIPE)
        yield from map(json.loads, process.stdout)
        with separately():
            require(process.wait() == 0, "replay" if "replay" in arguments else "durable", arguments[:3])

    def _get(self, run: int, triggers: list[int]) -> Iterator[dict]:
        for first in range(0, len(triggers), NUMBERS_IN_A_COMMAND):
            yield from self._objects("get", "--run", run, *triggers[first : first + NUMBERS_IN_A_COMMAND])

    def _read_released(self, run: int) -> list[dict]:
        """As `get` gave them before the release. Every sample is checked, since `verify` no longer can."""
        archive = archive_of(self.cluster, run)
        records = list(map(json.loads, (archive / "records.jsonl").read_text().splitlines()))
        for record in records:
            with separately(record["t"]):
                check_record(record, self.cluster.detector)
        with separately():
            require(
                exported(archive / "a", run) == comparable(records), "immutable", "the export differs", run
            )
        with separately():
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
            with separately((record or replay).get("t", 0)):
                require(record, "numbering", run, trigger, replay)
                if not record["key"].startswith(KEY_PREFIX):
                    listed.append(record)
                    replayed += [replay] if replay else []
                elif not record["complete"]:
                    incomplete.append(record["trigger"])
                self._check_listed(record, selections)
                require(record["trigger"] == trigger, "numbering", run, trigger, record)
                same = replay and all(replay[n] == record[n] for n in ("trigger", "begin", "end", "modules"))
                require(same, "replay", record, replay)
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

    def _check_listed(self, record: dict, selections: Selections) -> None:
        """The selection comes first, since it moves the cursor."""
        name, is_bulk = (record["run"], record["trigger"]), record["key"].startswith(KEY_PREFIX)
        decision = self.traffic.decision(_number_of(record)) if is_bulk else self._witnessed.get(name)
        require(decision, "no-stray", record)
        require(selections.accept(decision, record["modules"]), "selection", record, decision)
        if is_bulk:
            answer = self.answers[_number_of(record)]
            require((answer.run, answer.trigger) == name, "no-stray", record, answer)
            require((STATES[answer.state] == "complete") == record["complete"], "complete", record, answer)
            require(is_record_of(record, decision), "request", record, decision)
            heard = self._heard(_number_of(record))
            check_accepted_awaits_its_nodes(record["modules"], heard, self.silences, self.cluster.detector)

    def _check_bulk_gaps(self, record: dict) -> None:
        heard = self._heard(_number_of(record))
        with separately(heard.accepted):
            require(gaps(record), "complete", header(record))
            check_gaps(record, lambda _, gap: self.excuses.allow(gap, heard), heard.accepted)


def _number_of(record: dict) -> int:
    return int(record["key"].removeprefix(KEY_PREFIX))


_inherited: list[Audit] = []  # by the pool's processes


def _read_run(run: int) -> tuple[Run, int, Findings]:
    read = Run([], [], [], verified=False), 0
    with Findings().collecting() as findings:
        read = _inherited[-1]._read_run(run)
    return *read, findings


def link_starts(cluster: Cluster) -> Iterator[LinkStart]:
    """From the line that a link process logs after its first write. Its time is local, and rounded down."""
    for readout, name in enumerate(cluster.names("link")):
        logs = [*cluster.root.glob(f"{name}.by-hand.log"), *cluster.root.glob(f"state/logs/{name}.log*")]
        times = [time for log in logs for time in LINK_START.findall(log.read_text())]
        assert times, f"{name} has not logged its start"
        for time in times:
            ms = round(datetime.fromisoformat(time).timestamp() * 1000) + 1
            yield LinkStart(cluster.layout.links_of_readout(readout), ms * MS)


def check_witnesses(
    history: History, excuses: Excuses, silences: list[Silence], dead_times: list[DeadTime]
) -> list[Outcome]:
    outcomes = history.outcomes()
    heard: dict[tuple[int, int], Heard] = {}
    for outcome in filter(lambda o: o.trigger, outcomes):
        times = Heard(outcome.sent, outcome.events[0]["at"], outcome.last["at"], not outcome.is_promised)
        heard[outcome.trigger] = Heard(*map(min, times, heard.get(outcome.trigger, times)))

    def may_miss(record: dict, gap: Gap) -> bool:
        times = heard.get((record["run"], record["trigger"]))
        return times is not None and excuses.allow(gap, times)

    check_history(history, (*REFUSALS, "conflict"), may_miss, loses_rings=True)
    for trigger, record in history.records().items():
        if trigger in heard:
            check_accepted_awaits_its_nodes(record["modules"], heard[trigger], silences, history.detector)
    check_dead_times(outcomes, dead_times)
    check_lateness(outcomes, history.detector)
    return outcomes
