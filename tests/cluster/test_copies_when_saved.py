"""A trigger is `saved` on two copies that are there then, and not on copies that have gone meanwhile."""

import time

from checker.detector import MS, SECOND, Detector
from harness.blobs import packs
from harness.client import decision
from harness.waiting import now, sleep_until
from test_counting_copies import save

LONG_BUFFER = Detector(buffer_s=20)


def lose(cluster, *names, pids=None):
    cluster.fail("kill", *names, pids=pids)
    cluster.wipe(*names)


def test_a_first_copy_that_goes_while_the_second_is_awaited_is_made_again(running):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1)
    save(cluster, "warm", 20)
    old = {pack.name for pack in packs(cluster, 1)}
    lost, *frozen = cluster.pids("storage-0", "storage-1", "storage-2")
    t = now() + 3 * SECOND
    client = cluster.client([decision(f"k{n}", t + n * 10 * MS, send=0) for n in range(40)])
    client.wait_for("accepted", 40)
    sleep_until(t - 30 * MS)
    thaw = cluster.fail("pause", "storage-1", "storage-2", pids=frozen)
    time.sleep(2)
    lose(cluster, "storage-0", pids=[lost])
    time.sleep(0.5)
    thaw()
    client.wait_for("saved", 40)
    assert {len(pack.holders()) for pack in packs(cluster, 1) if pack.name not in old} == {2}
