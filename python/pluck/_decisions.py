"""What to record, and what became of it."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeAlias


class Hit(NamedTuple):
    link: int
    t: int
    charge: int


@dataclass(frozen=True, slots=True)
class Random:
    """This many different modules, drawn by the configured weights."""

    count: int


@dataclass(frozen=True, slots=True)
class Sequential:
    """The next `count` modules, wrapping round."""

    count: int


@dataclass(frozen=True, slots=True)
class Activity:
    """The modules with a hit of at least the configured charge, and `neighbours` to each side."""

    hits: Collection[Hit]
    neighbours: int = 0


Selector: TypeAlias = Collection[int] | Literal["all"] | Random | Sequential | Activity


class Decision(NamedTuple):
    """Asks for the window [t - before, t + after) of some modules. The same key and t again is a retry."""

    key: str
    t: int
    before: int
    after: int
    modules: Selector
    type: str = ""
    dump: bool = False  # The window may be far longer than `hold_s`, and end up to 300 s ahead.


class Outcome(NamedTuple):
    """The latest word on a decision. `saved` and `refused` are final; `unknown` means no answer so far.

    An `unknown` with a `detail` is final too: the log has lost what became of the decision.
    """

    decision: Decision
    state: Literal["unknown", "accepted", "saved", "refused"]
    run: int = 0  # Once accepted, as is `trigger`.
    trigger: int = 0
    complete: bool = False  # Whether it is saved with nothing missing.
    reason: Literal[
        "invalid", "conflict", "no_run", "paused", "too_large", "too_late", "busy", "prescaled"
    ] | None = None
    detail: str = ""
