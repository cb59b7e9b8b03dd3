#!/usr/bin/python3
"""Counts what the leader sends for each trigger, by the role of the receiver, from the kernel's counters.

Give it a cluster that is up on loopback addresses and under load, as by `many-hosts.py`. What goes to the
leader's own host is left out. Packets are counted as an Ethernet with 1,500 bytes would carry them.
"""

import argparse
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

from own_cluster import OwnCluster, print_heading, print_row

SEGMENT_BYTES = 1448
HEADER_BYTES = 66
SOCKET = re.compile(r"(\S+:\d+)\s+(\S+:\d+)\s+users:.*?pid=(\d+).*\n(.*)")


def read_sockets() -> dict[tuple[str, str], tuple[int, int, int]]:
    """By both ends' addresses: the owner, and the bytes and packets that it has sent."""
    text = subprocess.run(["ss", "-tinpH"], stdout=subprocess.PIPE, text=True, check=True).stdout
    sockets = {}
    for near, far, pid, details in SOCKET.findall(text):
        counts = {name: int(value) for name, value in re.findall(r"(bytes_sent|\bsegs_out):(\d+)", details)}
        sockets[near, far] = (int(pid), counts.get("bytes_sent", 0), counts.get("segs_out", 0))
    return sockets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pluck", type=Path, help="the program")
    parser.add_argument("folder", type=Path, help="with the cluster's pluck.toml")
    parser.add_argument("--seconds", type=float, default=4, help="(%(default)s)")
    options = parser.parse_args()
    cluster = OwnCluster(options.pluck, options.folder)
    nodes = {node["pid"]: node for node in cluster.objects("nodes")}

    first, before = cluster.objects("status")[0], read_sockets()
    time.sleep(options.seconds)
    last, after = cluster.objects("status")[0], read_sockets()
    triggers = last["accepted"] - first["accepted"]
    if first["epoch"] != last["epoch"] or cluster.objects("status")[0]["accepted"] <= last["accepted"]:
        raise SystemExit("the leader changed, or the load did not last")
    leader = next(node for node in nodes.values() if node["name"] == last["leader"])

    control_hosts = {node["host"] for node in nodes.values() if node["role"] == "trigger"}

    payload: Counter[str] = Counter()
    packets: Counter[str] = Counter()
    for (near, far), (pid, sent, segments) in after.items():
        receiver = nodes.get(after.get((far, near), (0,))[0], {"role": "client", "host": None})
        if nodes.get(pid, {}).get("host") != leader["host"] or receiver["host"] == leader["host"]:
            continue
        _, sent_before, segments_before = before.get((near, far), (0, 0, 0))
        place = " on a control host" if receiver["host"] in control_hosts else ""
        path = f"{nodes[pid]['role']} to {receiver['role']}{place}"
        payload[path] += sent - sent_before
        packets[path] += segments - segments_before + (sent - sent_before) // SEGMENT_BYTES
    print_heading("From the leader's host", "Bytes a trigger", "With headers, at most")
    rows = [(path, size, packets[path]) for path, size in payload.most_common()]
    for path, size, count in [*rows, (f"All, of {triggers} triggers", payload.total(), packets.total())]:
        print_row(path, f"{size / triggers:.1f}", f"{(size + count * HEADER_BYTES) / triggers:.1f}")


if __name__ == "__main__":
    main()
