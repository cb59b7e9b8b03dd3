"""What a Cluster and an Archive have in common."""

import json
import os
from collections.abc import Iterable, Iterator
from typing import Any, Literal

from . import _native
from ._errors import BadInput, PluckError
from ._program import objects_from
from ._records import Query, Record, Time, Waveforms
from ._state import Run


class Reader:
    """Reads runs and records."""

    _target: _native.ReadTarget
    _options: tuple[str, ...]  # They name the same target to a command.

    def runs(self) -> list[Run]:
        """Every run, ascending."""
        return self._target.runs()

    def livetime(self, run: int, *, intervals: bool = False) -> dict[str, Any]:
        """As `pluck livetime --json`. It raises if the log has lost a page that may have had dead time."""
        return dict(json.loads(self._target.livetime(run, intervals)))

    def records(self, run: int | None, query: Query = Query(), *, follow: bool = False) -> Iterator[Record]:
        """The run's saved records, ascending, or with None those of every run.

        With `follow`, also those to come, until the run stops. A dump then comes when it is saved.
        """
        return self._read(run, self._target.query(run, query, None, None), False, follow)

    def waveforms(
        self,
        run: int | None,
        query: Query = Query(),
        *,
        follow: bool = False,
        links: Iterable[int] | None = None,
        between: tuple[Time, Time] | None = None,
    ) -> Iterator[Waveforms]:
        """As records(), with their samples.

        It reads only these `links`, and the samples `between` one time and another, which is not included.
        Records that have none of those links, or none of that time, are left out.
        """
        return self._read(run, self._target.query(run, query, links, between), True, follow)

    def stretches(
        self,
        record: Record,
        length: int,
        *,
        links: Iterable[int] | None = None,
        between: tuple[Time, Time] | None = None,
    ) -> Iterator[Waveforms]:
        """One record's samples, `length` nanoseconds at a time. So a dump of any size can be gone through."""
        if length <= 0:
            raise BadInput("length must be above 0")
        query = self._target.query(record.run, Query(triggers=[record.trigger]), links, between)
        return _unbatch(_native.RecordStream(self._target, record.run, query, True, False, length))

    def follow_records(
        self, start: int | Literal["now"], query: Query = Query(), *, forever: bool = False
    ) -> Iterator[Record]:
        """Each record in the order of saving, across rolls, from the beginning of a run or from now on.

        It ends once no run is open and their dumps are saved. With `forever` it waits for the next run.
        """
        return self._follow(start, self._target.query(None, query, None, None), False, forever)

    def follow_waveforms(
        self,
        start: int | Literal["now"],
        query: Query = Query(),
        *,
        forever: bool = False,
        links: Iterable[int] | None = None,
        between: tuple[Time, Time] | None = None,
    ) -> Iterator[Waveforms]:
        """As follow_records(), with samples as from waveforms()."""
        return self._follow(start, self._target.query(None, query, links, between), True, forever)

    def export(
        self,
        run: int,
        folder: str | os.PathLike[str],
        query: Query = Query(),
        *,
        layout: Literal["groups", "tables"] = "groups",
        links: Iterable[int] | None = None,
        between: tuple[Time, Time] | None = None,
        follow: bool = False,
    ) -> dict[str, Any]:
        """As `pluck export --json`: writes HDF5 files, or resumes doing so."""
        options, numbers = self._target.query(run, query, links, between).as_options()
        options += [f"--run={run}", f"--layout={layout}", *self._options, *(["--follow"] if follow else [])]
        (summary,) = objects_from("export", os.path.abspath(folder), *options, given=numbers)
        return summary

    def _read(
        self, run: int | None, query: _native.RecordQuery, with_samples: bool, follow: bool
    ) -> Iterator[Any]:
        if run is not None:
            return _unbatch(_native.RecordStream(self._target, run, query, with_samples, follow, 0))
        if follow:
            raise TypeError("follow needs a run; follow_records() and follow_waveforms() go across runs")
        return self._search(self._target.runs_for(query), query, with_samples)

    def _search(self, runs: list[int], query: _native.RecordQuery, with_samples: bool) -> Iterator[Any]:
        errors = []
        for run in runs:
            try:
                yield from self._read(run, query, with_samples, False)
            except PluckError as error:
                errors.append(error)
        if errors:
            raise type(errors[0])("\n".join(map(str, errors)))

    def _follow(
        self, start: int | Literal["now"], query: _native.RecordQuery, with_samples: bool, forever: bool
    ) -> Iterator[Any]:
        run = None if start == "now" else start
        return _unbatch(_native.FollowStream(self._target, run, query, with_samples, start == "now", forever))


def _unbatch(stream: _native.RecordStream | _native.FollowStream) -> Iterator[Any]:
    """A generator cannot be entered twice or go on after an exception, and neither may the stream."""
    while batch := stream.next_batch():
        yield from batch
