"""The storage nodes allocate a trigger's room before it is taken, and no more than it needs."""

import time

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.heavy import HEAVY
from harness.layout import striped_hosts
from harness.room import on_disks
from harness.waiting import now, sleep_until

MIB = 1 << 20


def test_a_trigger_is_busy_if_it_needs_a_silent_nodes_disk(configured, cleanup):
    """That disk is filled meanwhile, so the trigger could never be saved."""
    cluster, disks = on_disks(configured, cleanup, [{"megabytes": 160}] * 2, detector=HEAVY, storage=2)
    client = cluster.client(timeout=10)
    client.feed(decision("small"))
    client.wait_for("saved")
    time.sleep(2)
    resume = cluster.pause("storage-0")
    client.feed(window("large", now() - 1900 * MS, now() - 20 * MS, modules="all"))
    disks[0].fill()
    time.sleep(0.7)
    resume()
    assert [outcome.result for outcome in client.finish()] == ["saved", "busy"]
    cluster.stop_run()


def test_a_trigger_that_has_waited_for_its_room_counts_once(running):
    """It is taken before its room is allocated, since a data host's storage node is frozen."""
    detector = Detector(modules=8, links_per_module=1, channels=16)  # 12.8 MB a second.
    settings = {"cluster.layout": "striped", "detector.hold_s": 6}
    cluster = running(detector=detector, hosts=striped_hosts(2), settings=settings)
    client, begin = cluster.client(), now() + 2 * SECOND
    client.feed(decision("small"))
    client.wait_for("saved")
    cluster.pause("storage-0")
    client.feed(window("large", begin, begin + 5 * SECOND, modules="all", send=0))
    client.wait_for("accepted", 2)
    time.sleep(1)
    (ballast,) = cluster.folder("storage-1").rglob("ballast-promised")
    assert 64e6 <= ballast.stat().st_size <= 1.5 * 65e6 + 32 * MIB


def test_accepted_triggers_wait_whole_for_one_of_two_roomy_nodes(configured, cleanup):
    sizes = [{"megabytes": megabytes} for megabytes in (160, 160, 16)]
    cluster, _ = on_disks(configured, cleanup, sizes, detector=HEAVY)
    begin = now() + 2 * SECOND
    client = cluster.client([window("large", begin, begin + 1900 * MS, modules="all", send=0)])
    client.wait_for("accepted")
    bring_back = cluster.kill("storage-0")
    sleep_until(begin + 2 * SECOND + HEAVY.buffer_ns)
    assert not client.heard("saved")
    bring_back()
    (outcome,) = client.finish()
    assert outcome.result == "saved" and outcome.last["complete"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
