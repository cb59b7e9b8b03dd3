"""Servers that restart in a run keep the readout host's configuration, though a new host runs the file."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import SECOND, Detector
from harness import processes
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts


@pytest.mark.parametrize("new_host_is_up", [False, True])
def test_an_accepted_trigger_keeps_its_samples(configured, new_host_is_up):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    cluster.wait_until_healthy()
    cluster.start_run()
    # A storage host is to be added at the next planned restart.
    cluster.reconfigure(hosts={**THREE_SERVERS, "new": ["storage-3"]})
    for file in files.values():
        file.write_text(cluster.config.read_text())
    files["new"] = machine(cluster, "new")

    client = cluster.client(env={"PLUCK_CONFIG": str(files["detector"])})
    client.feed(decision("before", now() + 3 * SECOND, send=now()))
    client.wait_for("accepted")
    with ThreadPoolExecutor() as pool:
        # As stopping pluck.service does. It waits for the first trigger, and not for the second.
        downs = pool.submit(on_hosts, cluster, files, "abc", "down", "--keep-run")
        time.sleep(1.5)
        client.feed(decision("during", now() + 6 * SECOND, send=now()))
        eventually(lambda: len(client.heard("accepted")) == 2, "the second trigger")
        downs.result()
    if new_host_is_up:
        on_hosts(cluster, files, ["new"], "up", "--detach")
    on_hosts(cluster, files, "ab", "up", "--detach")
    time.sleep(cluster.allow(3))  # The third server boots more slowly.
    on_hosts(cluster, files, "c", "up", "--detach")

    def records():
        return cluster.objects("list", "--run", 1, "--key", "during", "-c", files["a"], expect=None)

    (record,) = eventually(records, "the record")
    assert record["complete"], cluster.pluck("explain", 2, "-c", files["a"]).stdout
