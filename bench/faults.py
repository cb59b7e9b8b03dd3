#!/usr/bin/python3
"""Slows, pauses and kills one node after another under load on `wide`, and prints the waits.

With --rack it stops the leader's whole rack instead, and prints the waits of triggers that do not need it.
With --limping it tries slow and partial faults of whole hosts, each in turn with a calm run. That needs root.
"""

import argparse
import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from limping import CASES, measure_limping
from own_cluster import OwnCluster, print_heading, print_row

Node = dict[str, Any]
# Returns the process that takes a killed one's place.
Fault = Callable[[OwnCluster, Node], subprocess.Popen[bytes] | None]

VICTIMS = ["leader", "etcd-0", "builder-0", "storage-0"]
OUTAGE_S = 2.5
STUTTER_S = 5
CALM_S = 3
PHASE_S = 4
RACKS = 3
HOSTS_IN_RACK = 10
REPAIR_AFTER_S = 30


def hand_over(cluster: OwnCluster, _: Node) -> None:
    cluster.text("handover")


def freeze(node: Node, seconds: float) -> None:
    os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(node["pid"], signal.SIGCONT)


def stutter(_: OwnCluster, node: Node) -> None:
    end = time.monotonic() + STUTTER_S
    while time.monotonic() < end:
        freeze(node, random.uniform(0.05, 0.25))
        time.sleep(random.uniform(0.02, 0.1))


def pause(_: OwnCluster, node: Node) -> None:
    freeze(node, OUTAGE_S)


def kill(cluster: OwnCluster, node: Node) -> subprocess.Popen[bytes]:
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(OUTAGE_S)
    command = cluster.command("node", node["name"])
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


# With the seconds until the next.
TURNS: list[tuple[str, Fault, int]] = [
    ("leader", hand_over, 4),
    *((victim, stutter, 6) for victim in VICTIMS),
    *((victim, pause, 4) for victim in VICTIMS),
    *((victim, kill, 4) for victim in VICTIMS),
]


def find_node(cluster: OwnCluster, victim: str) -> Node:
    nodes: list[Node] = cluster.objects("nodes")
    return next(node for node in nodes if (node["leader"] if victim == "leader" else node["name"] == victim))


def measure(cluster: OwnCluster, rate: int, restarted: list[subprocess.Popen[bytes]]) -> None:
    starts = list(itertools.accumulate((length for *_, length in TURNS), initial=CALM_S))
    bench = cluster.command("bench", "--json", "--rate", rate, "--seconds", starts[-1])
    with subprocess.Popen(bench, stdout=subprocess.PIPE) as load:
        while not cluster.objects("status")[0]["saved"] and load.poll() is None:
            time.sleep(0.05)
        began = time.monotonic()
        for start, (victim, fault, _) in zip(starts, TURNS):
            time.sleep(max(0.0, began + start - time.monotonic()))
            if process := fault(cluster, find_node(cluster, victim)):
                restarted.append(process)
        figures = json.loads(load.communicate()[0])
    print_heading("Node", "Fault", "Each second's p99, ms", "Refused")
    for start, (victim, fault, length) in zip(starts, TURNS):
        seconds = figures["series"][start : start + length]
        waits = ", ".join(str(round(second["p99_ms"] or 0)) for second in seconds)
        print_row(victim, fault.__name__, waits, sum(second["refused"] for second in seconds))
    print({name: figures[name] for name in ["saved", "refused", "incomplete", "waits", "failed_checks"]})


def lose_a_rack(cluster: OwnCluster, rate: int, fault: signal.Signals) -> None:
    while not cluster.objects("status")[0]["leader"]:
        time.sleep(0.5)
    nodes = cluster.objects("nodes")
    leader = next(node["host"] for node in nodes if node["leader"])
    racks = (cluster.hosts(rack=f"r{number + 1}") for number in range(RACKS))
    hosts = next(hosts for hosts in racks if leader in hosts)
    apart = ",".join(host for host in hosts if host != leader)

    def stop_the_rack() -> None:
        for node in nodes:
            if node["host"] in hosts:
                os.kill(node["pid"], fault)

    def play(phase: str, seconds: int) -> None:
        bench = ["bench", "--json", "--no-verify", "--rate", rate, "--seconds", seconds, "--apart", apart]
        figures = json.loads(
            subprocess.run(cluster.command(*bench), stdout=subprocess.PIPE, check=False).stdout
        )
        waits = figures["apart"]["untouched"]["small"]
        single = cluster.objects("status")[0]["single_copy_blobs"]
        checks = "; ".join(figures["failed_checks"]) or "none"
        print_row(phase, round(waits["p50_ms"]), round(waits["p99_ms"]), figures["refused"], single, checks)

    print_heading("Phase", "p50, ms", "p99, ms", "Refused", "Single copies after it", "Failed checks")
    play("Calm", 30)
    lost_at = time.monotonic() + CALM_S
    threading.Timer(CALM_S, stop_the_rack).start()
    play("The rack goes", CALM_S + PHASE_S)
    play("It is gone", PHASE_S)
    time.sleep(max(0.0, lost_at + REPAIR_AFTER_S - 1 - time.monotonic()))
    play("Repair", 2 * PHASE_S)
    while cluster.objects("status")[0]["single_copy_blobs"]:
        time.sleep(1)
    for run in cluster.objects("runs"):
        print(cluster.text("verify", "--run", run["run"]), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--rate", type=int, help="(275000; 20000 with --rack, and 100000 with --limping)")
    add("--rack", choices=["SIGSTOP", "SIGKILL"], help="the signal for all nodes of one rack of three")
    add("--limping", nargs="*", choices=CASES, metavar="CASE", help="any of %(choices)s (all)")
    add("--rounds", type=int, default=5, help="of --limping (%(default)s)")
    add("--dir", default="/var/tmp", help="a folder on the disk to use (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    if options.limping is not None:
        measure_limping(options)
        return
    restarted: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        if options.rack:
            cluster.init("demo", options.base_port, RACKS * HOSTS_IN_RACK, racks=RACKS)
        else:
            cluster.text("init", "--profile", "wide", "--base-port", options.base_port)
        try:
            cluster.on_each_host("up", "--detach", "--no-restart")
            if options.rack:
                lose_a_rack(cluster, options.rate or 20_000, signal.Signals[options.rack])
            else:
                measure(cluster, options.rate or 275_000, restarted)
        finally:
            for process in restarted:
                process.kill()
                process.wait()
            cluster.on_each_host("down", "--force")


if __name__ == "__main__":
    main()
