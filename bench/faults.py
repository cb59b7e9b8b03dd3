#!/usr/bin/python3
"""Pauses and kills one node after another under load on `wide`, and prints the wait that each costs.

With --rack it stops the leader's whole rack instead, and prints the waits of triggers that do not need it.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from own_cluster import OwnCluster, print_heading, print_row

VICTIMS = ["leader", "etcd-0", "builder-0", "storage-0"]
FAULTS = [(victim, fault) for fault in (signal.SIGSTOP, signal.SIGKILL) for victim in VICTIMS]
OUTAGE_S = 2.5
TURN_S = 4
CALM_S = 3
RACKS = 3
HOSTS_IN_RACK = 10
REPAIR_AFTER_S = 30


def inflict(cluster: OwnCluster, victim: str, fault: signal.Signals) -> subprocess.Popen[bytes] | None:
    """Returns the process that takes a killed one's place."""
    nodes = cluster.objects("nodes")
    node = next(node for node in nodes if (node["leader"] if victim == "leader" else node["name"] == victim))
    os.kill(node["pid"], fault)
    time.sleep(OUTAGE_S)
    if fault == signal.SIGSTOP:
        os.kill(node["pid"], signal.SIGCONT)
        return None
    command = cluster.command("node", node["name"])
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def measure(cluster: OwnCluster, rate: int, restarted: list[subprocess.Popen[bytes]]) -> None:
    bench = cluster.command("bench", "--json", "--rate", rate, "--seconds", CALM_S + TURN_S * len(FAULTS))
    with subprocess.Popen(bench, stdout=subprocess.PIPE) as load:
        while not cluster.objects("status")[0]["saved"] and load.poll() is None:
            time.sleep(0.05)
        began = time.monotonic()
        for turn, (victim, fault) in enumerate(FAULTS):
            time.sleep(max(0.0, began + CALM_S + turn * TURN_S - time.monotonic()))
            if process := inflict(cluster, victim, fault):
                restarted.append(process)
        figures = json.loads(load.communicate()[0])
    print_heading("Node", "Fault", "The worst second's p99, ms")
    for turn, (victim, fault) in enumerate(FAULTS):
        seconds = figures["series"][CALM_S + turn * TURN_S :][:TURN_S]
        print_row(victim, fault.name, round(max(second["p99_ms"] or 0 for second in seconds)))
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
    play("The rack goes", CALM_S + TURN_S)
    play("It is gone", TURN_S)
    time.sleep(max(0.0, lost_at + REPAIR_AFTER_S - 1 - time.monotonic()))
    play("Repair", 2 * TURN_S)
    while cluster.objects("status")[0]["single_copy_blobs"]:
        time.sleep(1)
    for run in cluster.objects("runs"):
        print(cluster.text("verify", "--run", run["run"]), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--rate", type=int, help="(275000, and 20000 with --rack)")
    add("--rack", choices=["SIGSTOP", "SIGKILL"], help="the signal for all nodes of one rack of three")
    add("--dir", default="/var/tmp", help="a folder on the disk to use (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    restarted: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        if options.rack:
            cluster.init("demo", options.base_port, RACKS * HOSTS_IN_RACK, RACKS)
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
