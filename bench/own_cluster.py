"""A cluster that a benchmark script starts, drives through the command line, and stops."""

import functools
import json
import os
import re
import subprocess
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# With the 10 s of `wide`, the rings alone take 26 GB.
BUFFER_S = 4
START_LIMIT_S = 300
LOOPBACK_CONTROL = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]


def loopback_data(hosts: int) -> list[str]:
    return [f"127.0.{2 + host // 250}.{1 + host % 250}" for host in range(hosts)]


def striped_hosts(control: Sequence[str], data: Sequence[str], racks: int = 0) -> str:
    """The [[host]] tables for hosts at those addresses, as in `full`, or with `racks` as in `array`."""

    def table(name: str, address: str, rack: int, *roles: str) -> str:
        keys = {"name": name, "address": address} | ({"rack": f"r{rack}"} if racks else {})
        lines = [f'{key} = "{value}"' for key, value in keys.items()] + [f"{role} = 1" for role in roles]
        return "\n".join(["", "[[host]]", *lines, ""])

    return "".join(
        table(f"control{n}", address, n, "triggers", "etcd", "storage", *(["monitor"] if n == 1 else []))
        for n, address in enumerate(control, 1)
    ) + "".join(
        table(f"daq{n}", address, 1 + (n - 1) * racks // len(data), "readouts", "builders", "storage")
        for n, address in enumerate(data, 1)
    )


class OwnCluster:
    def __init__(self, pluck: Path, folder: Path) -> None:
        self.pluck = pluck.resolve()
        self.config = folder / "pluck.toml"

    def init(
        self, profile: str, base_port: int, hosts: int = 0, waveform: Path | None = None, racks: int = 0
    ) -> None:
        """With `hosts`, the links are striped over that many loopback addresses."""
        replayed = ["--waveform", waveform.resolve()] if waveform else []
        text = self.text("init", "--profile", profile, "--base-port", base_port, *replayed, "-")
        text = text.replace("buffer_s = 10\n", f"buffer_s = {BUFFER_S}\n")
        if hosts:
            text = re.sub(r"(?m)^(readouts|builders|storage) = \d+\n", "", text)
            text = text.replace('# layout = "by_module"', 'layout = "striped"')
            text += striped_hosts(LOOPBACK_CONTROL, loopback_data(hosts), racks)
        self.config.write_text(text)

    def hosts(self, address: str | None = None, rack: str | None = None) -> list[str]:
        """Those at that address or in that rack, or all."""
        tables = tomllib.loads(self.config.read_text()).get("host", [])
        return [
            table["name"]
            for table in tables
            if address in (None, table["address"]) and rack in (None, table.get("rack"))
        ]

    def on_each_host(self, *arguments: object) -> None:
        choices = [["--host", host] for host in self.hosts()] or [[]]
        run_together([self.command(*arguments, *choice) for choice in choices])

    def command(self, *arguments: object) -> list[str]:
        return [str(self.pluck), "-c", str(self.config), *map(str, arguments)]

    def text(self, *arguments: object, given: str = "") -> str:
        command = self.command(*arguments)
        return subprocess.run(command, input=given, stdout=subprocess.PIPE, text=True, check=True).stdout

    def objects(self, *arguments: object) -> list[Any]:
        return [json.loads(line) for line in self.text(*arguments, "--json").splitlines()]

    def await_health(self) -> Any:
        """The first status with a leader and every node ready."""
        deadline = time.monotonic() + START_LIMIT_S
        while time.monotonic() < deadline:
            printed = subprocess.run(
                self.command("status", "--json"), capture_output=True, check=False
            ).stdout
            status = json.loads(printed or "{}")
            if status.get("leader") and not status["not_answering"] and not status["not_ready"]:
                return status
            time.sleep(0.5)
        raise RuntimeError(f"the cluster is not ready after {START_LIMIT_S} s: {printed.decode()}")

    def cpu_seconds(self, role: str) -> tuple[float, float]:
        """Of that role's nodes and their ended children: in the program, and in the kernel."""
        pids = [node["pid"] for node in self.objects("nodes") if node["role"] == role]
        stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
        own, kernel = (sum(int(stat[field]) + int(stat[field + 2]) for stat in stats) for field in (13, 14))
        return own / os.sysconf("SC_CLK_TCK"), kernel / os.sysconf("SC_CLK_TCK")

    def seconds(self, *arguments: object) -> float:
        """The wall time of a command, with the start of its process. Its output is thrown away."""
        began = time.monotonic()
        subprocess.run(self.command(*arguments), stdout=subprocess.DEVNULL, check=True)
        return time.monotonic() - began


def run_together(commands: Sequence[Sequence[str]]) -> None:
    with ThreadPoolExecutor(len(commands)) as pool:
        for done in pool.map(functools.partial(subprocess.run, capture_output=True, text=True), commands):
            if done.returncode != 0:
                raise RuntimeError(done.stderr)


def private_megabytes(pid: int) -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) * 1024 / 1e6


def print_row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))
