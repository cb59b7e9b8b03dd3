#!/usr/bin/python3
"""Loses the leader, a data host and a rack under a heavy load, and prints a line for each case.

The cluster has 600 modules with few bytes on 30 loopback hosts in three racks. A lost host is a frozen one,
which closes no connection. The figures are those of the triggers that need no lost host.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from own_cluster import LOOPBACK_CONTROL, OwnCluster, loopback_data, run_together, striped_hosts

DETECTOR = """[detector]
modules = 600
links_per_module = 10
channels = 1
sample_period_ns = 40960
buffer_s = 10

[cluster]
base_port = {base_port}
layout = "striped"
"""
HOSTS = 30
RACKS = 3
CALM_S = 1
# How long triggers have been waiting when the leader goes, and how long the load lasts after that.
WAITING_S = 3
RECOVERY_S = 2.5
AFTER_RETURN_S = 5
HEALTH_LIMIT_S = 120
# Until the rings hold the windows of the latest decisions.
FILLING_S = 2.5


class Rig(OwnCluster):
    """The nodes are as of the last time that the cluster was healthy."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        super().__init__(options.pluck, folder)
        self.options = options
        self.nodes: list[Any] = []
        hosts = striped_hosts(LOOPBACK_CONTROL, loopback_data(HOSTS), RACKS)
        self.config.write_text(DETECTOR.format(**vars(options)) + hosts)
        self.text("credentials")

    def up_command(self, host: str) -> list[str]:
        cores = self.options.control_cores if host.startswith("control") else self.options.data_cores
        return [*(["taskset", "-c", cores] if cores else []), *self.command("up", "--detach", "--host", host)]

    def status(self) -> Any:
        done = subprocess.run(self.command("status", "--json"), capture_output=True, check=False)
        return json.loads(done.stdout or "{}")

    def await_health(self) -> None:
        deadline = time.monotonic() + HEALTH_LIMIT_S
        while not (status := self.status()).get("leader") or status["not_answering"] or status["not_ready"]:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the cluster is not ready after {HEALTH_LIMIT_S} s: {status}")
            time.sleep(0.2)
        self.nodes = self.objects("nodes")

    def leader(self) -> Any:
        return next(node for node in self.nodes if node["leader"])

    def send(self, hosts: Sequence[str], sent: signal.Signals) -> None:
        for node in self.nodes:
            if node["host"] in hosts and node["pid"]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node["pid"], sent)

    def rack_without_the_leader(self) -> list[str]:
        racks = (self.hosts(rack=f"r{number + 1}") for number in range(RACKS))
        return next(hosts for hosts in racks if self.leader()["host"] not in hosts)


@contextlib.contextmanager
def new_rig(options: argparse.Namespace) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(dir=options.dir, prefix="pluck-peak-") as folder:
        rig = Rig(options, Path(folder))
        try:
            run_together([rig.up_command(host) for host in rig.hosts()])
            rig.await_health()
            time.sleep(FILLING_S)
            yield rig
        finally:
            rig.send(rig.hosts(), signal.SIGCONT)
            rig.on_each_host("down", "--force", "--timeout", 0)


@dataclass
class Load:
    seconds: float
    events: list[tuple[float, Callable[[], object]]]
    apart: Sequence[str] = ()
    early_s: float = 0


def play(rig: Rig, load: Load) -> Any:
    """The events count from the first decision."""
    bench = rig.command("bench", "--json", "--no-read", "--rate", rig.options.rate, "--seconds", load.seconds)
    bench += ["--clients", str(rig.options.clients), "--warm"]
    bench += ["--apart", ",".join(load.apart)] if load.apart else []
    bench += ["--early", str(load.early_s)] if load.early_s else []
    last_run = rig.status()["run"]
    with subprocess.Popen(bench, stdout=subprocess.PIPE) as process:
        while process.poll() is None and not ((now := rig.status())["run"] != last_run and now["accepted"]):
            time.sleep(0.05)
        began = time.monotonic()
        for at, event in load.events:
            time.sleep(max(0.0, began + at - time.monotonic()))
            event()
        return json.loads(process.communicate()[0])


