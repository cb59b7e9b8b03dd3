"""A saved record holds up `run stop` only after a takeover, until it has two copies."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.room import on_disks
from harness.waiting import eventually, now

DETECTOR = Detector(modules=4, links_per_module=1, channels=96, buffer_s=6)


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_run_is_stopped_beside_a_full_disk_and_a_dead_node(configured, cleanup, leader_dies):
    options = {"detector": DETECTOR, "readouts": 1, "settings": {"detector.hold_s": 3}}
    cluster, disks = on_disks(configured, cleanup, [{"megabytes": 400}] * 2 + [{}], **options)
    disks[2].fill()
    eventually(lambda: cluster.alarms_of("storage-2"), "the alarm")
    victims = ["storage-0", cluster.leader()][: 1 + leader_dies]
    pids = cluster.pids(*victims)
    time.sleep(2)
    client = cluster.client()
    client.feed(window("k", now() - 2 * SECOND, now() - 50 * MS, modules="all"))
    client.wait_for("saved", every=0.002)
    cluster.fail("kill", *victims, pids=pids)
    cluster.leader()
    stop = cluster.spawn("run", "stop")
    if leader_dies:  # The next leader cannot know that the client has heard `saved`.
        disks[2].free()
    eventually(lambda: stop.poll() == 0, "the stop", cluster.allow(8))
    assert cluster.record(*client.finish())["complete"]
