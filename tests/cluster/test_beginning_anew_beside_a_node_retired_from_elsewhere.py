"""Beginning anew works beside a node that was retired by a command on another machine."""

import shutil

import pytest

from checker.detector import Detector
from harness import processes
from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_identity import save
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts


@pytest.mark.parametrize(
    "retired_on", ["c", pytest.param("a", marks=open_bug(322, "retired from another machine"))]
)
def test_the_next_run_is_run_1(configured, retired_on):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=2))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}

    def status():
        return cluster.objects("status", "-c", files["c"])[0]

    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    cluster.wait_until_healthy()
    cluster.start_run()
    save(cluster, "key", 2)
    cluster.pluck("retire", "storage-2", "--yes", "-c", files[retired_on])
    eventually(lambda: status()["single_copy_blobs"] == 0, "the node to be drained")
    cluster.stop_run()
    on_hosts(cluster, files, THREE_SERVERS, "down")
    for number, host in enumerate("ab"):
        shutil.rmtree(cluster.root / host / "state" / f"storage-{number}")
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    with known_bug():
        eventually(lambda: status()["leader"], "a leader", cluster.allow(20))
    assert cluster.start_run() == 1