def in_words(figures: Any) -> str:
    apart = figures["apart"]
    waits = apart["untouched"] if apart else figures["waits"]
    longest = max(kind["max_ms"] for kind in waits.values() if kind)
    refused = apart["unexplained_refusals"] if apart else figures["refused"]
    remarks = [f"{figures['refused'] - refused} others refused"] * (figures["refused"] > refused)
    remarks += ["the generator was late"] * figures["generator"]["limited"] + figures["failed_checks"]
    return "; ".join([f"longest wait {longest:.0f} ms, {refused} refused", *remarks])


def change_the_leader(rig: Rig, how: str, beside: str) -> str:
    leader = rig.leader()
    faults: dict[str, Callable[[], object]] = {
        "process": lambda: os.kill(leader["pid"], signal.SIGKILL),
        "host": lambda: rig.send([leader["host"]], signal.SIGSTOP),
        "handover": lambda: rig.text("handover"),
    }
    at = CALM_S + (0 if beside == "calm" else WAITING_S)
    load = Load(at + RECOVERY_S, [(at, faults[how])], early_s=WAITING_S if beside == "early" else 0)
    if beside == "waiting":
        load.apart = ["daq1"]
        load.events.insert(0, (CALM_S, lambda: rig.send(load.apart, signal.SIGSTOP)))
    load.events.append((load.seconds, lambda: rig.send(rig.hosts(), signal.SIGCONT)))
    return in_words(play(rig, load))


def lose_hosts(rig: Rig, hosts: Sequence[str]) -> str:
    back_at = CALM_S + rig.options.outage
    events: list[tuple[float, Callable[[], object]]] = [
        (CALM_S, lambda: rig.send(hosts, signal.SIGSTOP)),
        (back_at, lambda: rig.send(hosts, signal.SIGCONT)),
    ]
    figures = play(rig, Load(back_at + AFTER_RETURN_S, events, [host for host in hosts if "daq" in host]))
    series = [p99 or 0 for p99 in figures["apart"]["untouched_p99_ms_by_second"]][CALM_S:]
    worst = max(range(2, len(series)), key=series.__getitem__)
    over = sum(p99 > 250 for p99 in series[2:])
    p99 = f"worst p99 from the third second {series[worst]:.0f} ms at {worst} s, {over} s over 250"
    return f"{p99}; {in_words(figures)}"


LEADER_CASES = [
    f"{beside}/{how}" for beside in ("calm", "waiting", "early") for how in ("process", "host", "handover")
]
LOSSES: dict[str, Callable[[Rig], list[str]]] = {
    "host": lambda _: ["daq1"],
    "rack": Rig.rack_without_the_leader,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    cases = [*LEADER_CASES, *LOSSES]
    add("--cases", nargs="+", choices=cases, default=cases, metavar="CASE", help="any of %(choices)s (all)")
    add("--rate", type=int, default=250_000, help="(%(default)s)")
    add("--clients", type=int, default=4, help="(%(default)s)")
    add("--outage", type=int, default=60, help="seconds for which a host or rack is lost (%(default)s)")
    add("--control-cores", metavar="LIST", help="for the control hosts, as taskset takes it")
    add("--data-cores", metavar="LIST", help="for the other hosts")
    add("--dir", default="/dev/shm", help="where the data goes (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    if chosen := [case for case in options.cases if case in LEADER_CASES]:
        with new_rig(options) as rig:
            for case in chosen:
                rig.await_health()
                beside, how = case.split("/")
                print(f"{case}: {change_the_leader(rig, how, beside)}", flush=True)
    for case in (case for case in options.cases if case in LOSSES):
        with new_rig(options) as rig:
            print(f"{case}: {lose_hosts(rig, LOSSES[case](rig))}", flush=True)


if __name__ == "__main__":
    main()
