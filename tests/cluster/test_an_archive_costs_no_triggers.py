"""A cluster with an archive takes every decision that one without would."""

import time

from checker.detector import MS, SECOND, Detector
from harness import archives, processes
from harness.client import decision
from harness.freeing import wait_until_freed
from harness.waiting import now


def test_a_new_leader_takes_decisions_within_the_window_of_a_dump_that_is_on_tape(archiving):
    cluster, pair = archiving()
    cluster.pluck("exclude", "--module", 1)
    dump = decision("excluded burst", now(), 0, 280 * SECOND, modules=[1], dump=True, send=0)
    cluster.client([dump]).wait_for("saved")
    cluster.pluck("include", "--module", 1)
    cluster.pluck("run", "roll")
    wait_until_freed(cluster, dump["key"])
    for number, volume in enumerate(volume for folder in pair for volume in archives.volumes(folder)):
        volume.rename(cluster.root / f"tape-{number}")
    standby = cluster.resolve("standby")
    cluster.kill(standby)()
    cluster.wait_until_healthy()
    cluster.pluck("handover", standby)
    client = cluster.client([decision("new", now() + SECOND)])
    client.transcript()
    assert client.heard("saved"), client.heard("unknown", "refused")


def test_empty_disks_are_not_called_full_after_a_stall(archiving):
    cluster, _ = archiving(detector=Detector(modules=2))
    pids, begin, length_s = cluster.pids(*cluster.names("storage")), now(), 14
    client = cluster.client([decision(str(t), t) for t in range(begin, begin + length_s * SECOND, 10 * MS)])
    with processes.stuttering(pids, halt_s=1.4, run_s=0.75):
        time.sleep(length_s)
    client.transcript()
    assert client.heard("saved")
    assert not [event for event in client.heard("refused") if "storage is full" in event["detail"]]
