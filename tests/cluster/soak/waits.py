"""Judges how long the bulk load waited under one fault, and whether each `busy` had a cause.

Times are in ms after the load's origin.
"""

import re
import threading
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from checker.detector import MS
from checker.history import NORMAL_AGAIN
from checker.timing import SLACK
from checker.transcript import Outcome
from checker.violation import require, separately
from harness.load import LONGEST_WAIT_S
from harness.network import CLIENTS
from harness.stalls import MAX_WAIT_S, StallProbe
from harness.waiting import now

from .faults import Episode

# What the slowest 1% wait at most in a cluster that is not overloaded.
USUAL_MS = 250
# What the manual says that the loss of such a node adds to that.
COST_MS = {"trigger": 0, "monitor": 0, "builder": 600, "etcd": 1000}
MAX_WAIT_MS = MAX_WAIT_S * 1000
NORMAL_AGAIN_MS = NORMAL_AGAIN // MS
PROBE_S = 5
PROMISED_FAULT = re.compile(
    r"(kill|wipe|roll-back|pause|cut|deaf|mute|power|fill) "
    r"(?P<name>(?P<role>trigger|etcd|builder|storage|monitor)-\d+)"
    r"(?P<leader> \(leader\))?( from (?P<hosts>.*))?"
)


class MachineStall(NamedTuple):
    """The most that the probe lost in one round between two times."""

    begin: int
    end: int
    lost_ms: float


def probe_machine(folder: Path, stop: threading.Event) -> list[MachineStall]:
    """With a new probe every few seconds, so that one slow moment does not extend every limit."""
    stalls, began, probe = [], now(), StallProbe(folder)
    while True:
        stop.wait(PROBE_S)
        next_began, next_probe = now(), StallProbe(folder)
        next_probe.longest_s()  # It is running before the last one ends.
        lost_ms = probe.longest_s() * 1000
        stalls.append(MachineStall(began, now(), lost_ms))
        probe.close()
        began, probe = next_began, next_probe
        if stop.is_set():
            probe.close()
            return stalls


class Limits(NamedTuple):
    longest: float = LONGEST_WAIT_S * 1000
    p99: float = LONGEST_WAIT_S * 1000


def limits_for(faults: list[str]) -> Limits | None:
    """None is promised for several faults, lost packets, a slow port, a readout node or a link."""
    if not faults:
        return Limits(p99=USUAL_MS)
    if len(faults) > 1 or not (fault := PROMISED_FAULT.fullmatch(faults[0])):
        return None
    cut_from = (fault["hosts"] or "").split()
    if fault["leader"]:
        has_no_relay = sum(host.startswith("trigger") for host in cut_from) == 2
        return None if CLIENTS in cut_from and has_no_relay else Limits()
    cost = COST_MS.get(fault["role"])
    return Limits() if cost is None or (cost and cut_from) else Limits(p99=USUAL_MS + cost)


class Stretch(NamedTuple):
    """The waits from an episode's begin until the next one's."""

    episode: Episode
    began_calm: bool  # Otherwise a backlog was there as well.
    longest: float
    p99: float
    busy: int
    machine_ms: float

    @property
    def limits(self) -> Limits | None:
        return limits_for(self.episode.faults) if self.began_calm else None


