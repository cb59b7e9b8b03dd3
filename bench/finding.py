#!/usr/bin/python3
"""Measures real finders: their processor time, how soon Python has their hits, and what they cost triggers.

It starts a cluster, and deletes it afterwards. The Python package must lie beside PLUCK.
"""

import argparse
import importlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from own_cluster import BUFFER_S, OwnCluster, print_heading, print_row


def time_following(cluster: OwnCluster, seconds: float) -> None:
    sys.path.insert(0, str(cluster.pluck.with_name("python")))
    daq: Any = importlib.import_module("pluck").Cluster(cluster.config)
    detector = daq.detector
    cpu, began = sum(cluster.cpu_seconds("finder")), time.monotonic()
    own_cpu, watermark = time.process_time(), daq.now()
    count, lacking, delays = 0, 0, []
    for hits in daq.follow_hits(begin=watermark, end=watermark + round(seconds * 1e9)):
        count += len(hits)
        lacking += sum((e.end - e.begin) * len(e.links) for e in hits.unsearched if e.channel is None)
        if hits.watermark > watermark:
            delays.append((daq.now() - watermark) / 1e6)
            watermark = hits.watermark
    own_cores = (time.process_time() - own_cpu) / (time.monotonic() - began)
    cores = (sum(cluster.cpu_seconds("finder")) - cpu) / (time.monotonic() - began)
    links = detector.modules * detector.links_per_module
    searched = 1 - lacking / 1e9 / seconds / links
    gigabytes = searched * links * detector.channels * 2 / detector.sample_period_ns
    print_heading("Hits/s", "Searched", "GB/s a core", "Follower's cores", "Longest delay: p50 / p99 ms")
    delay = "{:.0f} / {:.0f}".format(*np.percentile(delays, [50, 99]))
    print_row(
        round(count / seconds), f"{searched:.2%}", f"{gigabytes / cores:.2f}", f"{own_cores:.2f}", delay
    )


def time_triggers(cluster: OwnCluster, options: argparse.Namespace) -> None:
    finders = [node["pid"] for node in cluster.objects("nodes") if node["role"] == "finder"]

    def small_p99(finders_get: signal.Signals) -> float:
        for pid in finders:
            os.kill(pid, finders_get)
        time.sleep(1)
        load = "--rate", options.rate, "--seconds", options.seconds, "--no-verify"
        (figures,) = cluster.objects("bench", *load)
        return float(figures["waits"]["small"]["p99_ms"])

    print_heading("Triggers' p99 with finders frozen, ms", "Running", "Ratio")
    for _ in range(options.rounds):
        alone, beside = small_p99(signal.SIGSTOP), small_p99(signal.SIGCONT)
        print_row(f"{alone:.1f}", f"{beside:.1f}", f"{beside / alone:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--profile", default="deep", help="(%(default)s)")
    add("--waveform", type=Path, help="measured samples for the links to replay")
    add("--threshold", type=int, default=60, help="(%(default)s)")
    add("--max-rate-hz", type=int, help="of one channel")
    add("--rate", type=float, default=1000, help="triggers a second (%(default)s)")
    add("--seconds", type=float, default=4, help="of each trial (%(default)s)")
    add("--rounds", type=int, default=2, help="of triggers without and with finders (%(default)s)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pluck-finding-", dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        cluster.init(options.profile, options.base_port, waveform=options.waveform)
        with cluster.config.open("a") as file:
            print(f"\n[hits]\nthreshold = {options.threshold}", file=file)
            print(f"max_rate_hz = {options.max_rate_hz}" if options.max_rate_hz else "", file=file)
        try:
            cluster.on_each_host("up", "--detach")
            time.sleep(BUFFER_S)
            time_following(cluster, options.seconds)
            if options.rounds > 0:
                time_triggers(cluster, options)
        finally:
            cluster.on_each_host("down")


if __name__ == "__main__":
    main()
