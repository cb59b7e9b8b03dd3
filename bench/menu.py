#!/usr/bin/python3
"""Floods small disks with a noisy trigger type, beside a beam type that has a share, and then takes a dump.

It prints each second's counts, and fails if a beam trigger or the dump was refused.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from own_cluster import OwnCluster, print_heading, print_row

# For how long the flood goes on once the disks refuse it.
FULL_S = 5


def configure(cluster: OwnCluster, options: argparse.Namespace) -> None:
    cluster.init("wide", options.base_port, options.hosts)
    text = cluster.config.read_text()
    keys = {"modules": options.modules, "storage_quota_bytes": options.quota_mb * 1_000_000}
    for key, value in keys.items():
        text, found = re.subn(rf"(?m)^(# )?{key} = .*", f"{key} = {value}", text, count=1)
        assert found, key
    menu = f"dump_s = {options.dump}\nshares = {{ beam = 0.2 }}\n"
    cluster.config.write_text(text.replace("\n[admission]\n", f"\n[admission]\n{menu}"))


def flood(cluster: OwnCluster, options: argparse.Namespace) -> tuple[Counter[str], Any]:
    """Returns what the beam's triggers heard, and the dump's last event."""
    noisy = ("--type", "noisy", "--poisson", "--hz", options.noisy_hz // options.senders, "--random", 5)
    events = cluster.config.with_name("beam.jsonl")
    with events.open("w") as output:
        beam = ("--type", "beam", "--poisson", "--hz", options.beam_hz, "--random", 3)
        senders = [subprocess.Popen(cluster.command("pulse", *beam), stdout=output)]
    for _ in range(options.senders):
        senders.append(subprocess.Popen(cluster.command("pulse", *noisy), stdout=subprocess.DEVNULL))
    try:
        print_heading("s", "accepted a second", "refused a second", "busy", "longest dump, s")
        began = then = time.monotonic()
        before, seconds_full = cluster.objects("status")[0], 0
        while seconds_full < FULL_S:
            time.sleep(1)
            status, now = cluster.objects("status")[0], time.monotonic()
            rates = [round((status[name] - before[name]) / (now - then)) for name in ("accepted", "refused")]
            print_row(round(now - began), *rates, status["busy"], (status["dump_room"] or {}).get("now_s"))
            seconds_full += status["busy"] == "storage"
            before, then = status, now
        command = cluster.command("dump", "--before", 1, "--after", options.dump - 1)
        dump = json.loads(
            subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout.splitlines()[-1]
        )
    finally:
        for sender in senders:
            sender.terminate()
        for sender in senders:
            sender.wait()
    heard = map(json.loads, events.read_text().splitlines())
    finals = (event for event in heard if event["event"] in ("saved", "refused"))
    return Counter(event.get("detail", event["event"]) for event in finals), dump


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pluck", type=Path)
    parser.add_argument("--hosts", type=int, default=6, help="data hosts, on loopback addresses")
    parser.add_argument("--modules", type=int, default=30)
    parser.add_argument("--quota-mb", type=int, default=1500, help="of each storage node")
    parser.add_argument("--dump", type=int, default=4, help="its length, and dump_s")
    parser.add_argument("--noisy-hz", type=int, default=600_000, help="best three times what is accepted")
    parser.add_argument("--senders", type=int, default=3, help="of the noisy type")
    parser.add_argument("--beam-hz", type=int, default=100)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="a folder on the disk to fill")
    parser.add_argument("--base-port", type=int, default=15000)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        cluster = OwnCluster(options.pluck, Path(folder))
        configure(cluster, options)
        try:
            cluster.on_each_host("up", "--detach")
            cluster.text("run", "start")
            time.sleep(2)
            beam, dump = flood(cluster, options)
        finally:
            cluster.on_each_host("down")
    print(f"\nThe beam: {dict(beam)}\nThe dump: {dump}")
    if set(beam) != {"saved"} or not dump.get("complete"):
        raise SystemExit("not all was saved")


if __name__ == "__main__":
    main()
