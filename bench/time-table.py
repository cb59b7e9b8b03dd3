#!/usr/bin/python3
"""Prints where the time went in trials on many machines, as Markdown.

It takes the cluster's configuration, the file that `many-hosts.py load --figures` wrote, and a folder for
each machine, named by its address, with the `probe.jsonl` and `limits.json` of `machine.py`.
"""

import argparse
import itertools
import json
import statistics
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from machine import ROLES, STATES
from own_cluster import print_heading, print_row

# `pluck bench` connects and starts its run first.
LEAD_IN_S = 2.5
# Client, job, relay, second copy, page and swap; a pack and a page.
ROUND_TRIPS, SYNCS = 6, 2
SLOWEST_HOSTS = 5
BUSY_STATES = tuple(state for state in STATES if state not in ("idle", "iowait", "steal"))
PLUCK_ROLES = tuple(role for role in ROLES if role != "link")

Use = dict[str, float]


def use_during(probe: Path, begin: float, end: float) -> Use:
    """Empty if the probe did not run then."""
    rows = [json.loads(line) for line in probe.read_text().splitlines() if line.endswith("}")]
    rows = [row for row in rows if begin <= row["t"] <= end]
    if len(rows) < 2:
        return {}
    first, last = rows[0], rows[-1]
    rate = {name: (last[name] - first.get(name, last[name])) / (last["t"] - first["t"]) for name in last}
    pluck, links = sum(rate.get(role, 0) for role in PLUCK_ROLES), rate.get("link", 0)
    return {
        "Pluck, cores": pluck,
        "Simulated links": links,
        # At a whole core the generator falls behind, and jobs wait for samples that are not there yet.
        "Links, worst moment": max(
            (b.get("link", 0) - a.get("link", b.get("link", 0))) / (b["t"] - a["t"])
            for a, b in itertools.pairwise(rows)
        ),
        "The rest": sum(rate[state] for state in BUSY_STATES) - pluck - links,
        "Stolen": rate["steal"],
        "Idle": rate["idle"] + rate["iowait"],
        "Sent, MB/s": rate["sent_bytes"] / 1e6,
        "Written, MB/s": rate["written_bytes"] / 1e6,
        "Disk busy, %": 100 * rate["disk_busy"],
    }


def spread(values: Iterable[float]) -> list[float]:
    """What half are within, 90%, and all."""
    ordered = sorted(values)
    return [ordered[len(ordered) // 2], ordered[len(ordered) * 9 // 10], ordered[-1]]


def short(values: Iterable[float]) -> list[str]:
    return [f"{value:.2g}" if abs(value) < 10 else f"{value:,.0f}" for value in values]


def print_limit(limits: list[dict[str, float]], figures: Any, data_hosts: int) -> None:
    usual = {name: statistics.median(limit[name] for limit in limits) for name in limits[0]}
    ports = sorted(limit["port_bytes_s"] for limit in limits)
    wait_ms = 1000 * (ROUND_TRIPS * usual["trip_s"] + SYNCS * usual["sync_s"])
    print(
        f"\nThe median machine has a round trip of {1000 * usual['trip_s']:.1f} ms, a sync of "
        f"{1000 * usual['sync_s']:.1f} ms and a disk of {usual['disk_bytes_s'] / 1e9:.1f} GB/s. "
        f"{ROUND_TRIPS} round trips and {SYNCS} syncs make a wait of **{wait_ms:.0f} ms**."
    )
    if figures["stored_gb_per_s"]:
        # Of the two copies, one stays on its host.
        sent = 1e9 * figures["stored_gb_per_s"] / 2 / data_hosts / figures["saved_hz"]
        slow, median = ports[len(ports) // 10], usual["port_bytes_s"]
        print(
            f"A host must send {sent:,.0f} B for each trigger. The median port passes "
            f"{median / 1e6:.0f} MB/s and a tenth under {slow / 1e6:.0f}, so they are full at "
            f"**{median / sent / 1000:.0f} and {slow / sent / 1000:.0f} kHz**."
        )


def print_waits(figures: Any) -> None:
    print_heading("Wait or stage, ms", "Typical", "Slowest 1%")
    for name, times in [*figures["waits"].items(), *figures["stages"]["all"].items()]:
        if times:
            print_row(name, *short([times["p50_ms"], times["p99_ms"]]))


def print_hosts(figures: Any, uses: dict[str, Use], data_hosts: list[str]) -> None:
    parts: dict[str, float] = {host["host"]: host["part_ms"] for host in figures["stages"]["hosts"]}
    measured = [uses[host] for host in data_hosts if uses.get(host)]
    print_heading(f"{len(measured)} data hosts", "Half", "90%", "The last")
    print_row("Mean time of a part, ms", *short(spread(parts.values())))
    for name in measured[0]:
        print_row(name, *short(spread(use[name] for use in measured)))
    slowest = sorted(parts, key=lambda host: -parts[host])[:SLOWEST_HOSTS]
    print_heading("The slowest and the control hosts", "Part, ms", *measured[0])
    for host in [*slowest, *(host for host in uses if host not in data_hosts)]:
        print_row(host, *(short([parts[host]]) if host in parts else [""]), *short(uses[host].values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("config", type=Path)
    parser.add_argument("figures", type=Path, help="a line for each trial")
    parser.add_argument("machines", type=Path, nargs="+", metavar="machine")
    options = parser.parse_args()
    hosts = tomllib.loads(options.config.read_text())["host"]
    data_hosts = [host["name"] for host in hosts if host.get("readouts")]
    folders = {folder.name: folder for folder in options.machines}
    if missing := [host["address"] for host in hosts if host["address"] not in folders]:
        parser.error(f"no folder is named {', '.join(missing)}")
    limits = [json.loads((folder / "limits.json").read_text()) for folder in folders.values()]
    for figures in map(json.loads, options.figures.read_text().splitlines()):
        traffic, began = figures["traffic"], figures["began_s"]
        verdict = "; ".join(figures["shortfalls"]) or "it held"
        print(f"\n### {traffic['rate_hz']:,.0f} Hz for {traffic['seconds']:.0f} s\n")
        print(f"Saved {figures['saved_hz']:,.0f} Hz and refused {figures['refused']:,}: {verdict}.")
        print_limit(limits, figures, len(data_hosts))
        print_waits(figures)
        during = (began + LEAD_IN_S, began + traffic["seconds"])
        uses = {host["name"]: use_during(folders[host["address"]] / "probe.jsonl", *during) for host in hosts}
        print_hosts(figures, uses, data_hosts)


if __name__ == "__main__":
    main()
