"""Writes a cluster's configuration."""

import json
from dataclasses import dataclass, field

from checker.detector import Detector

from .network import CLIENTS

HOST_KEYS = {
    "readout": "readouts",
    "trigger": "triggers",
    "etcd": "etcd",
    "builder": "builders",
    "storage": "storage",
    "monitor": "monitor",
}
# Any one of a, b and c can be lost.
THREE_SERVERS = {
    **{
        host: [f"{role}-{n}" for role in ("trigger", "etcd", "builder", "storage")]
        for n, host in enumerate("abc")
    },
    "detector": ["readout-0", "readout-1", "monitor-0"],
}
HOST_FOR_EACH_NODE = {name: [name] for names in THREE_SERVERS.values() for name in names}


def striped_hosts(count):
    """Data hosts with a readout, builder and storage node, and three control hosts."""
    hosts = {f"data{n}": [f"readout-{n}", f"builder-{n}", f"storage-{n}"] for n in range(count)}
    for n in range(3):
        hosts[f"control{n}"] = [f"trigger-{n}", f"etcd-{n}", f"storage-{count + n}"]
    hosts["control0"].append("monitor-0")
    return hosts


@dataclass
class Layout:
    base_port: int
    detector: Detector = Detector()
    readouts: int = 2
    builders: int = 2
    storage: int = 3
    settings: dict = field(default_factory=dict)  # further keys, such as {"cluster.layout": "striped"}
    faults: list = field(default_factory=list)  # [[simulation.fault]] tables
    hosts: dict = field(default_factory=dict)  # the names of each host's nodes, links aside
    isolated: bool = False  # whether each host has a network namespace
    dirs: dict = field(default_factory=dict)  # by host: where its nodes' folders go, if not in "state"
    racks: dict = field(default_factory=dict)  # by host

    def addresses(self):
        prefix = "10.213.0" if self.isolated else "127.0.0"
        return {host: f"{prefix}.{n}" for n, host in enumerate([*self.hosts, CLIENTS], 2)}

    def host_of(self, name):
        """For an archiver, each host must have one storage node at most."""
        name = name.replace("archiver", "storage")
        return next(
            (host for host, names in self.hosts.items() if name.replace("link", "readout") in names), None
        )

    def dir_of(self, host):
        return self.dirs.get(host, "state")

    def links_of_readout(self, readout):
        """For the default layout, where the number of readout nodes divides the number of links."""
        each = self.detector.links // self.readouts
        return range(readout * each, (readout + 1) * each)

    def toml(self):
        geometry = ("modules", "links_per_module", "channels", "sample_period_ns", "buffer_s")
        tables = {
            "detector": {key: getattr(self.detector, key) for key in geometry},
            "cluster": {"dir": "state", "base_port": self.base_port},
            "simulation": {"seed": self.detector.seed},
        }
        if not self.hosts:
            tables["cluster"].update(readouts=self.readouts, builders=self.builders, storage=self.storage)
        if self.settings.get("links.source", "simulated") != "simulated":
            tables["cluster"]["same_disk"] = True
        selection = {f"selection.{key}": getattr(self.detector, key) for key in ("weights", "min_charge")}
        for path, value in {**{k: v for k, v in selection.items() if v}, **self.settings}.items():
            table, key = path.split(".", 1)
            tables.setdefault(table, {})[key] = value
        parts = [_table(f"[{name}]", keys) for name, keys in tables.items()]
        parts += [_table("[[simulation.fault]]", fault) for fault in self.faults]
        parts += [_table("[[host]]", self._host_keys(host)) for host in self.hosts]
        return "\n".join(parts)

    def _host_keys(self, host):
        keys = {"name": host, "address": self.addresses()[host]}
        if host in self.dirs:
            keys["dir"] = self.dirs[host]
        if host in self.racks:
            keys["rack"] = self.racks[host]
        for name in self.hosts[host]:
            role, number = name.split("-")
            keys.setdefault(HOST_KEYS[role], []).append(int(number))
        return keys


def _table(heading, keys):
    return heading + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
