"""The promises that every history is checked against, and the error that names the broken one."""

import contextlib
import contextvars
from dataclasses import dataclass

from .detector import MS

PROMISES = {
    "events": "submit prints only well-formed events, `start` first",
    "answer": "each decision line gets `accepted` and then `saved`, or else `refused`",
    "exit-status": "submit exits with 2 if a line was invalid, and otherwise with 0",
    "reason": "a refusal's reason is true, and is the first that applies",
    "same-trigger": "the same key and time always get the same trigger",
    "retry": "a retry of an accepted decision is never refused",
    "one-record": "every accepted trigger has exactly one record",
    "no-stray": "there is no record without an accepted decision",
    "numbering": "a run's triggers are numbered 1, 2, 3 and so on",
    "order": "a decision that is first sent after another was accepted gets a later run or number",
    "request": "a record has the key, the time, the type and the window of its decision",
    "selection": "a record has the modules that its selector names",
    "shape": "a record has one fragment for each link, in order, with ascending and merged ranges",
    "coverage": "spans and missing ranges cover the window's samples exactly once",
    "samples": "every sample is the one that its link produced at that time",
    "complete": "`complete` means that nothing is missing, in the record and in `saved`",
    "no-gap": "nothing is missing unless the fault allows it",
    "claimed": "`accepted` comes only once the trigger's readout nodes have answered, or with `saved`",
    "immutable": "a saved record never changes",
    "durable": "a reader sees every record that was known to be saved before it began",
    "replay": "replay gives each record's window and modules",
    "verify": "verify passes",
    "counts": "status counts the latest run's accepted and saved triggers",
    "wait": "one failure makes triggers wait no longer than the manual says",
}


class Violation(AssertionError):
    def __init__(self, promise, evidence):
        super().__init__(promise, f"{evidence!s:.2000}")
        self.promise = promise

    def __str__(self):
        return f"broken promise: {PROMISES[self.promise]}\n{self.args[1]}"


def require(holds, promise, *evidence):
    if not holds:
        raise Violation(promise, evidence)


@dataclass
class Tally:
    count: int
    first: int  # times; 0 for what has none
    last: int
    example: str

    def __add__(self, other):
        earlier = min(self, other, key=lambda tally: tally.first)
        return Tally(self.count + other.count, earlier.first, max(self.last, other.last), earlier.example)


class Findings:
    """Violations, by kind and by tenth of a second, so that millions take little room."""

    def __init__(self):
        self.tallies = {}

    @contextlib.contextmanager
    def collecting(self):
        """Inside, a violation ends only the innermost `separately` block."""
        token = _findings.set(self)
        try:
            with separately():
                yield self
        finally:
            _findings.reset(token)

    def add(self, kind, tally):
        key = kind, tally.first // (100 * MS)
        self.tallies[key] = self.tallies[key] + tally if key in self.tallies else tally

    def merge(self, other):
        for (kind, _), tally in other.tallies.items():
            self.add(kind, tally)

    def grouped(self, group_of=lambda time: None):
        """Tallies by kind, and by what `group_of` makes of their time."""
        groups = {}
        for (kind, _), tally in sorted(self.tallies.items()):
            key = kind, group_of(tally.first)
            groups[key] = groups[key] + tally if key in groups else tally
        return groups


_findings = contextvars.ContextVar("findings", default=None)


@contextlib.contextmanager
def separately(at=0, detail=""):
    """A check that later ones can do without. Unless findings are being collected, it changes nothing."""
    try:
        yield
    except AssertionError as error:
        if (findings := _findings.get()) is None:
            raise
        kind = f"{getattr(error, 'promise', 'other')} {detail}".strip()
        findings.add(kind, Tally(1, at, at, str(error)))
