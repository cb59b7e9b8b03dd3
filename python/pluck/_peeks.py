"""Samples from the buffers, with no record."""

import threading
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._errors import Busy, PluckError, check_seconds
from ._records import Detector, Gap, Time, Waveforms

# peek_each() keeps so many batches in flight, each of at most so many peeks and about so many bytes.
BATCHES_AHEAD = 8
MOST_IN_BATCH = 512
BYTES_IN_BATCH = 4 << 20


class Region(NamedTuple):
    """The window [t - before, t + after) on some links and modules, or with neither, on all.

    With no `t`, it is the newest samples: `before` nanoseconds of them, or else a millisecond.
    """

    t: Time | None = None
    before: int = 0
    after: int = 0
    links: Collection[int] | None = None
    modules: Collection[int] | None = None


class Peek(Waveforms):
    """The Waveforms of a region. Its `record` is None."""

    record: None = None  # type: ignore[assignment]

    def __init__(
        self,
        window: tuple[int, int],
        missing: tuple[Gap, ...],
        detector: Detector,
        samples: range,
        raw: NDArray[np.uint16],
        links: list[int],
    ) -> None:
        self._window = window
        self._missing = missing
        self._links = links
        self.detector = detector
        self.samples = samples
        self.raw = raw

    @property
    def begin(self) -> int:
        return self._window[0]

    @property
    def end(self) -> int:
        return self._window[1]

    @property
    def missing(self) -> tuple[Gap, ...]:
        return self._missing

    def __repr__(self) -> str:
        return f"<Peek from {self.begin} to {self.end}: {self.raw.shape}>"


class PeekBatch:
    """Peeks that were sent together."""

    def __init__(self, peeker: _native.Peeker, regions: Iterable[Region]) -> None:
        self._peeker = peeker
        self._batch, self._bytes = peeker.send(list(regions))
        self._lock = threading.Lock()
        self._results: list[Peek | PluckError] | None = None

    def done(self) -> bool:
        """Whether wait() would return at once."""
        return self._peeker.wait(self._batch, 0)

    def wait(self, timeout: float | None = None) -> list[Peek | Busy]:
        """The samples of each region in order, or Busy in their place. It may be repeated.

        It raises any other error, and TimeoutError after `timeout` seconds.
        """
        check_seconds("timeout", timeout)
        if not self._peeker.wait(self._batch, timeout):
            raise TimeoutError("some peeks are still open")
        with self._lock:
            if self._results is None:
                self._results = self._peeker.take(self._batch)
        return [_unless_failed(result) for result in self._results]


def _unless_failed(result: Peek | PluckError) -> Peek | Busy:
    if isinstance(result, PluckError) and not isinstance(result, Busy):
        raise result
    return result


def peek_each(peeker: _native.Peeker, regions: Iterable[Region]) -> Iterator[Peek | Busy]:
    """Each batch is sized by the one before it, so large regions do not fill the memory."""
    rest = iter(regions)
    ahead: deque[PeekBatch] = deque()
    count = 1
    while some := list(islice(rest, count)):
        ahead.append(PeekBatch(peeker, some))
        count = max(1, min(2 * count, MOST_IN_BATCH, BYTES_IN_BATCH * len(some) // (ahead[-1]._bytes + 1)))
        while ahead and (len(ahead) >= BATCHES_AHEAD or ahead[0].done()):
            yield from ahead.popleft().wait()
    while ahead:
        yield from ahead.popleft().wait()
