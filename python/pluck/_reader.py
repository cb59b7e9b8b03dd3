"""What a Cluster and an Archive have in common."""

from collections.abc import Iterator
from typing import Any

from . import _native
from ._records import Query, Record, Waveforms
from ._state import Run


class Reader:
    """Reads runs and records."""

    _target: _native.ReadTarget

    def runs(self) -> list[Run]:
        """Every run, ascending."""
        return self._target.runs()

    def records(self, run: int, query: Query = Query(), *, follow: bool = False) -> Iterator[Record]:
        """The run's saved records, ascending. With `follow`, also those to come, until the run stops."""
        return _unbatch(_native.RecordStream(self._target, run, query, False, follow))

    def waveforms(self, run: int, query: Query = Query(), *, follow: bool = False) -> Iterator[Waveforms]:
        """As records(), with their samples."""
        return _unbatch(_native.RecordStream(self._target, run, query, True, follow))


def _unbatch(stream: _native.RecordStream) -> Iterator[Any]:
    """A generator cannot be entered twice or go on after an exception, and neither may the stream."""
    while batch := stream.next_batch():
        yield from batch
