"""The way in."""

import os
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from contextlib import closing
from typing import Any, Literal

from . import _native
from ._decisions import Decision, Outcome, Random, Sequential
from ._errors import Busy, check_seconds
from ._hits import Hits, batches_of
from ._peeks import Peek, PeekBatch, Region, peek_each
from ._program import objects_from
from ._reader import Reader
from ._records import Detector, Time
from ._state import BusyState, RunState
from ._submitter import Batch, Submitter


class Cluster(Reader):
    """The cluster of a configuration file: by default PLUCK_CONFIG, or else pluck.toml.

    Threads and forked processes may share it. It holds no connection, but those for peeks. Calls wait through
    a takeover, and raise PluckError once no leader has answered for `patience` seconds. Only waiting for sent
    decisions, or watching the busy state, outlasts that. Ctrl-C interrupts any call.
    """

    _target: _native.Target
    _own_peeker: tuple[int, _native.Peeker] | None = None  # With its process.

    def __init__(self, config: str | os.PathLike[str] | None = None, *, patience: float = 30) -> None:
        check_seconds("patience", patience)
        file = (os.environ.get("PLUCK_CONFIG") or "pluck.toml") if config is None else config
        self._target = _native.Target(os.fsencode(file), patience)
        self._options = (f"--config={os.path.abspath(file)}",)

    @property
    def detector(self) -> Detector:
        return self._target.detector()

    def now(self) -> int:
        """Detector time by this machine's clock: time.time_ns(), plus `clock_offset_s`."""
        return self._target.now()

    def run_state(self) -> RunState:
        """It includes everything that any client has been told."""
        return self._target.run_state()

    def status(self) -> dict[str, Any]:
        """As `pluck status --json`. It needs no leader, and raises only if no node answers."""
        (status,) = objects_from("status", *self._options)
        return status

    def start_run(self, comment: str = "") -> int:
        """Returns the new run, which has this comment in runs(). It fails if one is open."""
        return self._target.start_run(comment)

    def roll_run(self, comment: str = "") -> int:
        """Ends the running run and starts the next, with no dead time between. Returns the new run."""
        return self._target.roll_run(comment)

    def pause_run(self) -> None:
        self._target.pause_run()

    def resume_run(self) -> None:
        self._target.resume_run()

    def stop_run(self) -> None:
        """Returns once all triggers are saved, or if dumps, have a first copy. It may be repeated."""
        self._target.stop_run()

    def submit(self, decisions: Iterable[Decision], timeout: float | None = None) -> list[Outcome]:
        """Sends them now, and returns their outcomes in order once each is saved or refused.

        After `timeout` seconds from sending, it returns the outcomes so far.
        """
        check_seconds("timeout", timeout)
        with closing(_native.Submitter(self._target)) as submitter:
            return Batch(submitter, decisions).wait(timeout)

    def pulse(
        self,
        hz: float,
        *,
        count: int | None = None,
        seconds: float | None = None,
        poisson: bool = False,
        before: int | None = None,
        after: int | None = None,
        modules: Collection[int] | Literal["all"] | Random | Sequential = "all",
        type: str | None = None,
    ) -> Counter[str]:
        """As `pluck pulse`. Returns how many were `saved`, and refused for each reason."""
        given = {"hz": hz, "count": count, "seconds": seconds, "before": before, "after": after, "type": type}
        if isinstance(modules, Random | Sequential):
            given["random" if isinstance(modules, Random) else "sequential"] = modules.count
        else:
            given["modules"] = modules if isinstance(modules, str) else ",".join(map(str, modules))
        options = [f"--{name}={value}" for name, value in given.items() if value is not None]
        events = objects_from("pulse", *self._options, *options, *(["--poisson"] if poisson else []))
        return Counter(e.get("reason", e["event"]) for e in events if e["event"] in ("saved", "refused"))

    def submitter(self) -> Submitter:
        """For a stream of decisions."""
        return Submitter(self._target)

    def peek(
        self,
        t: Time | None = None,
        before: int = 0,
        after: int = 0,
        *,
        links: Collection[int] | None = None,
        modules: Collection[int] | None = None,
    ) -> Peek:
        """The samples of this Region, from the buffers. It needs no run, and stores nothing.

        It raises Busy if a readout node has no time.
        """
        (result,) = self.send_peeks([Region(t, before, after, links, modules)]).wait()
        if isinstance(result, Busy):
            raise result
        return result

    def send_peeks(self, regions: Iterable[Region]) -> PeekBatch:
        """Sends them now. It waits only while 65,536 peeks, or 256 MiB of their samples, are open."""
        return PeekBatch(self._peeker(), regions)

    def peek_each(self, regions: Iterable[Region]) -> Iterator[Peek | Busy]:
        """The samples of each region in order, or Busy. It reads ahead, and keeps thousands in flight."""
        return peek_each(self._peeker(), regions)

    def _peeker(self) -> _native.Peeker:
        if self._own_peeker is None or self._own_peeker[0] != os.getpid():
            self._own_peeker = os.getpid(), _native.Peeker(self._target)
        return self._own_peeker[1]

    def follow_hits(
        self,
        *,
        links: Collection[int] | None = None,
        modules: Collection[int] | None = None,
        begin: Time | None = None,
        end: Time | None = None,
    ) -> Iterator[Hits]:
        """Batches of the hits on these links and modules, or with neither, on all. Empty ones come too.

        It starts now, or at `begin` as far as the finders still have that. It ends at `end`, or else never.
        """
        return batches_of(_native.HitStream(self._target, links, modules, begin, end))

    def channels(self) -> list[dict[str, Any]]:
        """As `pluck channels --json`: each channel's pedestal, noise, rate of hits and condition."""
        return list(objects_from("channels", *self._options))

    def watch_busy(self) -> Iterator[BusyState]:
        """The busy state now, and then the latest whenever it has changed, for ever."""
        with closing(_native.Submitter(self._target)) as submitter:
            while True:
                yield submitter.next_busy_state()
