"""Slow and partial faults of a striped cluster whose hosts are network namespaces, for faults.py."""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from own_cluster import BUFFER_S, OwnCluster, print_heading, print_row, run_together, striped_hosts
from switch import Switch

CLIENT = "client"
CONTROL = ["control1", "control2", "control3"]
# Each four are a group, and a rack.
DATA = [f"daq{number}" for number in range(1, 13)]
ONE_HOST, ONE_RACK = DATA[1:2], DATA[:4]
SETTINGS = f"""[detector]
modules = 60
links_per_module = 4
channels = 8
sample_period_ns = 10240
buffer_s = {BUFFER_S}
hold_s = 5

[cluster]
dir = "state"
layout = "striped"
"""
BEFORE_S, AFTER_S = 2, 5
# A slow control machine has this long to be noticed.
NOTICE_S = 3


class Rig(OwnCluster):
    def __init__(self, pluck: Path, folder: Path, switch: Switch, shim: Path) -> None:
        super().__init__(pluck, folder)
        self.switch, self._shim = switch, shim
        addresses = [list(map(switch.address, hosts)) for hosts in (CONTROL, DATA)]
        self.config.write_text(SETTINGS + striped_hosts(addresses[0], addresses[1], racks=3))
        self.nodes: list[Any] = []
        self.restarted: list[subprocess.Popen[bytes]] = []

    def command(self, *arguments: object) -> list[str]:
        host = str(arguments[-1]) if "--host" in arguments else CLIENT
        preload = ["env", f"LD_PRELOAD={self._shim}", f"SLOW_SYNC_SWITCH={self.disk_switch(host)}"]
        return [*self.switch.enter(host), *preload, *super().command(*arguments)]

    def disk_switch(self, host: str) -> Path:
        return self.config.with_name(f"{host}.slow")

    def start(self, hosts: Sequence[str]) -> None:
        run_together([self.command("up", "--detach", "--no-restart", "--host", host) for host in hosts])

    def restart(self, node: Any) -> None:
        command = [*self.switch.enter(node["host"]), *super().command("node", node["name"])]
        self.restarted.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def stop(self, hosts: Sequence[str]) -> None:
        down = ["down", "--keep-run", "--force", "--timeout", 0, "--host"]
        run_together([self.command(*down, host) for host in hosts])

    def named(self, names: Sequence[str]) -> list[Any]:
        """The nodes that have those names, or are on those hosts."""
        leader = next(node for node in self.nodes if node["leader"])
        meanings = {
            "leader": [leader["name"]],
            "leader's etcd": [leader["name"].replace("trigger", "etcd")],
            "standbys": [
                node["name"] for node in self.nodes if node["role"] == "trigger" and not node["leader"]
            ],
        }
        wanted = {meant for name in names for meant in meanings.get(name, [name])}
        return [node for node in self.nodes if wanted & {node["name"], node["host"]}]


# Strikes those nodes, or their hosts, for the length of a `with` block.
Fault = Callable[[Rig, list[Any]], contextlib.AbstractContextManager[None]]


def send(nodes: list[Any], number: signal.Signals) -> None:
    for node in nodes:
        os.kill(node["pid"], number)


def hosts_of(nodes: list[Any]) -> list[str]:
    return sorted({node["host"] for node in nodes})


def halting(run_s: float, halt_s: float) -> Fault:
    """Those are means. Links go on, as boards would."""

    @contextlib.contextmanager
    def fault(_: Rig, nodes: list[Any]) -> Iterator[None]:
        victims, over = [node for node in nodes if node["role"] != "link"], threading.Event()

        def repeat() -> None:
            while not over.is_set():
                for number, mean in [(signal.SIGSTOP, halt_s), (signal.SIGCONT, run_s)]:
                    send(victims, number)
                    over.wait(mean * random.uniform(0.6, 1.4))

        thread = threading.Thread(target=repeat)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()

    return fault


def dropping(condition: str = "") -> Fault:
    return lambda rig, nodes: rig.switch.dropping(hosts_of(nodes), condition)


@contextlib.contextmanager
def slow_disks(rig: Rig, nodes: list[Any]) -> Iterator[None]:
    switches = list(map(rig.disk_switch, hosts_of(nodes)))
    for switch in switches:
        switch.touch()
    yield
    for switch in switches:
        switch.unlink()


@contextlib.contextmanager
def killed(rig: Rig, nodes: list[Any]) -> Iterator[None]:
    send(nodes, signal.SIGKILL)
    yield
    for node in nodes:
        rig.restart(node)


@contextlib.contextmanager
def rebooted(rig: Rig, nodes: list[Any]) -> Iterator[None]:
    with rig.switch.dropping(hosts_of(nodes)):
        send(nodes, signal.SIGKILL)
        rig.stop(hosts_of(nodes))
        yield
    rig.start(hosts_of(nodes))


@dataclass(frozen=True)
class Case:
    faults: list[tuple[Fault, list[str]]]
    seconds: int = 8

    @property
    def data_hosts(self) -> list[str]:
        """Triggers on their links are not judged."""
        return [name for _, names in self.faults for name in names if name in DATA]


