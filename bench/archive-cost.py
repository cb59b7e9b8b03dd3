#!/usr/bin/python3
"""Runs one load without and with `[archive]`, in turn, and shows what archiving costs.

The run is then verified, also in each folder alone. Further options go to `pluck bench`.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

from own_cluster import OwnCluster, print_heading, print_row

ARCHIVE = '\n[archive]\ndirs = ["a", "b"]\nsame_filesystem = true\nvolume_s = {}\n'
# An archiver counts the time of its last workers when it next looks at the folders.
LOOK_S = 6


def configure(cluster: OwnCluster, options: argparse.Namespace, is_on: bool) -> None:
    cluster.init(options.profile, options.base_port, options.hosts, options.waveform)
    text = cluster.config.read_text()
    for key, value in (setting.split("=") for setting in options.set):
        text = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", text)
    cluster.config.write_text(text + (ARCHIVE.format(options.volume_s) if is_on else ""))


def measure(cluster: OwnCluster, load: list[str], is_out: bool) -> list[object]:
    folder = cluster.config.with_name("a")
    while cluster.objects("status")[0]["archive"] and not any(folder.glob("*.json")):
        time.sleep(0.2)
    away = folder.rename(folder.with_suffix(".away")) if is_out else folder
    bench = subprocess.run(cluster.command("bench", "--json", "--no-verify", *load), stdout=subprocess.PIPE)
    figures = json.loads(bench.stdout)
    away.rename(folder)
    began = time.monotonic()
    while (cluster.objects("status")[0]["archive"] or {}).get("waiting_bytes"):
        time.sleep(0.05)
    rest = time.monotonic() - began
    time.sleep(LOOK_S)
    archived = sum(file.stat().st_size for file in folder.glob("*/*/*"))
    cells = [
        figures["refused"],
        ", ".join(f"{wait['p99_ms']:.0f}" for wait in figures["waits"].values() if wait),
        f"{cluster.objects('status')[0]['bytes_fetched'] / 1e6:.0f}",
        f"{(archived or figures['bytes']['stored'] / 2) / 1e6:.0f}",
        *(f"{sum(cluster.cpu_seconds(role)):.2f}" for role in ("archiver", "storage")),
        f"{rest:.1f}",
    ]
    places = [["--archive", folder.with_name(name)] for name in "ab"] if archived else []
    for place in [["--run", 1], *places]:
        assert cluster.objects("verify", *place)[0]["records_checked"] == figures["saved"]
    return [*cells, "; ".join(figures["failed_checks"]) or figures["saved"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("--profile", default="wide", help="(%(default)s)")
    add("--hosts", type=int, default=0, help="stripe the links over so many loopback hosts")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="change a line of the profile")
    add("--waveform", type=Path, help="a file of samples for the links to replay")
    add("--volume-s", type=float, default=5, help="(%(default)s)")
    add("--outage", action="store_true", help="take a folder away until the load has ended")
    add("--rounds", type=int, default=3, help="(%(default)s)")
    add("--dir", default="/var/tmp", help="(%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options, load = parser.parse_known_args()
    print_heading(
        "Archive",
        "Refused",
        "p99, ms",
        "Samples, MB",
        "One copy, MB",
        "Archivers' CPU, s",
        "Storage's",
        "The rest took, s",
        "Verified",
    )
    for is_on in [False, True] * options.rounds:
        with tempfile.TemporaryDirectory(dir=options.dir) as name:
            cluster = OwnCluster(options.pluck, Path(name))
            configure(cluster, options, is_on)
            for folder in "ab":
                Path(name, folder).mkdir()
            try:
                cluster.on_each_host("up", "--detach")
                cluster.text("runs")  # It waits for a leader.
                print_row("on" if is_on else "off", *measure(cluster, load, options.outage))
            finally:
                cluster.on_each_host("down", "--force")


if __name__ == "__main__":
    main()
