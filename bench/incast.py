#!/usr/bin/python3
"""Measures what full-detector triggers do to small ones behind shallow switch queues. Needs root.

It starts a cluster with each builder and storage node on a host of its own, measures the mean load of the
`incast` mix, and slows the builders' ports to twice that. Then it plays small triggers alone and `incast`.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

from switch import Switch

UNLIMITED_MBIT = 100_000
UNLIMITED_BYTES = 100_000_000
CALIBRATION_S = 5
SMALL_ALONE = ["--mix", "mixed", "--full-share", "0"]
INCAST = ["--mix", "incast"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--pluck", type=Path, default=Path(__file__).parents[1] / "build/pluck", help="the program")
    add("--profile", default="wide", help="as for `pluck init` (%(default)s)")
    add("--readouts", type=int, default=150, help="(%(default)s)")
    add("--builders", type=int, default=4, help="(%(default)s)")
    add("--storage", type=int, default=3, help="(%(default)s)")
    add("--rate", type=int, default=20_000, help="small triggers a second (%(default)s)")
    add("--seconds", type=int, default=20, help="of each load (%(default)s)")
    add("--rounds", type=int, default=1, help="how often to play the two loads (%(default)s)")
    add("--queue-bytes", type=int, default=256_000, help="of each slowed port (%(default)s)")
    add("--mbit", type=float, help="the rate of the builders' ports (twice their mean load)")
    add("--slow-storage", action="store_true", help="treat the storage nodes' ports likewise")
    add("--congestion", help="TCP's congestion control, such as cubic (the machine's)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--json", action="store_true", help="print one object for each round, with all figures")
    return parser.parse_args()


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self._options, self._config = options, folder / "pluck.toml"
        self.builders = [f"build{n}" for n in range(options.builders)]
        self.storage = [f"store{n}" for n in range(options.storage)]
        self._nodes = {
            "control": "triggers = 3\netcd = 3\nmonitor = 1",
            "detector": f"readouts = {options.readouts}",
            **dict.fromkeys(self.builders, "builders = 1"),
            **dict.fromkeys(self.storage, "storage = 1"),
        }
        self.switch = Switch(list(self._nodes))

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with self.switch:
            for host in ["detector", *(self.builders if self._options.slow_storage else [])]:
                self.switch.send_single_packets(host)
            if self._options.congestion:
                for host in self._nodes:
                    route = ["default", "via", self.switch.address(host, end=1)]
                    self.switch.run(
                        host, "ip", "route", "change", *route, "congctl", self._options.congestion
                    )
            self._write_config()
            try:
                self._pluck("control", "credentials")
                with ThreadPoolExecutor(len(self._nodes)) as pool:
                    list(pool.map(self._start, self._nodes))
                yield
            finally:
                for host in self._nodes:
                    self._pluck(host, "down", "--keep-run", "--force", "--timeout", "0", "--host", host)

    def bench(self, mix: list[str], seconds: int) -> Any:
        """The figures of `pluck bench`, also of a trial that failed a check."""
        load = [*mix, "--rate", str(self._options.rate), "--seconds", str(seconds)]
        try:
            return json.loads(self._pluck("control", "bench", "--json", *load))
        except subprocess.CalledProcessError as failure:
            if not failure.stdout:
                raise
            return json.loads(failure.stdout)

    def _write_config(self) -> None:
        text = self.switch.run(
            "control", str(self._options.pluck), "init", "--profile", self._options.profile, "-"
        )
        text = re.sub(r"^(readouts|builders|storage) = .*\n", "", text, flags=re.MULTILINE)
        for host, nodes in self._nodes.items():
            text += f'\n[[host]]\nname = "{host}"\naddress = "{self.switch.address(host)}"\n{nodes}\n'
        self._config.write_text(text)

    def _pluck(self, host: str, *arguments: str) -> str:
        return self.switch.run(host, str(self._options.pluck), "-c", str(self._config), *arguments)

    def _start(self, host: str) -> None:
        self._pluck(host, "up", "--detach", "--no-restart", "--host", host)


def choose_rates(
    cluster: Cluster, groups: dict[str, list[str]], builders_mbit: float | None
) -> dict[str, float]:
    """For each group of hosts, the Mbit/s that the mean load of one of them half fills."""
    for hosts in groups.values():
        cluster.switch.set_queues(hosts, UNLIMITED_MBIT, UNLIMITED_BYTES)
    cluster.bench([*INCAST, "--no-verify"], CALIBRATION_S)
    rates = {
        name: 2 * 8e-6 * cluster.switch.counters(hosts).bytes / len(hosts) / CALIBRATION_S
        for name, hosts in groups.items()
    }
    return {**rates, "builders": builders_mbit or rates["builders"]}


def play_round(
    cluster: Cluster, groups: dict[str, list[str]], rates: dict[str, float], options: argparse.Namespace
) -> dict[str, Any]:
    figures: dict[str, Any] = {"mbit": rates}
    for load, mix in (("small_alone", SMALL_ALONE), ("incast", INCAST)):
        for name, hosts in groups.items():
            cluster.switch.set_queues(hosts, rates[name], options.queue_bytes)
        figures[load] = cluster.bench(mix, options.seconds)
        figures[load]["dropped_share"] = {
            name: cluster.switch.counters(hosts).dropped_share for name, hosts in groups.items()
        }
    alone, beside = (figures[load]["waits"]["small"]["p99_ms"] for load in ("small_alone", "incast"))
    return {**figures, "p99_ratio": beside / alone}


def describe(figures: dict[str, Any]) -> str:
    lines = []
    for load in ("small_alone", "incast"):
        trial = figures[load]
        waits = [
            f"{kind} p50/p99/max {wait['p50_ms']:.0f}/{wait['p99_ms']:.1f}/{wait['max_ms']:.0f} ms"
            for kind, wait in trial["waits"].items()
            if wait
        ]
        drops = [f"{share:.3%} dropped at {name}" for name, share in trial["dropped_share"].items()]
        faults = [f"{trial['refused']} refused", *trial["failed_checks"]]
        lines.append(f"{load}: {', '.join(waits + drops + faults)}")
    ports = ", ".join(f"{name} {mbit:.0f} Mbit/s" for name, mbit in figures["mbit"].items())
    return "\n".join(
        [*lines, f"{ports}: large triggers multiply small ones' p99 by {figures['p99_ratio']:.2f}"]
    )


def main() -> int:
    options = parse_options()
    failed = False
    with tempfile.TemporaryDirectory(prefix="pluck-incast-", dir=options.dir) as folder:
        cluster = Cluster(options, Path(folder))
        groups = {
            "builders": cluster.builders,
            **({"storage": cluster.storage} if options.slow_storage else {}),
        }
        with cluster.running():
            rates = choose_rates(cluster, groups, options.mbit)
            for _ in range(options.rounds):
                figures = play_round(cluster, groups, rates, options)
                print(json.dumps(figures) if options.json else describe(figures), flush=True)
                failed |= any(figures[load]["failed_checks"] for load in ("small_alone", "incast"))
    return int(failed)


if __name__ == "__main__":
    raise SystemExit(main())
