#!/usr/bin/python3
"""Makes a long run of one-module records, and measures memory, lookups and takeovers while it is live.

The folder is kept, with the run in it: about 180 bytes for each record.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

from own_cluster import OwnCluster, print_heading, print_row, private_megabytes

CONFIG = """
[detector]
modules = 150
links_per_module = 10
channels = 1
sample_period_ns = 10240
buffer_s = 4
[cluster]
dir = "state"
base_port = {base_port}
readouts = 4
builders = 4
storage = 3
"""
ROLES = ["leader", "standby", "storage", "etcd", "builder", "readout", "link", "monitor"]
MEMORY_ROWS = 10
LOOKUPS = 100
FAULTS = [signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL]
SECONDS_PER_FAULT = 6
SPARE_SECONDS = 25


def role_of(node: Any) -> str:
    return "leader" if node["leader"] else "standby" if node["role"] == "trigger" else str(node["role"])


def count_saved(cluster: OwnCluster) -> int:
    return int(cluster.objects("status")[0]["saved"] or 0)


def follow_memory(cluster: OwnCluster, load: subprocess.Popen[bytes], records: int) -> None:
    print_heading("Records; MB in the largest", *ROLES)
    for row in range(1, MEMORY_ROWS + 1):
        while (saved := count_saved(cluster)) < records * row // MEMORY_ROWS and load.poll() is None:
            time.sleep(0.5)
        nodes = [node for node in cluster.objects("nodes") if node["pid"]]
        sizes = [[private_megabytes(node["pid"]) for node in nodes if role_of(node) == r] for r in ROLES]
        print_row(saved, *(f"{max(of_role, default=0):.1f}" for of_role in sizes))


def time_lookups(cluster: OwnCluster, title: str, last: int) -> None:
    by_number, by_time = [], []
    for number in [1, last, *random.sample(range(1, last), LOOKUPS - 2)]:
        by_number.append(cluster.seconds("get", "--run", 1, "--json", number))
    for number in [1, last, *random.sample(range(1, last), LOOKUPS - 2)]:
        begin = cluster.objects("list", "--run", 1, number)[0]["begin"]
        by_time.append(cluster.seconds("get", "--run", 1, "--json", "--at", begin))
    print_heading(title, "median ms", "p90", "longest")
    for name, times in [("by number", by_number), ("by time", by_time)]:
        figures = [statistics.median(times), statistics.quantiles(times, n=10)[-1], max(times)]
        print_row(name, *(f"{figure * 1e3:.0f}" for figure in figures))


def take_over(cluster: OwnCluster, fault: signal.Signals) -> None:
    leader = next(node["pid"] for node in cluster.objects("nodes") if node["leader"])
    saved = count_saved(cluster)
    (first,) = cluster.objects("list", "--run", 1, 1)
    window = {"before": first["t"] - first["begin"], "after": first["end"] - first["t"]}
    retry = {"key": first["key"], "t": first["t"], "modules": first["modules"], "send": 0, **window}
    os.kill(leader, fault)
    began = time.monotonic()
    last_event = cluster.text("submit", "--origin", 0, "-", given=json.dumps(retry)).splitlines()[-1]
    took = time.monotonic() - began
    if fault == signal.SIGSTOP:
        os.kill(leader, signal.SIGCONT)
    print_row(fault.name, saved, json.loads(last_event)["event"], f"{took:.2f}")
    time.sleep(max(0.0, SECONDS_PER_FAULT - took))


def measure(cluster: OwnCluster, records: int, rate: int) -> None:
    seconds = records // rate + len(FAULTS) * SECONDS_PER_FAULT + SPARE_SECONDS
    bench = ["bench", "--json", "--no-verify", "--mix", "single", "--window-us", 20, "--rate", rate]
    with subprocess.Popen(cluster.command(*bench, "--seconds", seconds), stdout=subprocess.PIPE) as load:
        follow_memory(cluster, load, records)
        print_heading("The leader gets", "Records", "A retry of record 1 is", "After, s")
        for fault in FAULTS:
            take_over(cluster, fault)
        time_lookups(cluster, "Live", count_saved(cluster) - rate)
        print(f"\nThe load {'was still' if load.poll() is None else 'was NOT'} running after these.")
        figures = json.loads(load.communicate()[0])
    print({name: figures[name] for name in ["saved", "refused", "incomplete", "waits", "failed_checks"]})
    print("p99 of the last seconds:", [round(second["p99_ms"] or 0) for second in figures["series"][-45:]])
    time_lookups(cluster, "Stopped", figures["saved"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("folder", type=Path, help="a new folder for the cluster")
    add("--records", type=int, default=50_000_000, help="(%(default)s)")
    add("--rate", type=int, default=200_000, help="(%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    options.folder.mkdir()
    cluster = OwnCluster(options.pluck, options.folder)
    cluster.config.write_text(CONFIG.format(base_port=options.base_port))
    try:
        cluster.text("up", "--detach")
        measure(cluster, options.records, options.rate)
    finally:
        cluster.text("down")


if __name__ == "__main__":
    main()
