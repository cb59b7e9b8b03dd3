"""A short stall costs no decision whose samples are still there: `busy` means that there is no room now."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision
from harness.livetime import dead
from harness.waiting import now, sleep_until


@pytest.mark.parametrize("role", ["trigger", "etcd", "storage", "builder"])
def test_three_seconds_without_a_role_cost_no_decision(running, role):
    detector = Detector(modules=2, links_per_module=1, channels=1, buffer_s=10)
    cluster = running(detector=detector, settings={"admission.shares.beam": 0.5})
    names = cluster.names(role)
    pids = cluster.pids(*names)
    begin = now() + SECOND // 2
    times = range(begin, begin + 4 * SECOND, 10 * MS)
    client = cluster.client(
        [
            decision(f"k{n}", t, 0, 50_000, send=t, modules=[0], type="beam" if n % 2 else "other")
            for n, t in enumerate(times)
        ]
    )
    sleep_until(begin + SECOND // 2)
    thaw = cluster.fail("pause", *names, pids=pids)
    time.sleep(3)
    thaw()
    assert {outcome.result for outcome in client.finish()} == {"saved"}
    cluster.stop_run()
    assert len(cluster.check().records()) == len(times)
    if role in ("trigger", "etcd"):
        assert dead(cluster, "leaderless") >= 3 * SECOND
