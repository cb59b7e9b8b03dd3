"""Every host has had `down` and then `up` with the same file. A leader starts, whichever host was early."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness import processes
from harness.edits import machine

HOSTS = {
    "control": ["trigger-0", "trigger-1", "trigger-2"],
    "a": ["storage-0", "builder-0", "etcd-0"],
    "b": ["storage-1", "builder-1", "etcd-1"],
    "arbiter": ["etcd-2"],
    "detector": ["readout-0", "monitor-0"],
}
ADDRESS, BUFFER = ('"127.0.0.3"', '"127.0.0.33"'), ("buffer_s = 3", "buffer_s = 4")


@pytest.mark.parametrize(
    "edit, early",
    [
        pytest.param(ADDRESS, [], id="none-early"),
        pytest.param(ADDRESS, ["control"], id="address"),
        pytest.param(BUFFER, ["arbiter"], id="etcd-host"),
    ],
)
def test_a_leader_starts(configured, edit, early):
    cluster = configured(hosts=HOSTS, detector=Detector(modules=2, buffer_s=3))
    files = {host: machine(cluster, host) for host in HOSTS}

    def on_each(hosts, *command):
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda host: cluster.pluck(*command, "--host", host, "-c", files[host]), hosts))
        cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())

    def has_leader():
        return any(each["leader"] for each in cluster.objects("status", "-c", files["control"], expect=None))

    on_each(HOSTS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    cluster.stop_run()
    for file in files.values():
        file.write_text(file.read_text().replace(*edit))
    on_each(HOSTS.keys() - {"detector"}, "down", "--timeout", 2)
    on_each(early, "up", "--detach")
    on_each(["detector"], "down", "--timeout", 1)
    on_each(HOSTS, "up", "--detach")

    deadline = time.monotonic() + cluster.allow(10)
    while not has_leader() and time.monotonic() < deadline:
        time.sleep(0.2)
    assert has_leader()
