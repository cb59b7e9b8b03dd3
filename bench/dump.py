#!/usr/bin/python3
"""Takes one dump beside ordinary triggers, kills the leader midway, and verifies every sample.

`host` is one host's ten links at 200 MB/s, for twice its buffer and hold. `array` is 100 s of 600 modules on
hosts in racks, at 1/256 of the bytes. The disks need twice the uncompressed samples: 104 and 938 GB.
"""

import argparse
import json
import math
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from own_cluster import OwnCluster, print_heading, print_row

CALM_S = 8
TAKEOVER_S = 1
RACKS = 10
# How much of the buffer has gone by when the alert comes. The rest is for its way to the hosts.
REACH = 0.9


def configure(cluster: OwnCluster, options: argparse.Namespace) -> None:
    keys = {"buffer_s": options.buffer, "hold_s": options.hold}
    if options.case == "host":
        cluster.init("deep", options.base_port)
        keys |= {
            "modules": 1,
            "readouts": 1,
            "builders": 1,
            "storage": 2,
            "sample_period_ns": 640 * options.slower,
        }
    else:
        cluster.init("wide", options.base_port, options.hosts, racks=RACKS)
        keys |= {"modules": 600, "sample_period_ns": 2560 * options.slower}
    text = cluster.config.read_text()
    for key, value in keys.items():
        text = re.sub(rf"(?m)^(# )?{key} = .*", f"{key} = {value}", text, count=1)
    cluster.config.write_text(text)


def take_dump(cluster: OwnCluster, options: argparse.Namespace, began: float) -> dict[str, float]:
    """Returns when each step came, in seconds since `began`."""
    before = REACH * options.buffer
    after = options.seconds - before
    window = {"t": 0, "send": 0, "before": round(before * 1e9), "after": round(after * 1e9)}
    decision = cluster.config.with_name("dump.jsonl")
    decision.write_text(json.dumps({"key": "supernova", "modules": "all", "dump": True} | window))
    times = {"asked": time.monotonic() - began}
    times["ended"] = times["asked"] + after
    with subprocess.Popen(cluster.command("submit", decision), stdout=subprocess.PIPE) as submit:
        for event in map(json.loads, submit.stdout or []):
            times[event["event"]] = time.monotonic() - began
            print(f"{times[event['event']] - times['asked']:6.2f} s: {event}", flush=True)
            if event["event"] == "accepted":
                leader = next(node for node in cluster.objects("nodes") if node["leader"])
                time.sleep(max(0.0, began + times["asked"] + after / 2 - time.monotonic()))
                os.kill(leader["pid"], signal.SIGKILL)
                times["killed"] = time.monotonic() - began
            elif event["event"] == "saved" and not event["complete"]:
                raise SystemExit("the dump has gaps")
    if "saved" not in times:
        raise SystemExit("the dump was not saved")
    return times


def print_waits(series: list[dict[str, Any]], times: dict[str, float]) -> None:
    takeover = set(range(int(times["killed"]), math.ceil(times["killed"] + TAKEOVER_S)))
    phases = {
        "Before": set(range(1, int(times["asked"]))),
        "Both copies": set(range(int(times["asked"]), math.ceil(times["ended"]))) - takeover,
        "The takeover": takeover,
        "The second copy": set(range(math.ceil(times["ended"]), math.ceil(times["saved"]))) - takeover,
        "After": set(range(math.ceil(times["saved"]), len(series))) - takeover,
    }
    print_heading("Phase", "Seconds", "Median of the seconds' p99, ms", "Worst", "Refused")
    for phase, numbers in phases.items():
        seconds = [second for number, second in enumerate(series) if number in numbers]
        if waits := [second["p99_ms"] for second in seconds if second["p99_ms"]]:
            refused = sum(second["refused"] for second in seconds)
            print_row(phase, len(seconds), f"{statistics.median(waits):.1f}", f"{max(waits):.1f}", refused)


def measure(cluster: OwnCluster, options: argparse.Namespace) -> None:
    length = math.ceil(2 * CALM_S + options.seconds - REACH * options.buffer)
    bench = cluster.command("bench", "--json", "--no-verify", "--rate", options.rate, "--seconds", length)
    # It will report the dump as a record that is not its own.
    with subprocess.Popen(bench, stdout=subprocess.PIPE) as load:
        while not cluster.objects("status")[0]["saved"] and load.poll() is None:
            time.sleep(0.05)
        began = time.monotonic()
        time.sleep(CALM_S)
        times = take_dump(cluster, options, began)
        figures = json.loads(load.communicate()[0])
    print_waits(figures["series"], times)
    print({name: figures[name] for name in ["saved", "refused", "incomplete"]})
    print(cluster.text("verify"), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("case", choices=["host", "array"])
    add("--buffer", type=float, default=10, help="buffer_s (%(default)s)")
    add("--hold", type=float, default=3, help="hold_s (%(default)s)")
    add("--seconds", type=float, help="the dump's length, instead of the case's")
    add("--slower", type=int, default=1, help="divides the links' rate")
    add("--hosts", type=int, default=200, help="of `array`, on loopback addresses (%(default)s)")
    add("--rate", type=int, help="ordinary triggers a second (100 for `host`, 20000 for `array`)")
    add("--dir", default="/var/tmp", help="a folder on the disk to use (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    options.seconds = options.seconds or (
        2 * (options.buffer + options.hold) if options.case == "host" else 100
    )
    options.rate = options.rate or (100 if options.case == "host" else 20_000)
    with tempfile.TemporaryDirectory(prefix="pluck-dump-", dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        configure(cluster, options)
        try:
            cluster.on_each_host("up", "--detach")
            measure(cluster, options)
        finally:
            cluster.on_each_host("down")


if __name__ == "__main__":
    main()
