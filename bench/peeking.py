#!/usr/bin/python3
"""Times peeks through each interface, and what a flood of them costs triggers, and prints tables.

It starts a cluster, and deletes it afterwards. bench-peeking and the Python package must lie beside PLUCK.
"""

import argparse
import importlib
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from own_cluster import BUFFER_S, OwnCluster, print_heading, print_row

SMALL_NS = 50_000
LARGE_NS = 5_000_000
LARGE_LINKS = 50


def peeking(cluster: OwnCluster, *options: object) -> "subprocess.Popen[bytes]":
    program = cluster.pluck.with_name("bench-peeking")
    return subprocess.Popen([program, cluster.config, *map(str, options)], stdout=subprocess.PIPE)


def figures_of(process: "subprocess.Popen[bytes]") -> dict[str, float]:
    figures: dict[str, float] = json.loads(process.communicate()[0])
    assert process.returncode == 0 and not figures["incomplete"], figures
    return figures


def time_library(cluster: OwnCluster, seconds: float) -> None:
    large = ["--links", LARGE_LINKS, "--length", LARGE_NS, "--readout", -1, "--check-every", 4]
    cases: dict[str, list[object]] = {
        "Small, at 100 kHz": ["--rate", 100_000],
        "Small, a flood": ["--rate", 0],
        "Small, one at a time": ["--rate", 0, "--in-flight", 1],
        "Large, one at a time": ["--rate", 0, "--in-flight", 1, *large],
    }
    print_heading("C++", "A second", "MB/s", "p50 / p99 ms", "Busy")
    for name, options in cases.items():
        got = figures_of(peeking(cluster, "--seconds", seconds, *options))
        print_row(name, f"{got['hz']:.0f}", got["mb_s"], f"{got['p50_ms']} / {got['p99_ms']}", got["busy"])


def median_ms(work: Callable[[], object], times: int) -> str:
    def once() -> float:
        began = time.perf_counter()
        work()
        return time.perf_counter() - began

    return f"{1e3 * statistics.median(once() for _ in range(times)):.3f}"


def time_front_ends(cluster: OwnCluster, seconds: float) -> None:
    sys.path.insert(0, str(cluster.pluck.with_name("python")))
    pluck: Any = importlib.import_module("pluck")
    daq = pluck.Cluster(cluster.config)

    def regions(until: float) -> Iterator[Any]:
        while time.monotonic() < until:
            yield pluck.Region(daq.now() - 10**8 - random.randrange(10**8), SMALL_NS, 0, [0])

    print_heading("Interface", "Small, ms", "Large, ms")

    def in_python(length: int, links: int) -> object:
        return daq.peek(daq.now() - 10**8, length, links=range(links))

    def by_command(length: int, links: int, *form: str) -> object:
        return cluster.seconds("peek", *form, "--newest", length, "--links", f"0-{links - 1}")

    ways: dict[str, tuple[Callable[[int, int], object], int]] = {
        "`daq.peek`": (in_python, 21),
        "`pluck peek`": (by_command, 5),
        "`pluck peek --json`": (lambda length, links: by_command(length, links, "--json"), 5),
    }
    for name, (way, times) in ways.items():
        small = median_ms(partial(way, SMALL_NS, 1), times)
        print_row(name, small, median_ms(partial(way, LARGE_NS, LARGE_LINKS), times))
    began = time.monotonic()
    count = sum(peek.complete for peek in daq.peek_each(regions(began + seconds)))
    print(f"\n`daq.peek_each`: {count / (time.monotonic() - began):.0f} small ones a second")


def small_p99(cluster: OwnCluster, options: argparse.Namespace) -> float:
    (figures,) = cluster.objects("bench", "--rate", options.rate, "--seconds", options.seconds, "--no-verify")
    assert not figures["failed_checks"] and not figures["refused"], figures
    return float(figures["waits"]["small"]["p99_ms"])


def time_triggers(cluster: OwnCluster, options: argparse.Namespace) -> None:
    """Every readout node gets a flood of its own."""
    readouts = sum(node["role"] == "readout" for node in cluster.objects("nodes"))
    print_heading("Triggers' p99 alone, ms", "Beside a flood", "Ratio", "Peeks a second", "Busy")
    for _ in range(options.rounds):
        alone = small_p99(cluster, options)
        flood = ["--rate", 0, "--seconds", options.seconds + 2]
        floods = [peeking(cluster, *flood, "--readout", n) for n in range(readouts)]
        beside = small_p99(cluster, options)
        got = [figures_of(each) for each in floods]
        totals = (f"{sum(each[name] for each in got):.0f}" for name in ("hz", "busy"))
        print_row(f"{alone:.1f}", f"{beside:.1f}", f"{beside / alone:.2f}", *totals)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--profile", default="deep", help="(%(default)s)")
    add("--rate", type=float, default=2000, help="triggers a second (%(default)s)")
    add("--seconds", type=float, default=4, help="of each trial (%(default)s)")
    add("--rounds", type=int, default=3, help="of triggers without and with a flood (%(default)s)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pluck-peeking-", dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        cluster.init(options.profile, options.base_port)
        try:
            cluster.on_each_host("up", "--detach")
            time.sleep(BUFFER_S)
            time_library(cluster, options.seconds)
            time_front_ends(cluster, options.seconds)
            time_triggers(cluster, options)
        finally:
            cluster.on_each_host("down")


if __name__ == "__main__":
    main()
