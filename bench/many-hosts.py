#!/usr/bin/python3
"""Runs a detector that is striped over many hosts, on one machine or a few, and measures its leader.

`run` does it all on this machine. On several, `init` writes a folder that you copy to each of them, `up` and
`down` are given on each server, and `load` on the client. `run` and `load` pass further options on to
`pluck bench`. `start` measures only the start of all hosts at once, on an otherwise idle machine.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from own_cluster import (
    LOOPBACK_CONTROL,
    START_LIMIT_S,
    OwnCluster,
    loopback_data,
    print_heading,
    print_row,
    run_together,
    striped_hosts,
)

PATTERN = """[detector]
modules = {modules}
links_per_module = 10
channels = {channels}
sample_period_ns = {period_ns}
buffer_s = {buffer_s}
{hold}
[cluster]
base_port = {base_port}
layout = "striped"
"""
# By their names in the figures of `pluck bench`.
LEADER_THREADS = {
    "main": "Sequencer",
    "shard": "Shards",
    "lone worker": "Planner",
    "worker": "Workers",
    "porter": "Porters",
    "scribe": "Scribe",
    "other": "Other",
}


def write_config(
    cluster: OwnCluster, options: argparse.Namespace, control: Sequence[str], data: Sequence[str]
) -> None:
    text = PATTERN.format(**vars(options), hold=f"hold_s = {options.hold_s}\n" if options.hold_s else "")
    cluster.config.write_text(text + striped_hosts(control, data, options.racks))
    cluster.text("credentials")


def up_command(cluster: OwnCluster, host: str, options: argparse.Namespace) -> list[str]:
    cores = options.control_cores if host.startswith("control") else options.data_cores
    up = cluster.command("up", "--detach", "--host", host, "--timeout", START_LIMIT_S)
    return ["taskset", "-c", cores, *up] if cores else up


def down_command(cluster: OwnCluster, host: str) -> list[str]:
    return cluster.command("down", "--force", "--timeout", 0, "--host", host)


def start(cluster: OwnCluster, hosts: Sequence[str], options: argparse.Namespace) -> None:
    run_together([up_command(cluster, host, options) for host in hosts])


def stop(cluster: OwnCluster, hosts: Sequence[str]) -> None:
    run_together([down_command(cluster, host) for host in hosts])


def play(cluster: OwnCluster, bench_options: Sequence[str], figures_file: Path | None) -> Any:
    """The figures of one trial, which may have failed its checks."""
    bench = cluster.command("bench", "--json", *bench_options)
    began = time.time()
    printed = subprocess.run(bench, stdout=subprocess.PIPE, text=True, check=False).stdout
    if not printed:
        sys.exit("`pluck bench` gave no figures")
    lines = [json.loads(line) for line in printed.splitlines()]
    if figures_file:
        with figures_file.open("a") as file:
            file.writelines(json.dumps(line | {"began_s": began}) + "\n" for line in lines)
    last = lines[-1]
    return last.get("trial", last)


def load_heading() -> list[str]:
    threads = [f"{name}, µs" for name in LEADER_THREADS.values()]
    return ["Offered, Hz", "Saved, Hz", "Refused", "Worst p99, ms", *threads, "Sequencer busy", "Verdict"]


def load_cells(figures: Any) -> list[object]:
    """Nodes of bae1f6b and before do not report their threads."""
    threads = figures.get("threads", {}).get("leader", {})
    times = [f"{threads[name]['us_per_decision']:.2f}" if name in threads else "-" for name in LEADER_THREADS]
    verdict = "; ".join(figures["shortfalls"]) or "held"
    verdict += ", the generator was late" if figures["generator"]["limited"] else ""
    verdict += ", not verified" if figures["verify"]["skipped"] else ""
    return [
        round(figures["traffic"]["rate_hz"]),
        round(figures["saved_hz"]),
        figures["refused"],
        round(max((kind["p99_ms"] for kind in figures["waits"].values() if kind), default=0)),
        *times,
        f"{threads['main']['cores']:.0%}" if "main" in threads else "-",
        verdict,
    ]


def trial(program: Path, options: argparse.Namespace, bench_options: Sequence[str]) -> bool:
    """Prints a row for one load on a new cluster, and says whether its checks passed."""
    with tempfile.TemporaryDirectory(dir=options.dir, prefix="pluck-hosts-") as folder:
        cluster = OwnCluster(program, Path(folder))
        write_config(cluster, options, LOOPBACK_CONTROL, loopback_data(options.hosts))
        try:
            began = time.monotonic()
            start(cluster, cluster.hosts(), options)
            status = cluster.await_health()
            start_s = time.monotonic() - began
            figures = play(
                OwnCluster(options.client or program, Path(folder)), bench_options, options.figures
            )
        finally:
            stop(cluster, cluster.hosts())
    connections = sum(role["connections"] for role in figures["network"]["roles"].values())
    print_row(program, f"{start_s:.1f}", len(status["alarms"]), connections, *load_cells(figures))
    return not figures["failed_checks"]


def run(options: argparse.Namespace, bench_options: Sequence[str]) -> bool:
    print_heading("Program", "Start, s", "Alarms then", "Sockets", *load_heading())
    passed = True
    for _ in range(options.rounds):
        seed = [] if "--seed" in bench_options else ["--seed", str(random.getrandbits(32))]
        for program in options.pluck:
            passed &= trial(program, options, [*seed, *bench_options])
    return passed


def count_sockets() -> int:
    return int(Path("/proc/net/sockstat").read_text().split("TCP: inuse ")[1].split()[0])


def cpu_seconds_in(folder: str) -> float:
    """Of the processes that were given that folder, but for the simulated links."""
    ticks = 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It has ended.
            command = (process / "cmdline").read_bytes()
            if folder.encode() in command and b"\0link-" not in command:
                ticks += sum(map(int, (process / "stat").read_text().split()[13:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def time_start(options: argparse.Namespace) -> None:
    """Each host has a copy of the folder, since hosts that share one start in turn."""
    with tempfile.TemporaryDirectory(dir=options.dir, prefix="pluck-hosts-") as top:
        folder = Path(top, "client")
        folder.mkdir()
        cluster = OwnCluster(options.pluck, folder)
        write_config(cluster, options, LOOPBACK_CONTROL, loopback_data(options.hosts))
        copies = {
            host: OwnCluster(options.pluck, shutil.copytree(folder, folder.with_name(host)))
            for host in cluster.hosts()
        }

        def bring_up() -> None:
            run_together([up_command(copy, host, options) for host, copy in copies.items()])
            cluster.await_health()

        try:
            sockets, began = [count_sockets()], time.monotonic()
            with ThreadPoolExecutor() as pool:
                coming = pool.submit(bring_up)
                while not coming.done():
                    time.sleep(0.1)
                    sockets.append(count_sockets())
            coming.result()
            took, status = time.monotonic() - began, cluster.objects("status")[0]
            cpu = cpu_seconds_in(top)
            print_heading("Hosts", "Ready, s", "Most sockets", "CPU-seconds", "Epoch", "Alarms")
            cells = [f"{took:.1f}", max(sockets) - sockets[0], round(cpu), status["epoch"]]
            print_row(options.hosts, *cells, "; ".join(status["alarms"]) or "none")
        finally:
            run_together([down_command(copy, host) for host, copy in copies.items()])


def init(options: argparse.Namespace) -> None:
    """Consecutive hosts share a machine, as they would a rack."""
    data = [options.data[host * len(options.data) // options.hosts] for host in range(options.hosts)]
    options.racks = len(options.data) if options.racks is None else options.racks
    options.folder.mkdir(parents=True, exist_ok=True)
    write_config(OwnCluster(options.pluck, options.folder), options, options.control, data)


def load(options: argparse.Namespace, bench_options: Sequence[str]) -> bool:
    cluster = OwnCluster(options.pluck, options.folder)
    cluster.await_health()
    figures = play(cluster, bench_options, options.figures)
    print_heading(*load_heading())
    print_row(*load_cells(figures))
    return not figures["failed_checks"]


def hosts_here(cluster: OwnCluster, address: str) -> list[str]:
    return cluster.hosts(address) or sys.exit(f"{cluster.config} has no host at {address}")


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)

    def verb(name: str, purpose: str) -> argparse.ArgumentParser:
        added = verbs.add_parser(name, help=purpose, allow_abbrev=False)
        if name == "run":
            added.add_argument("pluck", type=Path, nargs="+", help="the programs to measure in turn")
            return added
        added.add_argument("pluck", type=Path, help="the program")
        if name != "start":
            added.add_argument("folder", type=Path, help="for the configuration and the data")
        return added

    alone = verb("run", "start a cluster on loopback addresses, load it and delete it")
    alone.add_argument("--rounds", type=int, default=1, help="each with a new seed (%(default)s)")
    alone.add_argument("--client", type=Path, help="another program for `pluck bench` than the cluster's")
    cold = verb("start", "start a cluster on loopback addresses, count what that took and delete it")
    for each in (alone, cold):
        each.add_argument("--dir", default="/dev/shm", help="where the data goes (%(default)s)")
        each.add_argument("--racks", type=int, default=0, help="for the hosts to lie in (none)")
    spread = verb("init", "write the configuration and credentials for several machines")
    spread.add_argument("--control", nargs=3, required=True, metavar="ADDRESS", help="a host each")
    spread.add_argument("--data", nargs="+", required=True, metavar="ADDRESS", help="they share the hosts")
    spread.add_argument("--racks", type=int, help="0 for none, as bae1f6b needs (one for each data machine)")
    up, down = verb("up", "start this machine's hosts"), verb("down", "end them, whatever is unsaved")
    for each in (up, down):
        each.add_argument("address", help="this machine's, as it was given to init")
    for each, hosts, period_ns in ((alone, 40, 10240), (cold, 150, 10**6), (spread, 200, 2560)):
        shape = dict(hosts=hosts, modules=600, channels=1, period_ns=period_ns, buffer_s=10, base_port=15000)
        for name, usual in shape.items():
            each.add_argument(f"--{name.replace('_', '-')}", type=int, default=usual, help="(%(default)s)")
        each.add_argument("--hold-s", type=float, help="(Pluck's default)")
    for each in (alone, cold, up):
        each.add_argument(
            "--control-cores", metavar="LIST", help="for the control hosts, as taskset takes it"
        )
        each.add_argument("--data-cores", metavar="LIST", help="for the other hosts")
    for each in (alone, verb("load", "play a load into the cluster that is up")):
        each.add_argument("--figures", type=Path, metavar="FILE", help="append each trial's JSON to it")
    options, rest = parser.parse_known_args()
    if rest and options.verb not in ("run", "load"):
        parser.error(f"unrecognized arguments: {' '.join(rest)}")
    return options, rest


def main() -> int:
    options, bench_options = parse()
    if options.verb in ("run", "load"):
        return 0 if (run if options.verb == "run" else load)(options, bench_options) else 1
    if options.verb in ("init", "start"):
        (init if options.verb == "init" else time_start)(options)
        return 0
    cluster = OwnCluster(options.pluck, options.folder)
    if options.verb == "up":
        start(cluster, hosts_here(cluster, options.address), options)
    else:
        stop(cluster, hosts_here(cluster, options.address))
    return 0


if __name__ == "__main__":
    sys.exit(main())
