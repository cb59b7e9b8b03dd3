"""Every host has had `down` and then `up` with the same file. They must run with one configuration."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness import processes
from harness.edits import machine

HOSTS = {
    "control": [f"{role}-{n}" for role in ("trigger", "etcd") for n in range(3)],
    "a": ["storage-0", "builder-0"],
    "b": ["storage-1", "builder-1"],
    "detector": ["readout-0", "monitor-0"],
}


@pytest.mark.parametrize("is_early", [False, True])
def test_a_leader_starts(configured, is_early):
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
        file.write_text(file.read_text().replace("buffer_s = 3", "buffer_s = 4"))
    on_each(["control", "a", "b"], "down", "--timeout", 2)
    on_each(["control"] if is_early else [], "up", "--detach")
    on_each(["detector"], "down", "--timeout", 1)
    on_each(HOSTS, "up", "--detach")

    deadline = time.monotonic() + 10
    while not has_leader() and time.monotonic() < deadline:
        time.sleep(0.2)
    assert has_leader()
