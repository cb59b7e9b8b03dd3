"""Beginning anew keeps two nodes retired that were retired on two machines."""

import shutil

import pytest

from checker.detector import Detector
from harness import processes
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts

HOSTS = {**THREE_SERVERS, "d": ["storage-3"], "e": ["storage-4"]}


@pytest.mark.parametrize("has_crashed", [False, True])
def test_the_cluster_begins_anew(configured, has_crashed):
    retired = "de"
    cluster = configured(hosts=HOSTS, detector=Detector(modules=2, buffer_s=2))
    files = {host: machine(cluster, host) for host in HOSTS}

    def status(host="a"):
        return cluster.objects("status", "-c", files[host])[0]

    on_hosts(cluster, files, HOSTS, "up", "--detach")
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    cluster.wait_until_healthy()
    cluster.start_run()
    cluster.stop_run()
    for host in retired:
        cluster.pluck("retire", HOSTS[host][0], "--yes", "-c", files[host])
        eventually(lambda: status(host)["single_copy_blobs"] == 0, "the node to be drained")
    if has_crashed:
        cluster.kill_everything()
        cluster.lose_memory()
        for bookmark in cluster.root.glob("*/state/*.bookmark"):
            bookmark.unlink()
    on_hosts(cluster, files, HOSTS, "down")
    for host in HOSTS.keys() - set(retired):
        for blobs in (cluster.root / host / "state").glob("storage-*/blobs"):
            shutil.rmtree(blobs.parent)
    on_hosts(cluster, files, HOSTS, "up", "--detach")
    eventually(lambda: status()["leader"], "a leader", cluster.allow(30))
    eventually(lambda: status()["retired"] == ["storage-3", "storage-4"], "both to stay retired")
    assert cluster.start_run() == 1
