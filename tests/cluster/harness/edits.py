"""Edits of the configuration, and machines that each have their own file and folders."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.detector import MS, SECOND, Detector

from . import processes
from .client import decision
from .layout import THREE_SERVERS
from .waiting import eventually, now

SERVERS = {host: THREE_SERVERS[host] for host in "abc"}
HOSTS = {**SERVERS, "early": ["readout-0", "storage-3"], "late": ["readout-1", "monitor-0"]}


def assert_all_modules_are_saved(cluster, key):
    (outcome,) = cluster.submit(decision(key, now() + 300 * MS, modules="all"))
    assert cluster.record(outcome)["complete"]


def min_charge_is_nine(cluster):
    """Whether the open run ignores a hit of less charge."""
    hits = [{"link": 0, "t": now(), "charge": 5}, {"link": 2, "t": now(), "charge": 50}]
    (outcome,) = cluster.submit(decision(f"at {now()}", activity={"hits": hits}))
    return {(0, 1): False, (1,): True}[tuple(cluster.record(outcome)["modules"])]


class Machines:
    def __init__(self, configured, hosts=HOSTS, buffer_s=3, isolated=True):
        self.buffer_s = buffer_s
        self.cluster = configured(
            hosts=hosts, isolated=isolated, detector=Detector(modules=2, buffer_s=buffer_s)
        )
        self.files = {host: machine(self.cluster, host) for host in hosts}
        self.run(hosts, "up", "--detach")
        self.cluster.wait_until_healthy()

    def run(self, hosts, *command, expect=0):
        def on(host):
            return self.cluster.pluck(
                *command, "--host", host, "-c", self.files[host], host=host, expect=expect
            )

        with ThreadPoolExecutor() as pool:
            done = list(pool.map(on, hosts))
        self.cluster.shared_memory |= processes.shared_memory_folders(self.cluster.processes())
        return done

    def edit(self, by=1):
        before, self.buffer_s = self.buffer_s, self.buffer_s + by
        for file in self.files.values():
            file.write_text(file.read_text().replace(f"buffer_s = {before}", f"buffer_s = {self.buffer_s}"))

    def undo(self):
        self.edit(by=-1)

    def assert_refuse(self, hosts):
        for refusal in self.run(hosts, "up", "--detach", expect=1):
            assert "a run is still open" in refusal.stderr

    def assert_all_work_together(self, with_the_file=False):
        def whole_status():
            statuses = self.cluster.objects("status", "-c", self.files["b"], expect=None)
            return next((each for each in statuses if each["leader"] and not each["not_answering"]), None)

        status = eventually(whole_status, "a leader that all nodes answer", seconds=self.cluster.allow(30))
        assert not (with_the_file and status["file_differs"])

    def client(self, *arguments, host="a"):
        return self.cluster.client(*arguments, env={"PLUCK_CONFIG": str(self.files[host])})

    def assert_saves_all_modules(self):
        (outcome,) = self.client([decision("later", now() + 2 * SECOND, modules="all")]).finish()
        assert outcome.result == "saved" and outcome.last["complete"]

    def pids_with(self, word):
        return [pid for pid in self.cluster.servers() if word in Path(f"/proc/{pid}/cmdline").read_bytes()]


def machine(cluster, name):
    """Copies the file and the credentials to a new folder, and returns the file."""
    cluster.pluck("credentials")
    shutil.copytree(cluster.root / "state" / "credentials", cluster.root / name / "state" / "credentials")
    return Path(shutil.copy(cluster.config, cluster.root / name))


def many_hosts(data_hosts):
    control = {f"control{n}": [f"trigger-{n}", f"etcd-{n}", f"storage-{n}"] for n in range(3)}
    data = {f"data{n}": [f"storage-{3 + n}"] for n in range(data_hosts)}
    return {**control, **data, "detector": ["readout-0", "builder-0", "monitor-0"]}
