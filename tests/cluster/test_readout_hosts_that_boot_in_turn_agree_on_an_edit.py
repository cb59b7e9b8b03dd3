"""All hosts reboot with one edited file, and judge it differently. They end up with one configuration."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from checker.detector import Detector
from harness import processes
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually
from test_separate_machines import machine

SERVERS = {host: THREE_SERVERS[host] for host in "abc"}
HOSTS = {**SERVERS, "early": ["readout-0", "storage-3"], "late": ["readout-1", "monitor-0"]}


class Machines:
    def __init__(self, configured, hosts=HOSTS):
        self.cluster = configured(hosts=hosts, isolated=True, detector=Detector(modules=2, buffer_s=3))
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

    def edit(self):
        for file in self.files.values():
            file.write_text(file.read_text().replace("buffer_s = 3", "buffer_s = 4"))

    def assert_all_work_together(self):
        def is_whole():
            statuses = self.cluster.objects("status", "-c", self.files["b"], expect=None)
            return any(each["leader"] and not each["not_answering"] for each in statuses)

        eventually(is_whole, "a leader that all nodes answer", seconds=self.cluster.allow(30))


def test_one_readout_host_boots_while_the_other_is_off(configured):
    machines = Machines(configured)
    cluster = machines.cluster
    machines.run(HOSTS, "down", "--keep-run", "--timeout", 1)  # As stopping pluck.service does.
    machines.edit()

    cluster.network.split(["late"], ["early"])
    command = ("up", "--detach", "--host", "early", "-c", machines.files["early"])
    early = cluster.spawn(*command, host="early", stderr=subprocess.PIPE)
    early.stderr.readline()  # It has chosen its configuration. Its nodes would answer a second later.
    early.send_signal(signal.SIGSTOP)
    cluster.network.heal()
    machines.run([*SERVERS, "late"], "up", "--detach")
    early.send_signal(signal.SIGCONT)
    early.communicate(timeout=PATIENCE_S)
    machines.assert_all_work_together()


def test_the_server_that_went_down_without_a_leader_boots_first(configured):
    machines = Machines(configured)
    machines.cluster.start_run()
    machines.run(["early", "late"], "down", "--keep-run")
    machines.run("ab", "down", "--keep-run")
    machines.run("c", "down", "--keep-run", "--timeout", 1)
    machines.edit()

    machines.run("c", "up", "--detach")
    machines.run(["a", "b", "early", "late"], "up", "--detach")
    machines.assert_all_work_together()
