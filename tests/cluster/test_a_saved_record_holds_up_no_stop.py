"""A record whose client has heard `saved` does not hold up `run stop` after a takeover."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually, now
from test_room import on_disks

DETECTOR = Detector(modules=4, links_per_module=1, channels=96, buffer_s=6)
WAITS = open_bug(281, "after a takeover, run stop waits for a record that was saved")


@pytest.mark.parametrize("leader_dies", [False, pytest.param(True, marks=WAITS)])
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
    with known_bug():
        eventually(lambda: stop.poll() == 0, "the stop", cluster.allow(8))
