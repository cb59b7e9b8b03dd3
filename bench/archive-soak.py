#!/usr/bin/python3
"""Fills and frees a cluster's disks many times in one run, with faults, and then audits each archive folder.

The faults are killed and paused nodes, an outage of each folder, a corrupted copy and cold starts. It fails
if a folder alone lacks a saved decision or has a wrong sample. Its last line has the figures as JSON.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, Any

from archive_audit import MODULES, Answers, Traffic, audit_folder
from own_cluster import (
    LOOPBACK_CONTROL,
    OwnCluster,
    loopback_data,
    print_heading,
    print_row,
    private_megabytes,
    striped_hosts,
)

CONFIG = """
[detector]
modules = {modules}
links_per_module = 2
channels = 1
sample_period_ns = 10240
buffer_s = 10
hold_s = 5
[cluster]
dir = "state"
base_port = {base_port}
layout = "striped"
storage_quota_bytes = {quota}
[archive]
dirs = ["a", "b"]
same_filesystem = true
"""
# What happens to a decision that was due so long before or after a fault is put down to that.
FAULT_MARGIN_S = 3
FAULT_LENGTH_S = 2
EARLY_COLD_START = 4


def megabytes_in(folder: Path, pattern: str) -> float:
    total = 0
    for file in folder.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total / 1e6


class Soak:
    def __init__(self, cluster: OwnCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.pair = [options.folder / name for name in "ab"]
        self.rng = random.Random(options.seed)
        self.faults: list[tuple[float, float]] = []
        self.stored: dict[Path, float] = {}
        self.written: dict[Path, float] = {}
        self.fullest = 0.0
        self.cold_starts_s: list[float] = []
        self.ended = threading.Event()

    def fillings(self) -> float:
        """How often the busiest node has written its quota, at least."""
        return max([0, *self.written.values()]) / float(self.options.quota_mb)

    def watch_disks(self) -> None:
        while not self.ended.wait(0.2):
            for node in (self.options.folder / "state").glob("storage-?"):
                size = megabytes_in(node, "*/*.seg*")
                self.written[node] = self.written.get(node, 0) + max(0, size - self.stored.get(node, 0))
                self.stored[node] = size
                self.fullest = max(self.fullest, size)

    def feed(self, traffic: Traffic, pipe: IO[str]) -> int:
        sent = 0
        with pipe:
            while not self.ended.wait(0.05):
                due = max(sent, traffic.number_at(time.time() + 0.5))
                pipe.write(traffic.lines(sent, due))
                pipe.flush()
                sent = due
        return sent

    @contextlib.contextmanager
    def fault(self) -> Iterator[None]:
        began = time.time()
        yield
        self.faults.append((began - FAULT_MARGIN_S, time.time() + FAULT_MARGIN_S))

    def fail_a_node(self) -> None:
        role = self.rng.choice(["archiver", "archiver", "leader", "storage", "builder", "etcd"])
        nodes = [node for node in self.cluster.objects("nodes") if node["pid"]]
        fitting = [node for node in nodes if (node["leader"] if role == "leader" else node["role"] == role)]
        pid = self.rng.choice(fitting or nodes)["pid"]
        with self.fault(), contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(self.rng.uniform(0, FAULT_LENGTH_S))
            os.kill(pid, self.rng.choice([signal.SIGKILL, signal.SIGCONT]))

    def take_away(self, folder: Path) -> None:
        with self.fault():
            away = folder.rename(folder.with_suffix(".away"))
            self.wait_for(lambda status: any(str(folder) in alarm for alarm in status["alarms"]))
            time.sleep(FAULT_LENGTH_S)
            away.rename(folder)

    def corrupt_a_copy(self) -> None:
        self.wait_for(lambda status: status["archived"])
        file = min(self.rng.choice(self.pair).glob("run-*/volume-*[!l]/packs-*"))
        data = bytearray(file.read_bytes())
        data[self.rng.randrange(len(data))] ^= 1
        file.write_bytes(data)
        saved = self.cluster.objects("status")[0]["saved"]
        self.wait_for(lambda status: status["archived"] >= saved)
        (report,) = self.cluster.objects("archive", *self.pair)
        assert report["mended"] == 1, report

    def start_cold(self) -> None:
        with self.fault():
            self.cluster.on_each_host("down", "--keep-run", "--force", "--timeout", FAULT_LENGTH_S)
            began = time.monotonic()
            self.cluster.on_each_host("up", "--detach")
            self.wait_for(lambda status: status["leader"] and not status["not_ready"])
            self.cold_starts_s.append(round(time.monotonic() - began, 2))

    def wait_for(self, condition: Callable[[Any], object]) -> None:
        deadline = time.monotonic() + 120
        while not condition(status := self.cluster.objects("status")[0]):
            assert time.monotonic() < deadline, status
            time.sleep(0.2)

    def print_trends(self) -> None:
        status = self.cluster.objects("status")[0]
        memory = 0.0
        for node in self.cluster.objects("nodes"):
            with contextlib.suppress(OSError, StopIteration):  # It is not running.
                memory += private_megabytes(node["pid"])
        lookup = self.cluster.seconds("get", "--run", 1, "--json", 1 + status["archived"] // 2)
        figures = [self.fillings(), status["archive"]["lag_s"], self.fullest, memory, lookup * 1e3]
        logs = megabytes_in(self.options.folder, "state/logs/*")
        tree = list(os.walk(self.options.folder / "state"))
        folders = round(sum(megabytes_in(Path(folder), "*") for folder, *_ in tree))
        files = sum(len(names) for *_, names in tree)
        print_row(status["saved"], *(f"{figure:.1f}" for figure in figures), f"{logs:.2f}", folders, files)
        self.fullest = 0

    def make_faults(self, has_failed: Callable[[], bool]) -> None:
        """One in each filling."""
        planned: list[Callable[[], None]] = [
            functools.partial(self.take_away, folder) for folder in self.pair
        ]
        planned.append(self.corrupt_a_copy)
        planned += [self.fail_a_node] * (self.options.fillings - len(planned) - 2)
        self.rng.shuffle(planned)
        # None comes between these two, as it would hide a growth of memory.
        planned.insert(EARLY_COLD_START, self.start_cold)
        planned.append(self.start_cold)
        planned.append(self.ended.set)
        sizes = ["Logs, MB", "All folders, MB", "Files"]
        print_heading("Records", "Fillings", "Lag, s", "Fullest, MB", "Memory, MB", "A lookup, ms", *sizes)
        for number, fault in enumerate(planned):
            self.wait_for(lambda _: self.fillings() >= number + 0.5 or has_failed())
            self.print_trends()
            fault()

    def play(self, traffic: Traffic) -> Answers:
        command = self.cluster.command("submit", "--origin", 0, "-")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
            assert client.stdin and client.stdout
            with ThreadPoolExecutor() as pool:
                answers = pool.submit(Answers, client.stdout)
                watcher, sent = pool.submit(self.watch_disks), pool.submit(self.feed, traffic, client.stdin)
                try:
                    self.make_faults(lambda: answers.done() or watcher.done() or sent.done())
                except BaseException:
                    client.kill()
                    raise
                finally:
                    self.ended.set()
        watcher.result()
        assert answers.result().count() == sent.result(), "some decisions have no final answer"
        return answers.result()

    def run(self) -> tuple[Traffic, Answers]:
        try:
            self.cluster.on_each_host("up", "--detach")
            self.cluster.text("run", "start")
            traffic = Traffic(time.time_ns() + 10**9, self.options.rate, self.options.window_us)
            answers = self.play(traffic)
            self.cluster.text("run", "stop")
            self.wait_for(lambda status: not status["archive"]["waiting_volumes"])
            return traffic, answers
        finally:
            self.cluster.on_each_host("down", "--force")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("folder", type=lambda text: Path(text).resolve(), help="a folder for the cluster and its archive")
    add("--rate", type=int, default=20_000, help="(%(default)s)")
    add("--window-us", type=int, default=200, help="the shortest window (%(default)s)")
    add("--quota-mb", type=int, default=200, help="of each storage node (%(default)s)")
    add("--fillings", type=int, default=20, help="(%(default)s)")
    add("--seed", type=int, default=random.randrange(10**6), help="of the faults")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    print("Seed", options.seed)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    cluster = OwnCluster(options.pluck, options.folder)
    soak = Soak(cluster, options)
    for folder in soak.pair:
        folder.mkdir(parents=True)
    settings = CONFIG.format(modules=MODULES, base_port=options.base_port, quota=options.quota_mb * 10**6)
    cluster.config.write_text(settings + striped_hosts(LOOPBACK_CONTROL, loopback_data(3)))
    traffic, answers = soak.run()
    for folder in soak.pair:
        audit_folder(cluster.pluck, folder, traffic, answers)
    faults = [range(traffic.number_at(begin), traffic.number_at(end)) for begin, end in soak.faults]
    figures = {"fillings": soak.fillings(), "folder_mb": megabytes_in(soak.pair[0], "*/*/*")}
    print(json.dumps({**figures, "cold_starts_s": soak.cold_starts_s, **answers.figures(faults)}))


if __name__ == "__main__":
    main()
