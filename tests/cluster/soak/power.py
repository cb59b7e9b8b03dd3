"""Power cuts and full disks, among the other faults. Each storage node has a disk of its own."""

import signal
import time

from checker.timing import Outage
from harness import processes
from harness.cluster import Cluster
from harness.disks import ImageDisk
from harness.waiting import now

from .crew import Crew
from .faults import EVERY_HOST_OFF, Faults


class PowerFaults(Faults):
    def __init__(self, cluster: Cluster, crew: Crew, seed: int, disks: dict[str, ImageDisk]) -> None:
        super().__init__(cluster, crew, seed)
        self._disks = disks
        self._kinds |= {
            self._storage_hosts: 100,
            self._all_but_readout: 40,
            self._every_host: 30,
            self._readout_host: 15,
            self._full_disks: 25,
        }

    def _is_spared(self, name: str) -> bool:
        return False

    def _storage_hosts(self) -> None:
        self._black_out(self._draw_disks())

    def _all_but_readout(self) -> None:
        self._black_out(self._cluster.names("storage", "trigger", "etcd") + ["builder-1", "builder-2"])

    def _black_out(self, names: list[str]) -> None:
        """Now and then the power fails again, while the nodes recover."""
        self._cut_power(names)
        self._may_lose_a_disk([name for name in names if name in self._disks])
        time.sleep(self._rng.uniform(0.2, 4))
        if self._rng.random() < 0.3:
            self._recover()
            time.sleep(self._rng.uniform(0, 1.5))
            self._cut_power(self._draw_disks())

    def _every_host(self) -> None:
        began = now()
        self._tell(EVERY_HOST_OFF)
        self._freeze(self._cluster.servers(), list(self._disks))
        self._cluster.kill_everything()
        self._cluster.lose_memory()
        for disk in self._disks.values():
            disk.restore_power()
        self._may_lose_a_disk(list(self._disks))
        self._cluster.up()
        self.outages.append(Outage("power", range(self._cluster.detector.links), began, now()))

    def _readout_host(self) -> None:
        """For less than the buffer, or for more."""
        self._recovery.callback(self._note_outage, "power", "readout-1", now())
        self._cut_power([*self._cluster.layout.hosts["readout-1"], "link-1"])
        self._silent_since["readout-1"] = now()
        for folder in self._cluster.shared_memory:
            processes.lose_files(list((folder / "rings" / "1").iterdir()))
        time.sleep(self._rng.choice([0, self._cluster.detector.buffer_s]) + self._rng.uniform(0.2, 3))

    def _full_disks(self) -> None:
        for name in self._draw_disks():
            self._tell(f"fill {name}")
            self._disks[name].fill()
            self._recovery.callback(self._disks[name].free)
        if self._rng.random() < 0.5:
            self._strike(self._draw_victim())
        time.sleep(self._rng.uniform(1, 8))

    def _draw_disks(self) -> list[str]:
        return sorted(self._rng.sample(list(self._disks), self._rng.randint(1, len(self._disks))))

    def _cut_power(self, names: list[str]) -> None:
        """Their peers hear nothing, not even that the connections have closed."""
        network, pids = self._cluster.network, self._cluster.pids(*names)
        hosts = sorted({self._cluster.layout.host_of(name) for name in names})
        with_disks = [name for name in names if name in self._disks]
        self._tell(f"power {' '.join(names)}")
        self._freeze(pids, with_disks)
        network.drop(hosts, network.others(*hosts))
        self._recovery.callback(self._cluster.fail("kill", *names, pids=pids))
        self._recovery.callback(network.heal)
        for name in with_disks:
            self._disks[name].restore_power()

    def _freeze(self, pids: list[int], with_disks: list[str]) -> None:
        """Writes that are under way are not waited for, and no node sees its disk fail."""
        processes.send(pids, signal.SIGSTOP)
        for name in with_disks:
            self._disks[name].cut_power()

    def _may_lose_a_disk(self, names: list[str]) -> None:
        name = self._rng.choice(names)
        if self._losses(name) and self._rng.random() < 0.2:
            fault = self._rng.choice(self._losses(name))
            self._tell(f"{fault} {name}")
            self._lose_folder(name, fault)