class Waits:
    def __init__(self, origin: int, sent: np.ndarray, answered: np.ndarray, is_busy: np.ndarray) -> None:
        """For each decision, in the order of sending. `answered` is when it was saved or refused."""
        self._origin, self._sent, self._answered, self._is_busy = origin, sent, answered, is_busy
        is_backlog = ~is_busy & (answered - sent > USUAL_MS)
        self._backlog_until = np.maximum.accumulate(np.where(is_backlog, answered, -(2**30)))

    def _ms(self, time: int) -> int:
        return (time - self._origin) // MS

    def _backlog_of(self, sent_by: np.ndarray | int) -> np.ndarray:
        """Until when the decisions that were sent by then, and waited unusually long, were waiting."""
        count = np.searchsorted(self._sent, np.asarray(sent_by, self._sent.dtype), side="right")
        return np.where(count > 0, self._backlog_until[count - 1], -(2**30))

    def stretches(self, episodes: list[Episode], stalls: list[MachineStall]) -> Iterator[Stretch]:
        episodes = [Episode(self._origin, self._origin, []), *episodes]
        ends = [episode.begin for episode in episodes[1:]] + [self._origin + (2**31 - 1) * MS]
        for episode, end in zip(episodes, ends):
            begin, until = self._ms(episode.begin), self._ms(end)
            part = slice(*np.searchsorted(self._sent, np.array([begin - USUAL_MS, until], self._sent.dtype)))
            waits = np.minimum(self._answered[part], until) - self._sent[part]
            if len(waits):
                began_calm = bool(self._backlog_of(begin - USUAL_MS) <= begin)
                busy = np.count_nonzero(self._is_busy[part] & (self._answered[part] < until))
                lost = [stall.lost_ms for stall in stalls if stall.begin < end and episode.begin < stall.end]
                longest, p99 = np.quantile(waits, [1, 0.99], method="lower").tolist()
                yield Stretch(episode, began_calm, longest, p99, busy, max(lost, default=0))

    def check_busy(self, episodes: list[Episode], witnessed: list[Outcome]) -> None:
        """Each `busy` came with a backlog, or when fewer than two disks may have had room."""
        others = [outcome for outcome in witnessed if outcome.result == "busy"]
        sent = np.array([self._ms(outcome.sent) for outcome in others], int)
        heard = np.array([self._ms(outcome.last["at"]) for outcome in others], int)
        sent = np.concatenate([self._sent[self._is_busy], sent])
        heard = np.concatenate([self._answered[self._is_busy], heard])
        has_cause = sent <= self._backlog_of(heard) + SLACK // MS
        # The last episode may outlast the bulk load, and then only the witnesses can show a backlog.
        is_after_bulk = heard > self._sent[-1]
        # A slow retry of a trigger that is saved already is no backlog.
        saved = sorted((o for o in witnessed if o.result == "saved"), key=lambda o: -o.last["at"])
        first_saved = {(o.decision.key, o.decision.t): o for o in saved}
        for slow in (o for o in first_saved.values() if o.wait > USUAL_MS * MS):
            begin, end = self._ms(slow.last["at"] - slow.wait), self._ms(slow.last["at"] + SLACK)
            if end > self._sent[-1]:
                has_cause |= is_after_bulk & (begin <= heard) & (sent <= end)
        for begin, end, faults in episodes:
            on_storage = {name for fault in faults for name in re.findall(r"^\S+ (storage-\d+)", fault)}
            if len(on_storage) > 1 and faults[0].startswith("fill"):
                has_cause |= (self._ms(begin) <= heard) & (sent <= self._ms(end) + NORMAL_AGAIN_MS)
        for times in zip(sent[~has_cause].tolist(), heard[~has_cause].tolist()):
            with separately(self._origin + times[1] * MS, "busy"):
                require(False, "reason", "no backlog and no full disks; sent and refused at", times)


def check_stretch(stretch: Stretch) -> None:
    if limits := stretch.limits:
        for name, limit in limits._asdict().items():
            with separately(stretch.episode.end, name):
                require(getattr(stretch, name) <= limit + stretch.machine_ms, "wait", limits, stretch)
        with separately(stretch.episode.end, "busy"):
            is_due = not stretch.busy or stretch.longest >= MAX_WAIT_MS
            require(is_due, "reason", "the backlog never reached max_wait_s", stretch)


def report(stretches: list[Stretch]) -> None:
    kinds = defaultdict(list)
    for stretch in stretches:
        if len(faults := stretch.episode.faults or ["no fault"]) == 1:
            kinds[re.sub(r"-\d+", "", re.sub(r" from .*", " in part", faults[0]))[:35]].append(stretch)
    columns = "times", "judged", "longest ms", "p99 ms", "machine ms", "busy"
    print(f"{'one fault':36}" + "".join(f"{column:>12}" for column in columns))
    for kind, same in sorted(kinds.items(), key=lambda item: item[0].split()[1:]):
        worst = (max(getattr(s, name) for s in same) for name in ("longest", "p99", "machine_ms", "busy"))
        values = len(same), sum(bool(s.limits) for s in same), *worst
        print(f"{kind:36}" + "".join(f"{value:12.0f}" for value in values))
