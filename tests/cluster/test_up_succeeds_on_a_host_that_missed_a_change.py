"""`up --detach` returns once the nodes are ready, also if they had to take the cluster's configuration."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker.detector import Detector
from harness import processes
from harness.edits import machine
from harness.layout import THREE_SERVERS


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_host_that_crashed_comes_back(configured, is_changed):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=3))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}

    def on_each(hosts, *command, **options):
        def on(host):
            return cluster.pluck(*command, "--host", host, "-c", files[host], **options)

        with ThreadPoolExecutor() as pool:
            return list(pool.map(on, hosts))

    on_each(THREE_SERVERS, "up", "--detach", "--no-restart")
    cluster.wait_until_healthy()
    own = bytes(files["detector"])
    processes.kill([pid for pid in cluster.servers() if own in Path(f"/proc/{pid}/cmdline").read_bytes()])
    on_each("abc", "down")
    for file in [cluster.config, *files.values()] if is_changed else ():
        file.write_text(file.read_text().replace("buffer_s = 3", "buffer_s = 4"))
    on_each("abc", "up", "--detach")
    cluster.pluck("run", "stop")  # It waits for a leader.

    (started,) = on_each(["detector"], "up", "--detach", "--timeout", 10, expect=None)
    cluster.wait_until_healthy()
    assert started.returncode == 0, started.stderr
