#!/usr/bin/python3
"""Times excerpts, searches, followers and exports of tables, on new runs of the cluster in PLUCK_CONFIG.

Usage: time_analysis.py PLUCK FOLDER, as time_reading.py. It needs h5py.
"""

import shutil
import sys
from collections.abc import Callable
from pathlib import Path

import pluck

import time_reading
from time_reading import FOLDER, Reader, command

sys.path.append(str(Path(__file__).parents[1] / "examples/read_tables"))
from read_tables import Tables  # noqa: E402


def readings(run: int, reader: Reader, *source: object) -> dict[str, Callable[[], object]]:
    options = ("--run", run, "--json", *source)
    (saved,) = (each.saved or 0 for each in reader.runs() if each.run == run)
    middle = pluck.Query(triggers=[saved // 2])
    (record,) = reader.records(run, middle)
    link, stretch = record.modules[0] * 10, (record.begin, record.begin + 1_000_000)
    chosen, tables = FOLDER / "chosen", FOLDER / "tables"
    chosen.write_text("\n".join(map(str, range(1, saved, 10))))

    def export() -> object:
        shutil.rmtree(tables, ignore_errors=True)
        return reader.export(run, tables, layout="tables")["records"]

    return {
        "get --links": lambda: command("get", record.trigger, "--links", link, *options),
        "get --between": lambda: command("get", record.trigger, "--between", *stretch, *options),
        "list --decisions": lambda: command("list", "--decisions", *options),
        "list --incomplete": lambda: command("list", "--incomplete", *options),
        "list --at, any run": lambda: command("list", "--at", record.t, *source),
        "list --triggers-from": lambda: command("list", "--triggers-from", chosen, *options),
        "waveforms(links=)": lambda: [
            each.raw.tobytes() for each in reader.waveforms(run, middle, links=[link])
        ],
        "follow_records()": lambda: sum(each.t for each in reader.follow_records(run)),
        "follow_waveforms()": lambda: sum(int(each.raw[0, 0, 0]) for each in reader.follow_waveforms(run)),
        "livetime()": lambda: reader.livetime(run),
        "export of tables": export,
        "h5py: find a time": lambda: [
            Tables(path).triggers_at(record.t) for path in sorted(tables.glob("*.hdf5"))
        ],
        "h5py: read all": lambda: sum(
            len(links) for path in tables.glob("*.hdf5") for _, links in Tables(path)
        ),
    }


if __name__ == "__main__":
    time_reading.main(readings)
