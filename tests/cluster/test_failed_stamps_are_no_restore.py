"""Folders whose disks failed their writes since a start have not gone back, and hold up no later start."""

import time
from concurrent.futures import ThreadPoolExecutor

from checker.detector import Detector
from harness.disks import FailingDisk
from harness.waiting import eventually
from test_a_partial_restore_of_many_nodes_is_noticed import hosts
from test_identity import save


def test_the_start_after_a_crash_goes_on(running):
    cluster = running(hosts=hosts(3), detector=Detector(modules=2, buffer_s=2))
    save(cluster, "key", 30)
    cluster.stop_run()
    cluster.down()
    disk = FailingDisk(cluster.root)

    def up(host):
        env = disk.env if host.startswith("data") else None
        cluster.pluck("up", "--detach", "--no-restart", "--host", host, env=env, expect=None)

    def start_all():
        with ThreadPoolExecutor(len(cluster.layout.hosts)) as pool:
            list(pool.map(up, cluster.layout.hosts))

    with disk.fault("read-only"):
        start_all()
        cluster.leader()
        time.sleep(cluster.allow(1))  # For every node to write its bookmark.
        cluster.kill_everything()
    cluster.down()
    start_all()

    def has_verdict():
        status = cluster.status()
        return (status["leader"] or "gone back" in str(status["alarms"])) and status

    status = eventually(has_verdict, "a leader or a doubt")
    assert status["leader"], status["alarms"]
    assert cluster.verifies(1)
