#!/usr/bin/python3
"""Upgrades a cluster of the last release under load, changes settings, and rolls it back.

Without a release it takes a cluster with spares: it adds a host, drains it, and installs half of the modules.
The links send UDP, and beside `pluck bench` a client keeps asking for samples that are 80% of the buffer old.
It needs CAP_NET_ADMIN, or the package's net.core.rmem_max. It exits with 1 unless every trigger is saved
whole within a second.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import own_cluster
from own_cluster import BUFFER_S, OwnCluster, print_heading, print_row

CONFIG = """
[detector]
modules = {modules}
links_per_module = 10
channels = 1
sample_period_ns = 10240
buffer_s = {buffer_s}
{installed}
[links]
source = "udp"
[cluster]
base_port = {base_port}
layout = "striped"
same_disk = true
"""
# The monitor, the trigger nodes and the builders read these. The storage nodes lose their quota too.
SETTINGS = "credit_bytes = 1000000\n[admission]\nmax_wait_s = 3\nshares = { beam = 0.1 }\n"
QUOTA = "storage_quota_bytes = 100_000_000_000\n"
STORE = '\n[[host]]\nname = "store"\naddress = "127.0.1.4"\nbuilders = 1\nstorage = 1\n'
LOOK_BACK_HZ = 50
AGE_NS = round(0.8 * BUFFER_S * 1e9)
CALM_S = 2
LONGEST_WAIT_MS = 1000


class Operator:
    """Follows the manual. `cluster` runs the new program, as the copy that a roll-back needs."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.cluster = OwnCluster(options.pluck, folder)
        self.installed = OwnCluster(folder / "pluck", folder)

    def write(self, keys: str, installed: str = "", more_hosts: str = "") -> None:
        data = own_cluster.loopback_data(
            self.options.hosts * (1 if self.options.earlier else self.options.stages)
        )
        text = CONFIG.format(buffer_s=BUFFER_S, installed=installed, **vars(self.options)) + keys
        hosts = own_cluster.striped_hosts(own_cluster.LOOPBACK_CONTROL, data)
        self.cluster.config.write_text(text + hosts + more_hosts)

    def write_stage(self, hosts_of: int, modules_of: int, has_store: bool = False) -> None:
        """With ten hosts for each stage, module m is on those of stage m modulo the number of stages."""
        options = self.options
        spare = [f"daq{n + 1}" for n in range(hosts_of * options.hosts, options.stages * options.hosts)]
        modules = ",".join(str(m) for m in range(options.modules) if m % options.stages < modules_of)
        keys = f"spare = {json.dumps(spare + ([] if has_store else ['store']))}\n"
        self.write(keys, f'installed = "{modules}"', STORE)

    def storage_of(self, hosts: Sequence[str]) -> list[str]:
        nodes = self.cluster.objects("nodes")
        return [node["name"] for node in nodes if node["role"] == "storage" and node["host"] in hosts]

    def bring_in(self, hosts: Sequence[str]) -> int:
        run_quietly(self.cluster.command("apply"))
        own_cluster.run_together([self.installed.command("up", "--detach", "--host", host) for host in hosts])
        for name in self.storage_of(hosts):
            run_quietly(self.cluster.command("reinstate", name))
        self.cluster.await_health()
        return sum(node["host"] in hosts for node in self.cluster.objects("nodes"))

    def add_store(self) -> int:
        self.write_stage(1, 1, has_store=True)
        return self.bring_in(["store"])

    def drain_store(self) -> int:
        run_quietly(self.cluster.command("retire", "--yes", *self.storage_of(["store"])))
        self.write_stage(1, 1)
        while (
            "passing its data on"
            in subprocess.run(
                self.cluster.command("apply", "--dry-run"), capture_output=True, text=True
            ).stderr
        ):
            time.sleep(0.5)
        run_quietly(self.cluster.command("apply"))
        run_quietly(self.cluster.command("down", "--keep-run", "--host", "store"))
        return 2

    def install_modules(self) -> int:
        self.write_stage(2, 2)
        added = self.bring_in([f"daq{self.options.hosts + n + 1}" for n in range(self.options.hosts)])
        time.sleep(BUFFER_S + 1)  # For the new rings to fill.
        run_quietly(self.cluster.command("run", "roll"))
        return added

    def install(self, program: Path) -> None:
        partial = self.installed.pluck.with_suffix(".new")
        shutil.copy(program, partial)
        partial.rename(self.installed.pluck)

    def change_to(self, program: Path) -> int:
        self.install(program)
        restarted = 0
        for host in self.cluster.hosts():
            run_quietly(self.installed.command("up", "--detach", "--host", host))
            restarted += self.restart("--here", "--host", host)
        return restarted

    def apply(self, keys: str) -> int:
        self.write(keys)
        run_quietly(self.cluster.command("apply", "--no-restart"))
        return self.restart()

    def restart(self, *arguments: str) -> int:
        done = subprocess.run(
            self.cluster.command("restart", "--json", *arguments), capture_output=True, text=True
        )
        if done.returncode != 0:
            sys.exit(done.stderr)
        return len(done.stdout.splitlines())

    def link_processes(self) -> list[int | None]:
        return [node["pid"] for node in self.cluster.objects("nodes") if node["role"] == "link"]


