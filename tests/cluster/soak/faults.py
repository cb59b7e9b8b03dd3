"""Random faults on every role, in episodes. Between two episodes the cluster becomes healthy."""

import contextlib
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from checker.timing import Outage, Silence
from harness.cluster import Cluster
from harness.waiting import now

from .crew import Crew

ROLES = ("link", "readout", "trigger", "etcd", "builder", "storage", "monitor")
NETWORK_FAULTS = ("cut", "deaf", "mute", "lossy", "slow")
EVERY_HOST_OFF = "power everything"


def is_spared(name: str) -> bool:
    """One node of each role is never killed, so that a leak has time to show."""
    return name.endswith("-0")


class Episode(NamedTuple):
    begin: int
    end: int
    faults: list[str]  # in words

    def stops_every_node(self) -> bool:
        return EVERY_HOST_OFF in self.faults


class Snapshot:
    """A storage node's files as they were. They only grow, so a link and a size stand for a copy."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._links = folder, folder.with_suffix(".old")
        self._sizes = {}
        shutil.rmtree(self._links, ignore_errors=True)
        self._links.mkdir()
        for file in (folder / "blobs").iterdir():
            with contextlib.suppress(FileNotFoundError):
                os.link(file, self._links / file.name)
                self._sizes[file.name] = (self._links / file.name).stat().st_size
        subprocess.run(["sync", self._links], check=True)

    def put_back(self) -> None:
        """In place of the folder, which is gone."""
        for file in self._links.iterdir():
            os.truncate(file, min(file.stat().st_size, self._sizes.get(file.name, 0)))
        self._folder.mkdir()
        self._links.rename(self._folder / "blobs")


class Faults:
    def __init__(self, cluster: Cluster, crew: Crew, seed: int) -> None:
        self._cluster, self._crew, self._rng = cluster, crew, random.Random(seed)
        self.outages: list[Outage] = []
        self.silences: list[Silence] = []
        self.episodes: list[Episode] = []
        self._silent_since: dict[str, int] = {}
        self._snapshots: dict[str, Snapshot] = {}
        self._story: list[str] = []
        self._kinds: dict[Callable[[], None], int] = {
            self._one: 54,
            self._several: 34,
            self._whole_role: 5,
            self._dead_time_in_takeover: 4,
            self.no_fetching: 2,
            self._fault_in_stall: 3,
            self._long_outage: 6,
            self._long_outage_in_stall: 3,
        }

    def keep_only(self, kinds: list[str]) -> None:
        self._kinds = {
            kind: weight for kind, weight in self._kinds.items() if kind.__name__.strip("_") in kinds
        }

    def play_episode(self, kind: Callable[[], None] | None = None) -> None:
        self._cluster.wait_until_healthy()
        time.sleep(self._rng.uniform(2, 6))
        self._nodes, self._story = self._cluster.nodes(), []
        # Two lost storage disks may lose records.
        self._may_wipe_storage = self._cluster.status()["single_copy_blobs"] == 0
        for name in self._cluster.names("storage"):
            if name not in self._snapshots and not self._is_spared(name):
                self._snapshots[name] = Snapshot(self._cluster.folder(name))
        kind = kind or self._rng.choices(list(self._kinds), weights=list(self._kinds.values()))[0]
        began = now()
        with contextlib.ExitStack() as self._recovery:
            kind()
            self._recover()
        self.episodes.append(Episode(began, now(), self._story))

    def _recover(self) -> None:
        """Any step of it may end a silence, since one `heal` ends all cuts."""
        self.silences += [
            Silence(self._links_of(name), since, now()) for name, since in self._silent_since.items()
        ]
        self._silent_since.clear()
        self._recovery.close()

    def _is_spared(self, name: str) -> bool:
        return is_spared(name)

    def _tell(self, fault: str) -> None:
        self._story.append(fault)
        self._cluster.note(fault)

    def _one(self) -> None:
        self._strike(self._draw_victim())
        time.sleep(self._rng.uniform(0.2, 4))

    def _several(self) -> None:
        for name in dict.fromkeys(self._draw_victim() for _ in range(self._rng.randint(2, 5))):
            self._strike(name)
            time.sleep(self._rng.uniform(0, 1.2))

    def _whole_role(self) -> None:
        """For longer than the buffer, so that only the hold areas keep the accepted triggers' samples."""
        for name in self._cluster.names(self._rng.choice(["trigger", "etcd", "builder", "storage"])):
            self._strike(name)
        time.sleep(self._cluster.detector.buffer_s + self._rng.uniform(1, 4))

    def _dead_time_in_takeover(self) -> None:
        """The leader fails at about the moment of the first command, or of the second."""
        reason, seconds = self._rng.choice(["no_run", "paused"]), self._rng.choice([0, 0.5])
        self._tell(f"{reason} for {seconds} s")
        with ThreadPoolExecutor() as pool:
            commands = pool.submit(self._crew.interrupt, reason, seconds)
            time.sleep(self._rng.choice([0, seconds]) + self._rng.uniform(0, 0.1))
            self._strike(self._leader() or self._draw_victim())
            time.sleep(self._rng.uniform(0.2, 4))
            self._recover()
        commands.result()

    def no_fetching(self) -> None:
        """The leader hears from every node and goes on accepting, so the holds get as much as they can."""
        self._keep_from_builders("readout-0")
        time.sleep(self._cluster.detector.buffer_s + self._rng.uniform(2, 8))

    def _fault_in_stall(self) -> None:
        """Claims and held samples must outlive the leader and the readout process."""
        self._keep_from_builders("readout-1")
        with self._recovery.pop_all():
            time.sleep(self._cluster.detector.buffer_s + self._rng.uniform(-3, 4))
            victim = self._rng.choice([self._leader() or "readout-1", "readout-1"])
            self._strike(victim, network_faults=())
            time.sleep(self._rng.uniform(0.2, 3))
            self._recover()
            time.sleep(self._rng.uniform(2, 5))

    def _long_outage(self) -> None:
        """For most of the buffer, which must cost an accepted trigger nothing, or for longer than it."""
        role = self._rng.choice(["readout", "readout", "link"])
        self._strike(self._rng.choice(self._cluster.names(role)), network_faults=("cut", "deaf", "mute"))
        share = self._rng.choice([self._rng.uniform(0.5, 0.85), self._rng.uniform(1.1, 1.4)])
        time.sleep(share * self._cluster.detector.buffer_s)

    def _long_outage_in_stall(self) -> None:
        """Only the rings' writer can keep claimed samples. The node is back first, so it has no excuse."""
        for name in self._cluster.names("builder"):
            self._strike(name, network_faults=())
        with self._recovery.pop_all():
            time.sleep(self._rng.uniform(1, 3))
            self._strike("readout-1", network_faults=())
            time.sleep(self._cluster.detector.buffer_s + self._rng.uniform(0, 3))
            self._recover()
            self.outages.pop()
            time.sleep(self._rng.uniform(1, 3))

    def _keep_from_builders(self, readout: str) -> None:
        builders = [self._cluster.layout.host_of(name) for name in self._cluster.names("builder")]
        self._tell(f"deaf builders from {readout}")
        self._cluster.network.drop([readout], builders)
        self._recovery.callback(self._cluster.network.heal)

    def _leader(self) -> str | None:
        return next((name for name, node in self._nodes.items() if node["leader"]), None)

    def _draw_victim(self) -> str:
        if (leader := self._leader()) and self._rng.random() < 0.25:
            return leader
        role = self._rng.choices(ROLES, weights=[1, 4, 3, 4, 4, 5, 1])[0]
        return self._rng.choice(self._cluster.names(role))

    def _strike(self, name: str, network_faults: tuple[str, ...] = NETWORK_FAULTS) -> None:
        node = self._nodes[name]
        faults = ["pause", *(network_faults if name in self._cluster.layout.hosts else [])]
        if not self._is_spared(name):
            faults += ["kill"] * 3 + self._losses(name)
        fault = self._rng.choice(faults)
        self._tell(f"{fault} {name}{' (leader)' if node['leader'] else ''}")
        if node["role"] in ("link", "readout"):
            self._recovery.callback(self._note_outage, node["role"], name, now())
        is_total = True
        if fault in NETWORK_FAULTS:
            is_total = self._disturb(name, fault)
        else:
            recover = self._cluster.fail("pause" if fault == "pause" else "kill", name, pids=[node["pid"]])
            self._recovery.callback(recover)
        if is_total and node["role"] == "readout":
            self._silent_since[name] = now()
        if fault in ("wipe", "roll-back"):
            self._lose_folder(name, fault)

    def _losses(self, name: str) -> list[str]:
        if self._nodes[name]["role"] != "storage":
            return ["wipe"]
        return ["wipe", "roll-back"] if self._may_wipe_storage else []

    def _lose_folder(self, name: str, fault: str) -> None:
        self._cluster.wipe(name)
        self._may_wipe_storage &= self._nodes[name]["role"] != "storage"
        if fault == "roll-back":
            self._snapshots.pop(name).put_back()

    def _disturb(self, host: str, fault: str) -> bool:
        """Returns whether no other host can get an answer from it."""
        network = self._cluster.network
        if fault == "slow":
            mbit, sending = self._rng.choice([2, 10, 50]), self._rng.random() < 0.5
            self._cluster.note(f"to {mbit} Mbit/s {'out' if sending else 'in'}")
            self._recovery.callback(network.throttle(host, mbit, sending))
            return False
        others, percent = network.others(host), self._rng.choice([1, 5, 20]) if fault == "lossy" else 100
        if self._rng.random() < 0.3:
            others = self._rng.sample(others, len(others) // 2)
            self._story[-1] += f" from {' '.join(others)}"
        self._cluster.note(f"{percent}% of packets, with {' '.join(others)}")
        if fault != "mute":
            network.drop(others, [host], percent)
        if fault != "deaf":
            network.drop([host], others, percent)
        self._recovery.callback(network.heal)
        return percent == 100 and others == network.others(host)

    def _links_of(self, name: str) -> range:
        return self._cluster.layout.links_of_readout(int(name.split("-")[1]))

    def _note_outage(self, role: str, name: str, began: int) -> None:
        self.outages.append(Outage(role, self._links_of(name), began, now()))
