#!/usr/bin/python3
"""Reads an export with `--layout tables`, and plots one record. It needs h5py and Matplotlib, and no Pluck.

Usage: read_tables.py FOLDER (--trigger N | --at NANOSECONDS) [--run R] [--output record.png]
"""

import argparse
from collections.abc import Iterator
from functools import cached_property, lru_cache
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import h5py
import numpy as np
from numpy.typing import NDArray

Samples = NDArray[np.uint16]


class Place(NamedTuple):
    """Where a record has some consecutive links."""

    trigger: int
    first_link: int
    links: int
    first_sample: int
    samples: int
    row: int
    stride: int


class Tables:
    """One file of an export."""

    def __init__(self, path: Path) -> None:
        self.file = h5py.File(path)
        self._differences = self.file["samples/differences"]
        self._checkpoints = self.file["checkpoints/values"]
        self._offset = np.uint16(self.file.attrs["difference_offset"])
        self._spacing = int(self.file.attrs["rows_per_checkpoint"])
        self._block_rows = self._spacing * max(1, 512 // self._differences.shape[1])
        self._block = lru_cache(maxsize=256)(self._read_block)

    def triggers_at(self, time: int) -> list[int]:
        """Of the records whose windows hold this time."""
        index, records = self.file["time_index"], self.file["records"]
        triggers: list[int] = []
        for near in np.flatnonzero((index["begin"][:] <= time) & (time < index["end"][:])):
            rows = slice(index["first_row"][near], index["first_row"][near] + index["rows"][near])
            holds = (records["begin"][rows] <= time) & (time < records["end"][rows])
            triggers += records["trigger"][rows][holds].tolist()
        return triggers

    def __iter__(self) -> Iterator[tuple[int, dict[int, Samples]]]:
        """Each trigger with its (samples, channels) by link. Rows that `gaps` lists are not data."""
        for trigger, places in groupby(map(Place._make, self._places.tolist()), lambda place: place.trigger):
            yield trigger, {link: values for place in places for link, values in self._links(place)}

    def record(self, trigger: int) -> tuple[int, dict[int, NDArray[np.float32]]] | None:
        """The number of its first sample, and its (samples, channels) by link, with NaN in the gaps."""
        begin, end = np.searchsorted(self._places[:, 0], [trigger, trigger + 1])
        places = [Place._make(row) for row in self._places[begin:end].tolist()]
        if not places:
            return None
        links = {link: values.astype(np.float32) for place in places for link, values in self._links(place)}
        gaps, origin = self.file["gaps"], places[0].first_sample
        own = slice(*np.searchsorted(gaps["trigger"][:], [trigger, trigger + 1]))
        for link, first, count in zip(gaps["link"][own], gaps["first"][own] - origin, gaps["count"][own]):
            if link in links:
                links[link][max(0, first) : max(0, first + count)] = np.nan
        return origin, links

    @cached_property
    def _places(self) -> NDArray[np.int64]:
        return np.array([self.file["places"][name][:] for name in Place._fields], np.int64).T

    def _links(self, place: Place) -> Iterator[tuple[int, Samples]]:
        for number in range(place.links):
            yield place.first_link + number, self._rows(place.row + number * place.stride, place.samples)

    def _rows(self, first: int, count: int) -> Samples:
        block, skipped = divmod(first, self._block_rows)
        if skipped + count <= self._block_rows:
            return self._block(block)[skipped : skipped + count]
        last = (first + count - 1) // self._block_rows
        return np.concatenate([self._block(number) for number in range(block, last + 1)])[skipped:][:count]

    def _read_block(self, number: int) -> Samples:
        first = number * self._block_rows
        steps = self._differences[first : first + self._block_rows] - self._offset
        values: Samples = np.cumsum(steps, axis=0, dtype=np.uint16)
        values += self._checkpoints[first // self._spacing : first // self._spacing + 1].sum(0, np.uint16)
        values.flags.writeable = False  # Records share it.
        return values


def plot(title: str, links: dict[int, NDArray[np.float32]], period_ns: int, output: Path) -> None:
    """A line for each channel of each link, less its median."""
    from matplotlib.figure import Figure

    wires = np.concatenate([values.T for values in links.values()])
    has_data = ~np.isnan(wires).all(axis=1)
    wires[has_data] -= np.nanmedian(wires[has_data], axis=1, keepdims=True)
    reach = np.abs(np.nan_to_num(wires)).max(initial=1)
    figure = Figure(figsize=(10, 6), layout="constrained")
    axes = figure.subplots()
    extent = (0, wires.shape[1] * period_ns / 1e3, 0, len(links))
    image = axes.imshow(
        wires, "RdBu_r", aspect="auto", origin="lower", extent=extent, vmin=-reach, vmax=reach
    )
    ticks = range(0, len(links), len(links) // 20 + 1)
    axes.set_yticks([tick + 0.5 for tick in ticks], [list(links)[tick] for tick in ticks])
    axes.set(title=title, xlabel="µs from the first sample", ylabel="link", facecolor="grey")
    figure.colorbar(image, label="ADC counts from the median; grey is missing")
    figure.savefig(output)


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots one record of an export with --layout tables.")
    parser.add_argument("folder", type=Path)
    choice = parser.add_mutually_exclusive_group(required=True)
    choice.add_argument("--trigger", type=int)
    choice.add_argument(
        "--at", type=int, help="the first record whose window holds this time, in nanoseconds"
    )
    parser.add_argument("--run", type=int, help="by default the highest in the folder that has such a record")
    parser.add_argument("--output", type=Path, default="record.png")
    given = parser.parse_args()
    for path in sorted(
        given.folder.glob(f"run{given.run:06}_*.hdf5" if given.run else "run*.hdf5"), reverse=True
    ):
        tables = Tables(path)
        for trigger in [given.trigger] if given.at is None else tables.triggers_at(given.at):
            if found := tables.record(trigger):
                title = f"Run {tables.file.attrs['run']}, trigger {trigger}"
                plot(title, found[1], tables.file.attrs["sample_period_ns"], given.output)
                print(f"{title}: {given.output}")
                return
    raise SystemExit(f"{given.folder} has no such record")


if __name__ == "__main__":
    main()
