"""Decisions that follow from their numbers, and the check that one archive folder has all that were saved."""

import json
import subprocess
import zlib
from array import array
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray

MODULES = 150
Numbers = NDArray[np.int64]


@dataclass
class Traffic:
    """A decision's key is its number."""

    origin: int
    rate: int
    window_us: int

    def number_at(self, moment: float) -> int:
        return int((moment - self.origin / 1e9) * self.rate)

    def columns(self, numbers: Numbers) -> tuple[Numbers, Numbers, Numbers]:
        """Each window's begin and end, and its module. Low modules are much the busiest."""
        end = self.origin + numbers * 10**9 // self.rate
        module = (numbers * 2654435761 % 1000) ** 3 * MODULES // 1000**3
        return end - (1 + numbers % 3) * self.window_us * 1000, end, module

    def lines(self, first: int, end: int) -> str:
        numbers = np.arange(first, end)
        rows = np.column_stack([numbers, *self.columns(numbers)]).tolist()
        return "".join(
            f'{{"key":"{key}","t":{t},"before":{t - begin},"after":0,"modules":[{module}]}}\n'
            for key, begin, t, module in rows
        )


class Answers:
    """The final events of `pluck submit`."""

    def __init__(self, lines: Iterable[str]) -> None:
        self.keys = {name: array("q") for name in ("saved", "incomplete", "refused", "unknown")}
        self.triggers = array("q")
        for event in (json.loads(line) for line in lines if '"accepted"' not in line):
            if event["event"] == "start":
                continue
            self.keys[event["event"]].append(int(event["key"]))
            if event["event"] == "saved":
                self.triggers.append(event["trigger"])
                if not event["complete"]:
                    self.keys["incomplete"].append(int(event["key"]))

    def count(self) -> int:
        return sum(map(len, self.keys.values())) - len(self.keys["incomplete"])

    def figures(self, faults: Sequence[range]) -> dict[str, int]:
        figures = {name: len(keys) for name, keys in self.keys.items()}
        for name in ("incomplete", "refused"):
            outside = (all(key not in fault for fault in faults) for key in self.keys[name])
            figures[f"{name}_outside_faults"] = sum(outside)
        return figures


def check_files(volume: Path) -> None:
    files = json.loads((volume / "manifest.json").read_text())["files"]
    assert len(list(volume.iterdir())) == len(files) + 1, volume
    for file in files:
        data = (volume / file["name"]).read_bytes()
        assert (len(data), zlib.adler32(data)) == (file["size"], int(file["adler32"], 16)), (volume, file)


def audit_folder(pluck: Path, folder: Path, traffic: Traffic, answers: Answers) -> None:
    """The files and the keys are checked without Pluck. Its `verify` recomputes every sample."""
    order = np.argsort(answers.triggers)
    assert np.array_equal(np.array(answers.triggers)[order], np.arange(1, len(order) + 1))
    saved = np.array(answers.keys["saved"])[order]
    found = 0
    for volume in sorted(folder.glob("run-*/*")):
        check_files(volume)
        with h5py.File(volume / "index.hdf5") as index:
            keys = saved[found : found + len(index["records/key"])]
            begin, end, module = traffic.columns(keys)
            expected = {
                "records/trigger": found + 1 + np.arange(len(keys)),
                "records/key": keys.astype("S"),
                "records/begin": begin,
                "records/end": end,
                "records/complete": ~np.isin(keys, answers.keys["incomplete"]),
                "modules/module": module,
            }
            for name, column in expected.items():
                assert np.array_equal(index[name][:], column), (volume, name)
        found += len(keys)
    assert found == len(saved), f"{folder} has {found} of {len(saved)} records"
    verdict = json.loads(subprocess.check_output([pluck, "verify", "--archive", folder, "--json"]))
    assert verdict["records_checked"] == found and verdict["values_checked"], verdict
