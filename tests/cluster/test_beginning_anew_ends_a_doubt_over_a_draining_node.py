"""Beginning anew gives run 1, also if the trigger nodes see a draining node before its supervisor does."""

import shutil
import time
from pathlib import Path

import pytest

from checker.detector import Detector
from harness.disks import SmallDisk
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_identity import save
from test_salvage import TWO, alarms
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts


@pytest.mark.parametrize("is_draining", [False, True])
def test_the_next_run_is_run_1(configured, cleanup, is_draining):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=2))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    folders = [cluster.root / host / "state" / name for host, name in zip("ab", TWO)]
    disks = [cleanup.enter_context(SmallDisk(folder, 64)) for folder in folders]
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    save(cluster, "key", 20)
    cluster.stop_run()
    for disk in disks:  # In place of a copy that takes hours.
        disk.fill()
    eventually(lambda: all(map(cluster.alarms_of, TWO)), "the disks to be full")
    on_hosts(cluster, files, ["c"], "retire", "storage-2", "--yes")
    on_hosts(cluster, files, THREE_SERVERS, "down", "--timeout", 1)
    for disk, folder in zip(disks, folders):
        disk.free()
        shutil.rmtree(folder / "blobs")
    if not is_draining:
        (cluster.root / "c" / "state" / "storage-2.draining").unlink()

    on_hosts(cluster, files, ["c"], "up", "--detach")
    # It looks every half second, or less often while a node is silent. This makes it lose the race each time.
    pids = [pid for pid in cluster.servers() if b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    resume = cluster.fail("pause", "supervisor", pids=pids)
    on_hosts(cluster, files, ["a", "b", "detector"], "up", "--detach")
    eventually(lambda: not is_draining or "end of the log is unknown" in alarms(cluster), "the doubt")
    resume()

    deadline = time.monotonic() + cluster.allow(12)
    while not cluster.status()["leader"] and time.monotonic() < deadline:
        time.sleep(0.2)
    assert cluster.status()["leader"], alarms(cluster)
    assert cluster.start_run() == 1
