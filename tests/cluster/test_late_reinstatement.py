"""`reinstate` works when one of the last two storage nodes has died, however long ago the third retired."""

import time

import pytest

from harness.client import decision
from harness.waiting import eventually
from test_identity import SMALL, restore, save
from test_wrong_history import LISTED_ERAS


@pytest.mark.parametrize(("starts", "leader"), [(2, "lives"), (LISTED_ERAS, "lives"), (LISTED_ERAS, "dies")])
def test_the_retired_node_stands_in_for_a_dead_one(running, starts, leader):
    cluster = running(**SMALL)
    save(cluster, "kept", 3)
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()
    for _ in range(starts):
        restore(cluster, {})
    cluster.start_run()
    cluster.kill("storage-1", *([cluster.leader()] if leader == "dies" else []))
    cluster.start("storage-2")
    time.sleep(2)

    reinstate = cluster.spawn("reinstate", "storage-2")
    deadline = time.monotonic() + cluster.allow(8)
    eventually(lambda: reinstate.poll() is not None or time.monotonic() > deadline, "an answer")
    assert reinstate.poll() == 0, cluster.status()["alarms"]
    time.sleep(1)
    assert cluster.results(decision("new")) == ["saved"]
