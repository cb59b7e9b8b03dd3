"""Saved records, and their samples."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from itertools import islice
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._decisions import Activity, Decision, Hit, Selector
from ._errors import BadInput

MaskedSamples: TypeAlias = "np.ma.MaskedArray[Any, np.dtype[np.uint16]]"
Time: TypeAlias = int | str | datetime  # Nanoseconds, or with a zone, as in "2027-01-08T10:34:50.25Z".


class Detector(NamedTuple):
    modules: int
    links_per_module: int
    channels: int
    sample_period_ns: int

    def links_of(self, module: int) -> range:
        return range(module * self.links_per_module, (module + 1) * self.links_per_module)


@dataclass(frozen=True, kw_only=True)
class Query:
    """A record must pass every filter that is set."""

    triggers: Iterable[int] | None = None
    begin: Time | None = None  # Its window ends after this time.
    end: Time | None = None  # Its window begins before this time.
    at: Time | None = None  # In place of those two: its window holds this time.
    modules: Iterable[int] | None = None  # It has one of these.
    type: str | None = None
    key: str | None = None
    incomplete: bool = False  # It has gaps.
    dump: bool | None = None  # It is a dump, or it is none.

    def __post_init__(self) -> None:
        """An iterator would be empty at the second use. One that is too long is refused at the first."""
        if self.at is not None and (self.begin is not None or self.end is not None):
            raise BadInput("give either at, or begin and end")
        for field in ("triggers", "modules"):
            if isinstance(values := getattr(self, field), Iterator):
                object.__setattr__(self, field, tuple(islice(values, _native.MAX_LISTED + 1)))


class Gap(NamedTuple):
    """The numbers of samples that a link lacks, and why."""

    link: int
    samples: range
    reason: Literal["link_gap", "overwritten", "not_arrived", "readout_unreachable", "excluded", "lost"]


class Record(NamedTuple):
    """A saved record of the window [begin, end), without its samples."""

    run: int
    trigger: int
    key: str
    type: str
    t: int
    begin: int
    end: int
    modules: tuple[int, ...]
    missing: tuple[Gap, ...]
    selector: Selector  # How its decision chose the modules.
    dump: bool = False

    @property
    def complete(self) -> bool:
        return not self.missing

    @property
    def decision(self) -> Decision:
        """As it was submitted, with tuples for its lists."""
        before, after = self.t - self.begin, self.end - self.t
        return Decision(self.key, self.t, before, after, self.selector, self.type, self.dump)

    @property
    def hits(self) -> Collection[Hit]:
        """All of its decision's, also those below the configured charge."""
        return self.selector.hits if isinstance(self.selector, Activity) else ()


class Waveforms(Mapping[int, MaskedSamples]):
    """A record's samples. It maps each link to an array of (samples, channels) with its gaps masked."""

    def __init__(
        self,
        record: Record,
        detector: Detector,
        samples: range,
        raw: NDArray[np.uint16],
        links: list[int] | None = None,
    ) -> None:
        self._links = links
        self.record = record
        self.detector = detector
        self.samples = samples  # Their numbers.
        self.raw = raw  # As `array`, but with zeros in the gaps and no mask, which is quicker.

    @property
    def begin(self) -> int:
        return self.record.begin

    @property
    def end(self) -> int:
        return self.record.end

    @property
    def missing(self) -> tuple[Gap, ...]:
        return self.record.missing

    @property
    def complete(self) -> bool:
        return not self.missing

    @cached_property
    def array(self) -> MaskedSamples:
        """All of them, as (links, samples, channels) with the gaps masked. The links ascend."""
        mask = np.zeros(self.raw.shape, dtype=bool) if self.missing else np.ma.nomask
        array: MaskedSamples = np.ma.MaskedArray(self.raw, mask)  # type: ignore[no-untyped-call]
        array.fill_value = 0
        first = self.samples.start
        for link, samples, _ in self.missing:
            if link in self._rows and samples.stop > first:
                array[self._rows[link], max(0, samples.start - first) : samples.stop - first] = np.ma.masked
        return array

    @property
    def times(self) -> NDArray[np.int64]:
        """The detector time of each sample."""
        return (
            np.arange(len(self.samples), dtype=np.int64) + self.samples.start
        ) * self.detector.sample_period_ns

    @cached_property
    def _rows(self) -> dict[int, int]:
        links = self._links or (link for m in self.record.modules for link in self.detector.links_of(m))
        return {link: row for row, link in enumerate(links)}

    def __getitem__(self, link: int) -> MaskedSamples:
        fragment: MaskedSamples = self.array[self._rows[link]]
        return fragment

    def __iter__(self) -> Iterator[int]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self.raw)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Waveforms)
            and self.record == other.record
            and (self.samples, self._rows, self.missing) == (other.samples, other._rows, other.missing)
            and np.array_equal(self.raw, other.raw)
        )

    def __repr__(self) -> str:
        return f"<Waveforms of run {self.record.run}, trigger {self.record.trigger}: {self.raw.shape}>"
