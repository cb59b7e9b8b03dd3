"""How the cluster is doing."""

from dataclasses import dataclass, field
from typing import Literal

Phase = Literal["stopped", "running", "paused", "stopping"]


@dataclass(frozen=True, slots=True)
class RunState:
    """The latest run, which is 0 before the first, and its counts."""

    run: int
    phase: Phase
    accepted: int
    saved: int
    refused: int


@dataclass(frozen=True, slots=True)
class Run:
    """A line of `pluck runs`. What has been lost is None, and `lacks` then says why."""

    run: int
    phase: Phase | None
    started_at: int | None
    stopped_at: int | None  # Also None while it takes triggers.
    saved: int | None  # Of an Archive: in the volumes that it has.
    incomplete: int | None
    samples: Literal["stored", "archived", "released"]
    cut_short: bool  # Whether a salvage ended it.
    origin: str  # Of an Archive: what tells it from other runs of its number.
    lacks: str
    comment: str


@dataclass(frozen=True, slots=True)
class BusyState:
    """What the leader would refuse as of the detector time `at`. It is advice; only an Outcome is certain."""

    at: int = field(compare=False)
    phase: Phase
    everywhere: Literal["paused", "leaderless", "storage", "backlog"] | None  # Why all modules are busy.
    modules: frozenset[int]  # Those that are busy by themselves.

    def is_busy(self, module: int) -> bool:
        """Whether a decision on this module is likely to be refused now."""
        return self.phase != "running" or self.everywhere is not None or module in self.modules
