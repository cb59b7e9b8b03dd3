#!/usr/bin/python3
"""Times reading on new runs of the cluster in PLUCK_CONFIG: from storage nodes, and once they are archived.

Usage: time_reading.py PLUCK FOLDER, with the program and a new folder for the archive and the exports.
It prints the least and the most of three times, in seconds, and fails if an answer changes.
"""

import shutil
import subprocess
import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import pluck

from time_python import submit_small

PROGRAM, FOLDER = sys.argv[1], Path(sys.argv[2])
Reader = pluck.Cluster | pluck.Archive
Readings = Callable[..., dict[str, Callable[[], object]]]


def command(*arguments: object) -> int:
    """Returns a checksum of what it prints."""
    checksum = 0
    with subprocess.Popen([PROGRAM, *map(str, arguments)], stdout=subprocess.PIPE) as process:
        assert process.stdout
        while block := process.stdout.read(1 << 20):
            checksum = zlib.crc32(block, checksum)
    assert process.returncode == 0, arguments
    return checksum


def readings(run: int, reader: Reader, *source: object) -> dict[str, Callable[[], object]]:
    """Each returns what must not depend on the source."""
    options = ("--run", run, "--json", *source)
    one = pluck.Query(triggers=[10])

    def export() -> object:
        shutil.rmtree(FOLDER / "export", ignore_errors=True)
        return command("export", FOLDER / "export", "1-50000", *options)

    return {
        "runs": lambda: bool(command("runs", *source)),
        "list": lambda: command("list", *options),
        "get one": lambda: command("get", 10, *options),
        "get all": lambda: command("get", "--from", 0, *options),
        "replay": lambda: command("replay", *options),
        "livetime": lambda: command("livetime", *options),
        "verify": lambda: bool(command("verify", *options)),
        "export": export,
        "runs()": lambda: [each.saved for each in reader.runs() if each.run == run],
        "records()": lambda: sum(record.t for record in reader.records(run)),
        "waveforms() of one": lambda: [zlib.crc32(each.raw.data) for each in reader.waveforms(run, one)],
        "waveforms()": lambda: sum(int(each.raw[0, 0, 0]) for each in reader.waveforms(run)),
    }


def measure(calls: dict[str, Callable[[], object]], answers: dict[str, object]) -> dict[str, str]:
    cells = {}
    for name, call in calls.items():
        times = []
        for _ in range(3):
            began = time.perf_counter()
            answer = call()
            times.append(time.perf_counter() - began)
            assert answers.setdefault(name, answer) == answer, name
        cells[name] = f"{min(times):.3f}-{max(times):.3f}"
    return cells


def compare(daq: pluck.Cluster, readings: Readings, title: str, fill: Callable[[], object]) -> None:
    run = daq.start_run()
    fill()
    daq.stop_run()
    answers: dict[str, object] = {}
    columns = [measure(readings(run, daq), answers)]
    command("archive", "--run", run, "--same-filesystem", FOLDER / "a", FOLDER / "b")
    columns.append(measure(readings(run, daq), answers))
    columns.append(measure(readings(run, pluck.Archive(FOLDER / "a"), "--archive", FOLDER / "a"), answers))
    print(f"\n{title:<24}{'stored':>16}{'archived':>16}{'--archive':>16}")
    for name in answers:
        print(f"{name:<24}" + "".join(f"{column[name]:>16}" for column in columns), flush=True)


def main(readings: Readings) -> None:
    daq = pluck.Cluster()
    for name in "ab":
        (FOLDER / name).mkdir(parents=True)

    def submit(count: int, length: int) -> None:
        for number in range(count):
            daq.submit([pluck.Decision(str(number), time.time_ns(), 0, length, "all")])

    compare(daq, readings, "20 small records", lambda: submit(20, 50_000))
    compare(daq, readings, "a million small ones", lambda: submit_small(daq))
    compare(daq, readings, "40 large ones", lambda: submit(40, 100_000_000))


if __name__ == "__main__":
    main(readings)
