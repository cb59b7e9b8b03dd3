"""A cluster that a benchmark script starts, drives through the command line, and stops."""

import functools
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# With the 10 s of `wide`, the rings alone take 20 GB.
BUFFER_S = 4
STRIPED_HOSTS = """
[[host]]
name = "control1"
address = "127.0.1.1"
triggers = 1
etcd = 1
storage = 1
monitor = 1

[[host]]
name = "control{{2..3}}"
address = "127.0.1.{{2..3}}"
triggers = 1
etcd = 1
storage = 1

[[host]]
name = "daq{{1..{count}}}"
address = "127.0.2.{{1..{count}}}"
readouts = 1
builders = 1
storage = 1
"""


class OwnCluster:
    def __init__(self, pluck: Path, folder: Path) -> None:
        self.pluck = pluck.resolve()
        self.config = folder / "pluck.toml"
        self.hosts: list[str] = []

    def init(self, profile: str, base_port: int, hosts: int = 0) -> None:
        """With `hosts`, the links are striped over that many loopback addresses, in the layout of `full`."""
        text = self.text("init", "--profile", profile, "--base-port", base_port, "-")
        text = text.replace("buffer_s = 10\n", f"buffer_s = {BUFFER_S}\n")
        if hosts:
            text = re.sub(r"(?m)^(readouts|builders|storage) = \d+\n", "", text)
            text = text.replace('# layout = "by_module"', 'layout = "striped"')
            text += STRIPED_HOSTS.format(count=hosts)
            self.hosts = [f"control{n + 1}" for n in range(3)] + [f"daq{n + 1}" for n in range(hosts)]
        self.config.write_text(text)

    def on_each_host(self, *arguments: object) -> None:
        choices = [["--host", host] for host in self.hosts] or [[]]
        with ThreadPoolExecutor(len(choices)) as pool:
            commands = [self.command(*arguments, *choice) for choice in choices]
            for done in pool.map(functools.partial(subprocess.run, capture_output=True, text=True), commands):
                if done.returncode != 0:
                    raise RuntimeError(done.stderr)

    def command(self, *arguments: object) -> list[str]:
        return [str(self.pluck), "-c", str(self.config), *map(str, arguments)]

    def text(self, *arguments: object, given: str = "") -> str:
        command = self.command(*arguments)
        return subprocess.run(command, input=given, stdout=subprocess.PIPE, text=True, check=True).stdout

    def objects(self, *arguments: object) -> list[Any]:
        return [json.loads(line) for line in self.text(*arguments, "--json").splitlines()]

    def seconds(self, *arguments: object) -> float:
        """The wall time of a command, with the start of its process. Its output is thrown away."""
        began = time.monotonic()
        subprocess.run(self.command(*arguments), stdout=subprocess.DEVNULL, check=True)
        return time.monotonic() - began


def print_row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print_row(*["---"] * len(cells))
