#!/usr/bin/python3
"""Times reading a small and a large dump, as time_reading.py does for other records.

Usage: time_dumps.py PLUCK FOLDER SECONDS, the last being the large one's length.
"""

import shutil
import sys
import zlib
from collections.abc import Callable

import pluck

from time_reading import FOLDER, Reader, command, compare

MS = 1_000_000


def readings(run: int, reader: Reader, *source: object) -> dict[str, Callable[[], object]]:
    options = ("--run", run, "--json", *source)
    (dump,) = reader.records(run)
    middle = (dump.begin + dump.end) // 2
    moment = (middle, middle + 10 * MS)

    def export(*more: object) -> object:
        shutil.rmtree(FOLDER / "export", ignore_errors=True)
        return bool(command("export", FOLDER / "export", *more, *options))

    return {
        "list": lambda: command("list", *options),
        "get 10 ms of one link": lambda: command("get", 1, "--links", 3, "--between", *moment, *options),
        "get 10 ms": lambda: command("get", 1, "--between", *moment, *options),
        "get one link": lambda: command("get", 1, "--links", 3, *options),
        "get all": lambda: command("get", 1, *options),
        "verify": lambda: bool(command("verify", *options)),
        "export 10 ms": lambda: export("--between", *moment),
        "export all": export,
        "export all as tables": lambda: export("--layout", "tables"),
        "waveforms() of 10 ms": lambda: [
            zlib.crc32(w.raw.data) for w in reader.waveforms(run, between=moment)
        ],
        "stretches() of 0.1 s": lambda: sum(int(w.raw[-1, -1, -1]) for w in reader.stretches(dump, 100 * MS)),
    }


def main() -> None:
    daq = pluck.Cluster()
    for name in "ab":
        (FOLDER / name).mkdir(parents=True)
    for length in ("0.1", sys.argv[3]):
        compare(
            daq, readings, f"a dump of {length} s", lambda: command("dump", "--before", 0, "--after", length)
        )


if __name__ == "__main__":
    main()
