#!/usr/bin/python3
"""Plays valid but hard traffic: each kind at its own rate, and then with a peak of five times it.

The cluster has 600 modules on 30 loopback hosts, with few bytes, and the rates are meant for 32 cores. A case
passes if its own rate holds, and if at the peak the excess is `busy`, all records are complete, and all is
normal 2 s later. The times are processor time for a decision at the own rate.

It exits with 1 only for a wrong result.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from own_cluster import (
    LOOPBACK_CONTROL,
    OwnCluster,
    loopback_data,
    print_heading,
    print_row,
    run_together,
    striped_hosts,
)

BUFFER_S = 10
PEAK_S = 3
RECOVERY_S = 2
MODULES_PER_HOST = 20
DETECTOR = """[detector]
modules = {modules}
links_per_module = 10
channels = 1
sample_period_ns = 40960
buffer_s = {buffer_s}

[cluster]
base_port = 15000
layout = "striped"
"""


@dataclass(frozen=True)
class Case:
    rate_hz: int
    options: str = ""
    seconds: int = 4
    peak_from_s: int = 0
    window_us: int = 100
    clients: int = 8


LATE = "--late-share 1 --max-late 8 --modest 2000"
CASES = {
    "plain": Case(200_000),
    "windows": Case(200_000, "--full-share 0 --skew 0", window_us=21_000),
    "long_windows": Case(200_000, "--full-share 0 --skew 0", window_us=100_000),
    "retries": Case(320_000, "--replay-share 0.001 --replay-after 3 8", seconds=9, peak_from_s=3),
    "replays": Case(100_000, "--replay-share 1 --replay-after 0 1"),
    "hits": Case(100_000, "--hits 400 --full-share 0"),
    "all_modules": Case(100_000, "--full-share 0.05"),
    "late": Case(150_000, LATE),
    "late_recovery": Case(250_000, LATE, seconds=10),
    "bursts": Case(200_000, "--burst 0.05 --tick 0.05"),
    "one_sender": Case(200_000, "--first-client 0.95", clients=64),
    "laggards": Case(200_000, "--early 1 --early-share 0.02"),
}


def on_cores(cores: Sequence[int], command: Sequence[str]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *command]


def shared_cores() -> tuple[list[int], list[int], list[int]]:
    """Those of the control hosts, the data hosts and the clients. Few are not shared out."""
    cores = sorted(os.sched_getaffinity(0))
    control, clients = len(cores) * 5 // 16, len(cores) * 3 // 16
    return (cores[:control], cores[control:-clients], cores[-clients:]) if clients > 1 else (cores,) * 3


@contextmanager
def new_cluster(options: argparse.Namespace) -> Iterator[OwnCluster]:
    """Its rings are full."""
    control, data, _ = shared_cores()
    with tempfile.TemporaryDirectory(dir=options.dir, prefix="pluck-hard-") as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        detector = DETECTOR.format(modules=MODULES_PER_HOST * options.hosts, buffer_s=BUFFER_S)
        cluster.config.write_text(detector + striped_hosts(LOOPBACK_CONTROL, loopback_data(options.hosts)))
        cluster.text("credentials")
        try:
            ups = {host: cluster.command("up", "--detach", "--host", host) for host in cluster.hosts()}
            run_together([on_cores(control if "control" in host else data, up) for host, up in ups.items()])
            cluster.await_health()
            time.sleep(BUFFER_S - 1)
            yield cluster
        finally:
            cluster.on_each_host("down", "--force", "--timeout", 0)


def play(cluster: OwnCluster, options: argparse.Namespace, name: str, *more: object) -> Any:
    case = CASES[name]
    load = ["--rate", case.rate_hz * options.scale, "--window-us", case.window_us, "--clients", case.clients]
    verify = [] if options.verify else ["--no-verify", "--no-read"]
    program = OwnCluster(options.client or options.pluck, cluster.config.parent)
    bench = program.command("bench", "--json", "--warm", *verify, *load, *case.options.split(), *more)
    done = subprocess.run(on_cores(shared_cores()[2], bench), capture_output=True, text=True, check=False)
    if not done.stdout:
        sys.exit(f"`pluck bench` gave no figures for {name}: {done.stderr}")
    figures = json.loads(done.stdout)
    if options.figures:
        with options.figures.open("a") as file:
            print(json.dumps(figures | {"case": name}), file=file)
    return figures


def microseconds(figures: Any) -> list[str]:
    threads = figures["threads"].get("leader", {})
    times = [threads.get(name, {}).get("us_per_decision", 0) for name in ("main", "shard", "porter")]
    data_s = sum(figures["roles"][role]["cpu_s"] for role in ("readout", "builder", "storage"))
    return [f"{each:.1f}" for each in (*times, 1e6 * data_s / figures["offered"])]


def with_lag(verdict: str, figures: Any) -> str:
    return verdict + (" (late generator)" if figures["generator"]["limited"] else "")


def own_verdict(figures: Any) -> str:
    p99 = max((kind["p99_ms"] for kind in figures["waits"].values() if kind), default=0)
    verdict = "held" if figures["held"] else "MISSED: " + "; ".join(figures["shortfalls"])
    return with_lag(f"{verdict}, p99 {p99:.0f} ms", figures)


def peak_verdict(figures: Any) -> str:
    overload, refusals = figures["overload"], figures["refusals"]
    recovery_s = overload["recovery_s"]
    wrong = [*figures["failed_checks"], *(f"{n} {why}" for why, n in refusals.items() if why != "busy")]
    passed = not wrong and recovery_s is not None and recovery_s <= RECOVERY_S
    facts = [
        f"saved {overload['peak_saved_hz'] / 1000:.0f} kHz",
        f"{refusals.get('busy', 0) / figures['offered']:.0%} busy",
        "never normal" if recovery_s is None else f"normal after {recovery_s:g} s",
    ]
    return with_lag(("passed: " if passed else "MISSED: ") + ", ".join([*facts, *wrong]), figures)


def run_case(cluster: OwnCluster, options: argparse.Namespace, name: str) -> bool:
    """Prints its row, and says whether all results were right."""
    case = CASES[name]
    own = play(cluster, options, name, "--seconds", case.seconds)
    end_s = case.peak_from_s + PEAK_S
    shape = [
        "--peak",
        options.peak,
        "--peak-at",
        case.peak_from_s,
        end_s,
        "--seconds",
        end_s + RECOVERY_S + 1,
    ]
    peak = play(cluster, options, name, *shape) if options.peak > 1 else None
    rate = f"{case.rate_hz * options.scale / 1000:g}"
    print_row(name, rate, *microseconds(own), own_verdict(own), peak_verdict(peak) if peak else "-")
    return not any(figures["failed_checks"] for figures in (own, peak) if figures)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("pluck", type=Path, help="the program")
    parser.add_argument(
        "--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help=", ".join(CASES)
    )
    parser.add_argument("--scale", type=float, default=1, help="a factor for all rates (%(default)s)")
    parser.add_argument(
        "--peak", type=float, default=5, help="over the own rate, or 1 for none (%(default)s)"
    )
    parser.add_argument("--hosts", type=int, default=30, help="with data, and 20 modules each (%(default)s)")
    parser.add_argument("--verify", action="store_true", help="check every sample, which takes far longer")
    parser.add_argument("--client", type=Path, help="another program for `pluck bench` than the cluster's")
    parser.add_argument("--dir", default="/dev/shm", help="where the data goes (%(default)s)")
    parser.add_argument("--figures", type=Path, metavar="FILE", help="append each trial's JSON to it")
    options = parser.parse_args()
    with new_cluster(options) as cluster:
        print_heading("Case", "kHz", "Sequencer, µs", "Shards", "Porters", "Data hosts", "Own rate", "Peak")
        return 0 if all([run_case(cluster, options, name) for name in options.cases]) else 1


if __name__ == "__main__":
    sys.exit(main())
