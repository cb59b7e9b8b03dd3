"""A retired node may be switched off once there are no single copies, as the manual says."""

import time
from pathlib import Path

import pytest

from harness.disks import RemovableDisk, SmallDisk
from harness.waiting import eventually
from test_identity import GOSSIP_S, SMALL, save


@pytest.mark.parametrize("is_prompt", [False, True])
def test_up_succeeds_without_its_disk(configured, cleanup, is_prompt):
    cluster = configured(**SMALL)
    cleanup.enter_context(SmallDisk(cluster.root / "disk"))
    (cluster.root / "state").mkdir()
    disk = cleanup.enter_context(RemovableDisk(cluster.folder("storage-2"), cluster.root / "disk"))
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 4)
    # It looks every two seconds or so. This makes it miss the moment each time.
    pids = [pid for pid in cluster.servers() if b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    resume = cluster.fail("pause", "supervisor", pids=pids) if is_prompt else lambda: None
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()
    eventually(lambda: is_prompt or not list(cluster.root.glob("state/*.draining")), "it to count as drained")
    cluster.kill("storage-2")
    disk.unmount()
    resume()
    time.sleep(cluster.allow(GOSSIP_S))
    cluster.down()

    started = cluster.pluck("up", "--detach", "--no-restart", expect=None)
    assert started.returncode == 0, started.stderr