def run_quietly(command: list[str]) -> None:
    own_cluster.run_together([command])


def look_back(cluster: OwnCluster, is_over: Callable[[], bool]) -> list[dict[str, Any]]:
    """Returns the last event of each decision. Its key is the time at which it was sent."""
    with tempfile.TemporaryFile("w+") as events:
        command = cluster.command("submit", "--origin", 0, "-")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=events, text=True) as client:
            while not is_over():
                sent = time.time_ns()
                line = {"key": str(sent), "t": sent - AGE_NS, "before": 0, "after": 50_000, "modules": "all"}
                print(json.dumps(line), file=client.stdin, flush=True)
                time.sleep(1 / LOOK_BACK_HZ)
        events.seek(0)
        return [event for event in map(json.loads, events) if event["event"] not in ("start", "accepted")]


def sum_up_pulses(events: Iterable[dict[str, Any]], hz: int) -> dict[str, Any]:
    """As `pluck bench` does."""
    figures: dict[str, Any] = {"saved": 0, "refused": 0, "incomplete": 0}
    origin = longest = 0
    for event in events:
        if event["event"] == "start":
            origin = event["origin"]
        elif event["event"] == "saved":
            figures["saved"] += 1
            figures["incomplete"] += not event["complete"]
            longest = max(longest, event["at"] - origin - (event["line"] - 1) * 10**9 // hz)
        elif event["event"] != "accepted":
            figures["refused"] += 1
    return figures | {"waits": {"pulses": {"max_ms": longest / 1e6}}}


def measure(cluster: OwnCluster, name: str, change: Callable[[], int], options: argparse.Namespace) -> bool:
    def timed_change() -> tuple[int, float]:
        time.sleep(CALM_S)
        began = time.monotonic()
        restarted = change()
        took = time.monotonic() - began
        time.sleep(CALM_S)
        return restarted, took

    bench = cluster.command(
        "bench", "--json", "--no-verify", "--rate", options.rate, "--seconds", options.seconds
    )
    # `pluck bench` keeps to one run.
    if rolls := name == "Install modules":
        run_quietly(cluster.command("run", "start"))
        bench = cluster.command("pulse", "--hz", options.rate, "--random", 4, "--seconds", options.seconds)
    # It complains of the other client's records.
    with tempfile.TemporaryFile("w+") as printed, subprocess.Popen(
        bench, stdout=printed, stderr=subprocess.DEVNULL
    ) as load, ThreadPoolExecutor() as pool:
        while cluster.objects("status")[0]["phase"] != "running" and load.poll() is None:
            time.sleep(0.05)
        loaded_until = time.monotonic() + options.seconds
        changing = pool.submit(timed_change)
        old = look_back(cluster, changing.done)
        restarted, took = changing.result()
        if time.monotonic() > loaded_until:
            sys.exit(f"{name} took {took:.0f} s, and outlasted the load; give more --seconds")
        load.wait()
        printed.seek(0)
        figures = sum_up_pulses(map(json.loads, printed), options.rate) if rolls else json.load(printed)
    if rolls:
        run_quietly(cluster.command("run", "stop"))
    saved = [event for event in old if event["event"] == "saved"]
    refused = figures["refused"] + len(old) - len(saved)
    incomplete = figures["incomplete"] + sum(not event["complete"] for event in saved)
    longest = max(waits["max_ms"] for waits in figures["waits"].values() if waits)
    longest_old = max((event["at"] - int(event["key"])) / 1e6 for event in saved)
    counts = (figures["saved"], len(saved), refused, incomplete)
    print_row(name, restarted, f"{took:.1f}", *counts, round(longest), round(longest_old))
    return bool(refused == incomplete == 0 and max(longest, longest_old) <= LONGEST_WAIT_MS)


def run_trial(operator: Operator, options: argparse.Namespace) -> bool:
    changes: dict[str, Callable[[], int]] = {
        "Upgrade": lambda: operator.change_to(options.pluck),
        "Settings": lambda: operator.apply(SETTINGS),
        "Roll back": lambda: operator.change_to(options.earlier),
    }
    if options.format:
        changes["Upgrade again"] = changes["Upgrade"]
        changes["Format 6"] = lambda: operator.apply("format = 6\n" + SETTINGS)
    if not options.earlier:
        changes = {
            "Add a host": operator.add_store,
            "Drain it": operator.drain_store,
            "Install modules": operator.install_modules,
        }
    links = set(operator.link_processes()) - {None}
    time.sleep(BUFFER_S + 1)
    counts = ("Saved", "Old ones saved", "Refused", "Incomplete")
    print_heading("Change", "Nodes", "Took, s", *counts, "Longest wait, ms", "Of the old ones")
    held = [measure(operator.cluster, name, change, options) for name, change in changes.items()]
    if not links <= set(operator.link_processes()):
        sys.exit("a link process has ended")
    for run in operator.cluster.objects("runs"):
        run_quietly(operator.cluster.command("verify", "--run", run["run"]))
    return all(held)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("earlier", type=Path, nargs="?", help="that of the last release, which scripts/build-release makes")
    add("--rate", type=int, default=20_000, help="(%(default)s)")
    add("--modules", type=int, default=150, help="(%(default)s)")
    add("--hosts", type=int, default=10, help="data hosts, on loopback addresses (%(default)s)")
    add(
        "--stages",
        type=int,
        default=2,
        help="without a release, the plan has so many times as many (%(default)s)",
    )
    add("--seconds", type=int, default=30, help="of load for each change (%(default)s)")
    add("--format", action="store_true", help="afterwards upgrade again, and raise the format")
    add("--dir", default="/var/tmp", help="a folder on the disk to use (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        operator = Operator(options, Path(folder))
        if options.earlier:
            operator.write(QUOTA)
        else:
            operator.write_stage(1, 1)
        operator.install(options.earlier or options.pluck)
        run_quietly(operator.installed.command("credentials"))
        first = operator.cluster.hosts()[: len(own_cluster.LOOPBACK_CONTROL) + options.hosts]
        own_cluster.run_together(
            [operator.installed.command("up", "--detach", "--host", host) for host in first]
        )
        sender = subprocess.Popen(operator.installed.command("send-links"), stdout=subprocess.DEVNULL)
        try:
            held = run_trial(operator, options)
        finally:
            operator.cluster.on_each_host("down", "--force")
            sender.terminate()
            sender.wait()
    sys.exit(0 if held else "the target is missed")


if __name__ == "__main__":
    main()
