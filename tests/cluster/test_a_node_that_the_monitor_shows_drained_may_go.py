"""A retired node may be switched off once the monitor shows no single copies."""

import time
from pathlib import Path

from harness.disks import RemovableDisk, SmallDisk
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually
from harness.web import Site
from test_identity import GOSSIP_S, SMALL, save


@open_bug(306, "the monitor shows no single copies before the draining note goes")
def test_up_succeeds_without_its_disk(configured, cleanup):
    cluster = configured(**SMALL)
    cleanup.enter_context(SmallDisk(cluster.root / "disk"))
    (cluster.root / "state").mkdir()
    disk = cleanup.enter_context(RemovableDisk(cluster.folder("storage-2"), cluster.root / "disk"))
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 4)
    site, node = Site(cluster), cluster.pids("storage-2")
    # It looks every two seconds or so. This makes it miss the moment each time.
    pids = [pid for pid in cluster.servers() if b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    resume = cluster.fail("pause", "supervisor", pids=pids)
    cluster.pluck("retire", "storage-2", "--yes")
    time.sleep(cluster.allow(GOSSIP_S))  # For a poll that is newer than the retirement.
    eventually(lambda: site.get("overview")["single_copy_blobs"] == 0, "no single copies")
    cluster.fail("kill", "storage-2", pids=node)
    disk.unmount()
    resume()
    time.sleep(cluster.allow(GOSSIP_S))
    cluster.down()

    started = cluster.pluck("up", "--detach", "--no-restart", expect=None)
    with known_bug():
        assert started.returncode == 0, started.stderr
