"""Servers that restart in a run keep a silent readout host's configuration, whatever a new one runs."""

import signal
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
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=30))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    cluster.wait_until_healthy()
    cluster.start_run()
    readouts = [n["pid"] for n in cluster.objects("nodes", "-c", files["detector"]) if "readout" in n["name"]]
    # One readout node is to move to a host of its own at the next planned restart.
    cluster.reconfigure(hosts={**THREE_SERVERS, "detector": ["readout-0", "monitor-0"], "new": ["readout-1"]})
    for file in files.values():
        file.write_text(cluster.config.read_text())
    files["new"] = machine(cluster, "new")

    client = cluster.client(env={"PLUCK_CONFIG": str(files["detector"])})
    client.feed(decision("before", now() + 3 * SECOND, send=now()))
    client.wait_for("accepted")
    with ThreadPoolExecutor() as pool:
        downs = pool.submit(on_hosts, cluster, files, "abc", "down", "--keep-run")
        time.sleep(1.5)
        client.feed(decision("during", now() + 6 * SECOND, send=now(), modules="all"))
        eventually(lambda: len(client.heard("accepted")) == 2, "the second trigger")
        downs.result()
    time.sleep(5)  # The window passes.
    if new_host_is_up:
        on_hosts(cluster, files, ["new"], "up", "--detach")
    processes.pause(readouts)  # As a switch that comes up after the servers. Less than half the buffer.
    with ThreadPoolExecutor() as pool:
        ups = pool.submit(on_hosts, cluster, files, "abc", "up", "--detach")
        time.sleep(8)
        processes.send(readouts, signal.SIGCONT)
        ups.result()

    def records():
        return cluster.objects("list", "--run", 1, "--key", "during", "-c", files["a"], expect=None)

    (record,) = eventually(records, "the record")
    assert record["complete"], cluster.pluck("explain", 2, "-c", files["a"]).stdout
