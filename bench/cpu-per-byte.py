#!/usr/bin/python3
"""Measures the path from the rings to two synced copies, in GB of the union for each CPU-second.

The seconds are those of the readout nodes, builders and storage nodes. Each trial plays `bulk` or `drifts`
into a new `deep` cluster on this machine, and verifies every record. The builds take turns. It needs 35 GB of
/dev/shm, or less with --modules and --buffer.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from own_cluster import OwnCluster, print_heading, print_row

ROLES = ["readout", "builder", "storage"]
UNION_BYTES_PER_TRIGGER = {"bulk": 213e3, "drifts": 400e3}
PACED_BYTES_PER_BUILDER = 220e6
CONTROL = {"triggers": 3, "etcd": 3, "monitor": 1}


class Case(NamedTuple):
    hosts: list[dict[str, int]]  # None of them is `deep` as `pluck init` writes it.
    builders: int
    saturated: bool
    modules: int = 5
    mix: str = "bulk"


STRIPED = [CONTROL] + 5 * [{"readouts": 1, "builders": 1, "storage": 1}]
APART = [{**CONTROL, "builders": 4, "storage": 3}, {"readouts": 5}]
CASES = {
    "saturated": Case([], 4, True),
    "paced": Case([], 4, False),
    "tcp": Case(APART, 4, True),
    "striped-saturated": Case(STRIPED, 5, True),
    "striped-paced": Case(STRIPED, 5, False),
    "striped-drifts": Case(STRIPED, 5, False, mix="drifts"),
    "one-builder": Case([{**CONTROL, "readouts": 3, "builders": 1, "storage": 3}], 1, True, modules=3),
}


def write_config(cluster: OwnCluster, case: Case, options: argparse.Namespace) -> None:
    """Each host is an address of the loopback device."""
    replayed = ["--waveform", options.waveform.resolve()] if options.waveform else []
    text = cluster.text("init", "--profile", "deep", "--base-port", options.base_port, *replayed, "-")
    text = re.sub(r"(?m)^(modules|readouts) = 5$", rf"\1 = {options.modules or case.modules}", text)
    if options.buffer:
        text = re.sub(
            r"(?m)^buffer_s = .*", f"buffer_s = {options.buffer}\nhold_s = {options.buffer / 2}", text
        )
    if case.hosts:
        text = re.sub(r"(?m)^(readouts|builders|storage) = .*\n", "", text)
    if case.hosts is STRIPED:
        text = text.replace("[cluster]\n", '[cluster]\nlayout = "striped"\n')
    for number, nodes in enumerate(case.hosts):
        text += f'[[host]]\nname = "host{number}"\naddress = "127.0.0.{number + 1}"\n'
        text += "".join(f"{role} = {count}\n" for role, count in nodes.items())
    cluster.config.write_text(text)


def on_every_host(cluster: OwnCluster, case: Case, *arguments: str) -> None:
    hosts = [["--host", f"host{number}"] for number in range(len(case.hosts))] or [[]]
    commands = [cluster.command(*arguments, *host) for host in hosts]
    with ThreadPoolExecutor(len(commands)) as pool:
        results = list(pool.map(partial(subprocess.run, capture_output=True, text=True), commands))
    if failures := [result.stderr for result in results if result.returncode != 0]:
        raise SystemExit(failures[0])


def measure(pluck: Path, case: Case, options: argparse.Namespace) -> Any:
    offered = options.saturate * 1e9 if case.saturated else case.builders * PACED_BYTES_PER_BUILDER
    load = [
        "--rate",
        round(offered / UNION_BYTES_PER_TRIGGER[case.mix]),
        "--seconds",
        options.seconds,
        "--seed",
        options.seed,
    ]
    with tempfile.TemporaryDirectory(prefix="pluck-cpu-per-byte-", dir=options.dir) as folder:
        cluster = OwnCluster(pluck, Path(folder))
        write_config(cluster, case, options)
        try:
            on_every_host(cluster, case, "up", "--detach", "--no-restart")
            bench = cluster.command("bench", "--json", "--mix", case.mix, *load)
            played = subprocess.run(bench, capture_output=True, text=True, check=False)
            if not played.stdout:
                raise SystemExit(played.stderr)
            return json.loads(played.stdout)
        finally:
            on_every_host(cluster, case, "down")


def union_gb_per_s(figures: Any) -> float:
    """Up to the last record, since a saturated cluster goes on after the load."""
    return float(figures["bytes"]["union"] / 1e9 * figures["saved_hz"] / figures["saved"])


def gb_per_cpu_second(figures: Any) -> float:
    return union_gb_per_s(figures) / float(sum(figures["roles"][role]["cores"] for role in ROLES))


def cells(figures: Any) -> list[object]:
    return [
        f"{gb_per_cpu_second(figures):.3f}",
        f"{union_gb_per_s(figures):.2f}",
        *(f"{figures['roles'][role]['cores']:.2f}" for role in ROLES),
        "; ".join(
            f"{wait['p50_ms']:.0f} / {wait['p99_ms']:.0f}" for wait in figures["waits"].values() if wait
        ),
        figures["refused"],
        "; ".join(figures["failed_checks"]) or figures["verify"]["records"],
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("builds", type=Path, nargs="+", help="the programs, which come first")
    add("--cases", nargs="+", choices=list(CASES), default=list(CASES), help="(all)")
    add("--repeats", type=int, default=3, help="(%(default)s)")
    add("--seconds", type=float, default=8, help="of each load (%(default)s)")
    add(
        "--saturate",
        type=float,
        default=4,
        help="GB/s to offer, which must be more than it takes (%(default)s)",
    )
    add("--modules", type=int, help="of 2 GB/s each (5, and 3 for one-builder)")
    add("--buffer", type=float, help="seconds in the rings, with half as much hold (the profile's)")
    add("--waveform", type=Path, help="samples for the links to replay (noise)")
    add("--seed", type=int, default=random.randrange(1 << 32), help="(a new one)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="on the disk to measure (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    print_heading("case", "build", "GB/CPU-s", "GB/s", *ROLES, "p50 / p99 ms", "refused", "verified")
    trials: dict[tuple[str, Path], list[Any]] = {}
    for name in options.cases:
        for pluck in options.repeats * options.builds:
            figures = measure(pluck, CASES[name], options)
            trials.setdefault((name, pluck), []).append(figures)
            print_row(name, pluck, *cells(figures))
    print(f"\nMedians, with seed {options.seed}:")
    for (name, pluck), all_figures in trials.items():
        print(f"{name} {pluck}: {statistics.median(map(gb_per_cpu_second, all_figures)):.3f} GB/CPU-s")
    return int(any(figures["failed_checks"] for each in trials.values() for figures in each))


if __name__ == "__main__":
    raise SystemExit(main())