SLOW_HOST = (halting(0.15, 0.35), ONE_HOST)
LOSSY = dropping("numgen random mod 100 < 10")
CASES = {
    "slow_leader": Case([(halting(0.03, 0.07), ["leader"])]),
    "slow_etcd": Case([(halting(0.15, 0.35), ["leader's etcd"])]),
    "slow_control_disks": Case([(slow_disks, ["standbys"])]),
    "lossy_leader": Case([(LOSSY, ["leader"])]),
    "slow_host": Case([SLOW_HOST]),
    "slow_disk": Case([(slow_disks, ONE_HOST)]),
    "lossy_host": Case([(LOSSY, ONE_HOST)]),
    "wrong_mtu": Case([(dropping("meta length > 1200"), ONE_HOST)], 12),
    "host_cut": Case([(dropping(), ONE_HOST)], 3),
    "rack_cut": Case([(dropping(), ONE_RACK)], 6),
    "rack_dies": Case([(rebooted, ONE_RACK)], 6),
    "slow_host_leader_killed": Case([SLOW_HOST, (killed, ["leader"])], 4),
    "slow_host_builder_killed": Case([SLOW_HOST, (killed, ["builder-6"])], 4),
    "slow_host_storage_killed": Case([SLOW_HOST, (killed, ["storage-6"])], 4),
}


def play(rig: Rig, case: Case, rate: int, is_calm: bool) -> Any:
    """The figures of `pluck bench`."""
    rig.nodes, run_before = rig.objects("nodes"), rig.objects("status")[0]["run"]
    bench = ["bench", "--json", "--rate", rate, "--seconds", BEFORE_S + case.seconds + AFTER_S]
    bench += ["--apart", ",".join(case.data_hosts)] * bool(case.data_hosts) + ["--no-verify"] * is_calm
    with subprocess.Popen(rig.command(*bench), stdout=subprocess.PIPE) as load:
        while load.poll() is None:
            status = rig.objects("status")[0]
            if status["run"] != run_before and status["saved"]:
                break
            time.sleep(0.05)
        time.sleep(BEFORE_S)
        end = time.monotonic() + case.seconds
        with contextlib.ExitStack() as faults:
            for fault, names in [] if is_calm else case.faults:
                faults.enter_context(fault(rig, rig.named(names)))
            time.sleep(max(0.0, end - time.monotonic()))
        return json.loads(load.communicate()[0])


def try_case(options: argparse.Namespace, case: Case, shim: Path) -> list[Any]:
    """A calm run and then one with the faults, on a new cluster."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, Switch([*CONTROL, *DATA, CLIENT]) as switch:
        rig = Rig(options.pluck, Path(folder), switch, shim)
        try:
            rig.text("credentials")
            rig.start(CONTROL + DATA)
            while not (status := rig.objects("status")[0])["leader"] or status["not_ready"]:
                time.sleep(0.2)
            return [play(rig, case, options.rate or 100_000, is_calm) for is_calm in (True, False)]
        finally:
            for process in rig.restarted:
                process.kill()
                process.wait()
            rig.stop(CONTROL + DATA)


def judged_waits(figures: Any) -> tuple[float, list[int]]:
    """The p99 that counts, and each second's."""
    if apart := figures["apart"]:
        series = [round(p99 or 0) for p99 in apart["untouched_p99_ms_by_second"]]
        return apart["untouched"]["small"]["p99_ms"], series
    series = [round(second["p99_ms"] or 0) for second in figures["series"]]
    return max(series[BEFORE_S + NOTICE_S :]), series


def measure_limping(options: argparse.Namespace) -> None:
    results: dict[str, list[tuple[float, ...]]] = {name: [] for name in options.limping or CASES}
    columns = [
        "Case",
        "Calm p99, ms",
        "p99, ms",
        "Ratio",
        "Longest, ms",
        "On its hosts",
        "Refused",
        "For its hosts",
    ]
    print_heading(*columns, "Each second's p99", "Failed checks")
    with tempfile.TemporaryDirectory() as folder:
        shim = Path(folder) / "slow_sync.so"
        source = Path(__file__).with_name("slow_sync.cpp")
        subprocess.run(["c++", "-shared", "-fPIC", "-o", shim, source], check=True)
        for name in list(results) * options.rounds:
            calm, struck = try_case(options, CASES[name], shim)
            usual, (p99, series) = judged_waits(calm)[0], judged_waits(struck)
            apart = struck["apart"] or {
                "untouched": struck["waits"],
                "unexplained_refusals": struck["refused"],
            }
            longest = [
                apart[side]["small"]["max_ms"] if side in apart else 0 for side in ("untouched", "touched")
            ]
            refused = apart["unexplained_refusals"]
            row = (
                round(usual),
                round(p99),
                round(p99 / usual, 2),
                *map(round, longest),
                refused,
                struck["refused"] - refused,
            )
            results[name].append(row)
            print_row(name, *row, ", ".join(map(str, series)), "; ".join(struck["failed_checks"]) or "none")
    if options.rounds > 1:
        print_heading(f"Median of {options.rounds}", *columns[1:])
        for name, rows in results.items():
            print_row(name, *map(statistics.median, zip(*rows)))
