#!/usr/bin/python3
"""What each machine of a large trial runs beside Pluck. `time-table.py` reads the files that it writes.

It needs only Python's own library, so that it can be copied to machines with nothing installed.
"""

import argparse
import contextlib
import json
import mmap
import os
import socket
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

PORT = 6124
ROLES = ("link", "readout", "builder", "storage", "trigger", "etcd", "monitor", "archiver", "bench")
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROBE_INTERVAL_S = 0.5
PROBES_PER_SEARCH = 4
BLOCK_BYTES = 8 << 20
BLOCKS = 64
PACK_BYTES = 256 << 10
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def find_roles() -> dict[Path, str]:
    roles = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It has ended.
            program, *words = (process / "cmdline").read_bytes().decode(errors="replace").split("\0")
            stems = [word.split("-")[0] for word in [Path(program).name, *words]]
            if stems[0] in ("pluck", "etcd") and (role := next((s for s in stems if s in ROLES), None)):
                roles[process] = role
    return roles


def counters(roles: dict[Path, str]) -> dict[str, Any]:
    """All count up. Times are in seconds."""
    by_role: Counter[str] = Counter()
    for process, role in roles.items():
        with contextlib.suppress(OSError):
            by_role[role] += sum(map(int, (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13]))
    by_state = zip(STATES, map(int, Path("/proc/stat").read_text().split()[1:9]))
    ports = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disk = max(disks, key=lambda fields: int(fields[9]))
    return {
        "t": round(time.time(), 2),
        **{name: ticks / TICKS_PER_S for name, ticks in [*by_state, *by_role.items()]},
        "sent_bytes": max((int(port[9]) for port in ports if port[0] != "lo"), default=0),
        "written_bytes": int(disk[9]) * 512,
        "disk_busy": int(disk[12]) / 1000,
    }


def probe(options: argparse.Namespace) -> None:
    roles: dict[Path, str] = {}
    with options.file.open("w", buffering=1) as file:
        for turn in range(round(options.seconds / PROBE_INTERVAL_S)):
            roles = find_roles() if turn % PROBES_PER_SEARCH == 0 else roles
            print(json.dumps(counters(roles), separators=(",", ":")), file=file)
            time.sleep(PROBE_INTERVAL_S)


def serve(options: argparse.Namespace) -> None:
    """A byte other than zero is answered. So is a datagram, with the time."""

    def answer(peer: socket.socket) -> None:
        room = bytearray(1 << 20)
        with peer:
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while got := peer.recv_into(room):
                if room[got - 1]:
                    peer.send(b"\1")

    def accept() -> None:
        with socket.create_server(("", PORT)) as listener:
            while True:
                threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()

    def tell_time() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            datagrams.bind(("", PORT))
            while True:
                asked, peer = datagrams.recvfrom(32)
                datagrams.sendto(b"%s %d" % (asked, time.time_ns()), peer)

    for work in (accept, tell_time):
        threading.Thread(target=work, daemon=True).start()
    time.sleep(options.seconds)


def set_clock(options: argparse.Namespace) -> None:
    trips = []
    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
        datagrams.settimeout(0.5)
        for _ in range(30):
            datagrams.sendto(b"%d" % time.time_ns(), (options.host, PORT))
            with contextlib.suppress(TimeoutError):
                sent, theirs = map(int, datagrams.recv(64).split())
                now = time.time_ns()
                trips.append((now - sent, theirs - (sent + now) // 2))
            time.sleep(0.03)
    if not trips:
        raise SystemExit(f"{options.host} does not answer; run `serve` there")
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + min(trips)[1])


def timed(step: Callable[[], object], times: int) -> list[float]:
    took = []
    for _ in range(times):
        began = time.perf_counter()
        step()
        took.append(time.perf_counter() - began)
    return took


def measure_network(host: str) -> dict[str, float]:
    with socket.create_connection((host, PORT)) as peer:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def round_trip() -> None:
            peer.send(b"\1")
            peer.recv(1)

        trips = timed(round_trip, 100)
        zeros, sent, began = bytes(1 << 20), 0, time.perf_counter()
        while time.perf_counter() - began < 2:
            peer.sendall(zeros)
            sent += len(zeros)
        round_trip()
        return {"trip_s": statistics.median(trips), "port_bytes_s": sent / (time.perf_counter() - began)}


def measure_disk(folder: Path) -> dict[str, float]:
    block = mmap.mmap(-1, BLOCK_BYTES)
    block.write(os.urandom(BLOCK_BYTES))
    descriptor = os.open(folder, os.O_WRONLY | os.O_TMPFILE | os.O_DIRECT)
    os.posix_fallocate(descriptor, 0, 2 * BLOCKS * BLOCK_BYTES)

    def store(size: int) -> None:
        os.write(descriptor, memoryview(block)[:size])
        os.fdatasync(descriptor)

    syncs, writes = timed(lambda: store(PACK_BYTES), 40), timed(lambda: store(BLOCK_BYTES), BLOCKS)
    os.close(descriptor)
    return {"sync_s": statistics.median(syncs), "disk_bytes_s": BLOCKS * BLOCK_BYTES / sum(writes)}


def measure(options: argparse.Namespace) -> None:
    print(json.dumps(measure_network(options.host) | measure_disk(options.dir)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    verbs = parser.add_subparsers(required=True)

    def verb(action: Callable[[argparse.Namespace], None], purpose: str) -> argparse.ArgumentParser:
        added = verbs.add_parser(action.__name__.replace("_", "-"), help=purpose)
        added.set_defaults(action=action)
        return added

    probing = verb(probe, "write this machine's counters twice a second, as probe.jsonl")
    probing.add_argument("file", type=Path)
    serving = verb(serve, "answer the two verbs below")
    setting = verb(set_clock, "set the clock by another machine's, so that it does not skew the waits")
    measuring = verb(measure, "print what the network and the disk can do, for limits.json")
    measuring.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on the disk (%(default)s)")
    for each in (probing, serving):
        each.add_argument("--seconds", type=float, default=3600, help="after which it ends (%(default)s)")
    for each in (setting, measuring):
        each.add_argument("host", help="where `serve` runs")
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
