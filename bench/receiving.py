#!/usr/bin/python3
"""Sends full-rate UDP links to one readout host on loopback, and shows what receiving them costs and loses.

Several programs are measured in turn, each with its own `send-links`. Triggers run meanwhile, and each record
must be complete. It needs CAP_NET_ADMIN, or the package's net.core.rmem_max.
"""

import argparse
import json
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from own_cluster import OwnCluster, print_heading, print_row

CONFIG = """
[detector]
modules = {links}
links_per_module = 1
channels = 64
sample_period_ns = 640
buffer_s = 0.5
hold_s = 0.1
[links]
source = "udp"
[cluster]
dir = "state"
same_disk = true
base_port = {base_port}
readouts = 1
builders = 1
storage = 2
"""
WARM_UP_S = 2


def link_samples(cluster: OwnCluster) -> tuple[float, float]:
    """Written and lost."""
    site, token = cluster.text("monitor").strip().split("#token=")
    request = urllib.request.Request(f"{site}metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request) as page:
        lines = page.read().decode().splitlines()

    def total(name: str) -> float:
        (line,) = (line for line in lines if line.startswith(f"pluck_readout_link_samples_{name}_total"))
        return float(line.split()[-1])

    return total("written"), total("lost")


def measure(cluster: OwnCluster, options: argparse.Namespace) -> None:
    time.sleep(WARM_UP_S)
    cluster.text("run", "start")
    decisions = "".join(
        json.dumps({"key": f"k{n}", "t": n * 10**7, "before": 0, "after": 10**5, "random": {"count": 1}})
        + "\n"
        for n in range(100 * options.seconds)
    )
    samples, cpu, began = link_samples(cluster), cluster.cpu_seconds("link"), time.monotonic()
    events = [json.loads(line) for line in cluster.text("submit", "-", given=decisions).splitlines()]
    link_seconds = (time.monotonic() - began) * options.links
    own, kernel = ((now - then) / link_seconds for now, then in zip(cluster.cpu_seconds("link"), cpu))
    written, lost = (now - then for now, then in zip(link_samples(cluster), samples))
    complete = sum(event.get("complete", False) for event in events)
    cores = (f"{each:.3f}" for each in (own + kernel, kernel))
    print_row(
        cluster.pluck, *cores, f"{lost:.0f} of {written + lost:.0f}", f"{complete} of {100 * options.seconds}"
    )


def run_trial(pluck: Path, options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = OwnCluster(pluck, Path(folder))
        cluster.config.write_text(CONFIG.format(links=options.links, base_port=options.base_port))
        sending = ["send-links", "--mtu", options.mtu, *(["--one-by-one"] if options.one_by_one else [])]
        cluster.on_each_host("up", "--detach")
        sender = subprocess.Popen(cluster.command(*sending), stdout=subprocess.DEVNULL)
        try:
            measure(cluster, options)
        finally:
            cluster.on_each_host("down", "--force")
            sender.terminate()
            sender.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("programs", type=Path, nargs="+")
    add("--links", type=int, default=30, help="of 200 MB/s each (%(default)s)")
    add("--mtu", type=int, default=9000, help="(%(default)s)")
    add("--one-by-one", action="store_true", help="as from a network card that joins no packets")
    add("--seconds", type=int, default=8, help="(%(default)s)")
    add("--repeats", type=int, default=3, help="(%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    print_heading("Program", "Cores for a link", "In the kernel", "Samples lost", "Complete records")
    for pluck in options.programs * options.repeats:
        run_trial(pluck, options)


if __name__ == "__main__":
    main()
