"""The hits that the finders find, in columns."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _native


class Unsearched(NamedTuple):
    """Where there may have been hits that are not given. A `channel` of None stands for all."""

    links: range
    channel: int | None
    begin: int
    end: int
    reason: str


class Slice(NamedTuple):
    """What one finder found in [begin, end). Its first three fields name the same hits for good."""

    finder: int
    series: int
    number: int
    begin: int
    end: int
    is_unsure: bool
    rows: range


@dataclass(frozen=True, eq=False)
class Hits:
    """A batch of hits, with one entry of each column for each. They come slice by slice, and in each by time.

    Each hit before `watermark` has been given by now, but for those in something `unsearched`, and those of
    `silent` links, whose finders do not answer.
    """

    link: NDArray[np.uint32]
    channel: NDArray[np.uint32]
    t: NDArray[np.int64]
    samples: NDArray[np.uint32]
    peak: NDArray[np.int32]
    charge: NDArray[np.int32]
    watermark: int
    unsearched: list[Unsearched]
    silent: list[int]
    slices: list[Slice]

    def __len__(self) -> int:
        return len(self.t)

    def __repr__(self) -> str:
        return f"<{len(self)} hits, with the watermark at {self.watermark}>"


def batches_of(stream: _native.HitStream) -> Iterator[Hits]:
    is_last = False
    while not is_last:
        hits, is_last = stream.next()
        yield hits
