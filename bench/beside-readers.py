#!/usr/bin/python3
"""Measures how readers of an earlier run and data taking slow each other, and prints a table.

Each kind of reader goes over the same records on the idle cluster, and then again and again beside a load.
Every run is verified afterwards, and the cluster is deleted. Followers need the Python package beside PLUCK.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from own_cluster import OwnCluster, print_heading, print_row

STAGES = ["fetch", "store", "commit"]
IDLE_PASSES = 3
FOLLOWER = """
import itertools, sys, pluck
records = int(sys.argv[2])
followed = pluck.Cluster(sys.argv[1]).waveforms(1, follow=True)
assert sum(1 for _ in itertools.islice(followed, records)) == records
"""


def time_pass(command: list[str], output: Path, deadline: float = float("inf")) -> float | None:
    """None if the deadline came first."""
    shutil.rmtree(output, ignore_errors=True)
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
        while reader.poll() is None:
            if time.monotonic() > deadline:
                reader.kill()
                return None
            time.sleep(0.005)
    assert reader.returncode == 0, command
    return time.monotonic() - began


def trial(
    cluster: OwnCluster, readers: list[list[str]], output: Path, options: argparse.Namespace
) -> list[object]:
    idle = [time_pass(readers[0], output) or 0 for _ in range(IDLE_PASSES)] if len(readers) == 1 else []
    run = cluster.objects("status")[0]["run"] + 1
    bench = ["bench", "--json", "--no-verify", "--rate", options.rate, "--seconds", options.seconds]
    with subprocess.Popen(cluster.command(*bench), stdout=subprocess.PIPE) as load:
        while load.poll() is None:
            if (status := cluster.objects("status")[0])["run"] == run and status["saved"]:
                break
        deadline = time.monotonic() + options.seconds

        def keep_reading(command: list[str]) -> list[float]:
            return list(iter(lambda: time_pass(command, output, deadline), None))

        with ThreadPoolExecutor(len(readers) or 1) as pool:
            loaded = [seconds for passes in pool.map(keep_reading, readers) for seconds in passes]
        figures = json.loads(load.communicate()[0])
    assert not figures["failed_checks"], figures["failed_checks"]
    cluster.text("verify", "--run", run)
    waits = [figures["waits"]["small"], *(figures["stages"]["all"][stage] for stage in STAGES)]
    return [
        *(f"{statistics.median(passes):.2f}" if passes else "-" for passes in (idle, loaded)),
        figures["refused"],
        *(f"{wait['p50_ms']:.0f} / {wait['p99_ms']:.0f}" for wait in waits),
    ]


def measure(cluster: OwnCluster, output: Path, options: argparse.Namespace) -> None:
    package = f"PYTHONPATH={cluster.pluck.with_name('python')}"
    follower = ["env", package, sys.executable, "-c", FOLLOWER, str(cluster.config), str(options.followed)]
    kinds = {
        "None": [],
        "`export`": [cluster.command("export", "--run", 1, output, f"1-{options.exported}")],
        "A follower": [follower],
        f"{options.many} followers": options.many * [follower],
        f"{options.many} of `verify`": options.many * [cluster.command("verify", "--run", 1)],
    }
    pinned = ["taskset", "-c", options.reader_cores] if options.reader_cores else []
    seconds = 1 + max(options.exported, options.followed) / options.rate
    cluster.objects("bench", "--rate", options.rate, "--seconds", seconds)
    waits = (f"{wait}: p50 / p99 ms" for wait in ["Small triggers", *STAGES])
    print_heading("Readers", "A pass when idle, s", "Beside the load", "Refused", *waits)
    for name, readers in options.rounds * list(kinds.items()):
        print_row(name, *trial(cluster, [pinned + reader for reader in readers], output, options))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--profile", default="wide", help="(%(default)s)")
    add("--hosts", type=int, default=0, help="stripe the links over this many loopback addresses")
    add("--rate", type=float, default=45_000, help="triggers a second (%(default)s)")
    add("--seconds", type=float, default=8, help="of each trial, which must outlast a pass (%(default)s)")
    add("--exported", type=int, default=10_000, help="records in a pass of `export` (%(default)s)")
    add("--followed", type=int, default=50_000, help="records in a follower's pass (%(default)s)")
    add("--many", type=int, default=20, help="readers at once (%(default)s)")
    add("--reader-cores", metavar="LIST", help="as taskset takes it, to stand for the readers' own machine")
    add("--rounds", type=int, default=3, help="(%(default)s)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--export-dir", type=Path, default=Path("/dev/shm"), help="where the exports go (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="pluck-readers-", dir=options.dir) as folder,
        tempfile.TemporaryDirectory(prefix="pluck-export-", dir=options.export_dir) as exports,
    ):
        cluster = OwnCluster(options.pluck, Path(folder))
        cluster.init(options.profile, options.base_port, options.hosts)
        try:
            cluster.on_each_host("up", "--detach")
            measure(cluster, Path(exports) / "export", options)
        finally:
            cluster.on_each_host("down")


if __name__ == "__main__":
    main()
