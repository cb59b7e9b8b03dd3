"""A readout node that the leader reaches, and no builder."""

import time

from checker.detector import Detector
from checker.records import gaps
from harness.client import decision
from harness.clocks import alarm, save
from harness.waiting import eventually

HOSTS = {
    "control": [f"{role}-{n}" for role in ("trigger", "etcd", "storage") for n in range(3)] + ["monitor-0"],
    "builders": ["builder-0", "builder-1"],
    "near": ["readout-0"],
    "far": ["readout-1"],
}


def test_its_triggers_keep_their_samples_until_the_path_heals_or_its_links_are_excluded(running):
    cluster = running(hosts=HOSTS, isolated=True, detector=Detector(buffer_s=2))
    cluster.network.split(["builders"], ["far"])
    kept, freed = cluster.client(), cluster.client()
    kept.feed(decision("kept", modules=[6]))
    freed.feed(decision("freed", modules=[7]))
    kept.wait_for("accepted")
    freed.wait_for("accepted")
    alarm(cluster, "no builder reaches readout-1")
    time.sleep(2)  # Its samples have now left the ring.
    assert save(cluster, decision("elsewhere", modules=[0]), 2)["complete"]
    assert not kept.heard("saved") and not freed.heard("saved")

    cluster.pluck("exclude", "--module", 7)
    assert {gap.reason for gap in gaps(cluster.record(*freed.finish()))} == {"excluded"}
    cluster.network.heal()
    assert cluster.record(*kept.finish())["complete"]
    eventually(lambda: "no builder" not in str(cluster.status()["alarms"]), "the alarm to clear")
