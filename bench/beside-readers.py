#!/usr/bin/python3
"""Measures the waits of data taking while each kind of reader goes over an earlier run, and prints a table.

The readers take turns, and each figure is the median of the rounds. The cluster is deleted afterwards.
"""

import argparse
import shutil
import statistics
import subprocess
import tempfile
import threading
from pathlib import Path

from own_cluster import OwnCluster, print_heading, print_row

STAGES = ["fetch", "store", "commit"]


def keep_reading(command: list[str], output: Path, is_over: threading.Event) -> None:
    while not is_over.is_set():
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as reader:
            while reader.poll() is None and not is_over.wait(0.01):
                pass
            reader.kill()
        shutil.rmtree(output, ignore_errors=True)


def waits_beside(cluster: OwnCluster, reader: list[object], output: Path, load: list[object]) -> list[float]:
    is_over = threading.Event()
    if not reader:
        is_over.set()
    thread = threading.Thread(
        target=keep_reading, args=(cluster.command(*reader, "--run", 1), output, is_over)
    )
    thread.start()
    try:
        trial = cluster.objects("bench", "--no-verify", *load)[0]
    finally:
        is_over.set()
        thread.join()
    waits = [trial["waits"]["small"], *(trial["stages"]["all"][stage] for stage in STAGES)]
    return [wait[figure] for wait in waits for figure in ("p50_ms", "p99_ms")]


def measure(cluster: OwnCluster, output: Path, options: argparse.Namespace) -> None:
    readers: dict[str, list[object]] = {
        "None": [],
        "`verify`": ["verify"],
        "`get`": ["get", "--json", "--from", 0],
        "`export`": ["export", output],
    }
    load: list[object] = ["--rate", options.rate, "--seconds", options.seconds]
    cluster.objects("bench", "--no-verify", "--rate", options.rate, "--seconds", 3 * options.seconds)
    rounds = [
        [waits_beside(cluster, reader, output, load) for reader in readers.values()]
        for _ in range(options.rounds)
    ]
    print_heading("Reader", *(f"{wait}: p50 / p99 ms" for wait in ["Small triggers", *STAGES]))
    for name, trials in zip(readers, zip(*rounds)):
        medians = [statistics.median(column) for column in zip(*trials)]
        print_row(name, *(f"{p50:.1f} / {p99:.0f}" for p50, p99 in zip(medians[::2], medians[1::2])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--profile", default="wide", help="(%(default)s)")
    add("--hosts", type=int, default=0, help="stripe the links over this many loopback addresses")
    add("--rate", type=float, default=20_000, help="triggers a second (%(default)s)")
    add("--seconds", type=float, default=5, help="of each trial (%(default)s)")
    add("--rounds", type=int, default=3, help="(%(default)s)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pluck-readers-", dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        cluster.init(options.profile, options.base_port, options.hosts)
        try:
            cluster.on_each_host("up", "--detach")
            measure(cluster, Path(folder) / "export", options)
        finally:
            cluster.on_each_host("down")


if __name__ == "__main__":
    main()
