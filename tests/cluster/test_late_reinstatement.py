"""`reinstate` works when one of the last two storage nodes has died, however long ago the third retired."""

import time

import pytest

from harness.client import decision
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually
from test_identity import SMALL, restore, save
from test_wrong_history import LISTED_ERAS

IS_REFUSED = open_bug(143, "a node that was retired 16 starts ago cannot stand in")


@pytest.mark.parametrize("starts", [2, pytest.param(LISTED_ERAS, marks=IS_REFUSED)])
def test_the_retired_node_stands_in_for_a_dead_one(running, starts):
    cluster = running(**SMALL)
    save(cluster, "kept", 3)
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()
    for _ in range(starts):
        restore(cluster, {})
    cluster.start_run()
    cluster.kill("storage-1")
    cluster.start("storage-2")
    time.sleep(2)

    reinstate = cluster.spawn("reinstate", "storage-2")
    deadline = time.monotonic() + cluster.allow(8)
    eventually(lambda: reinstate.poll() is not None or time.monotonic() > deadline, "an answer")
    with known_bug():
        assert reinstate.poll() == 0, cluster.status()["alarms"]
    time.sleep(1)
    assert cluster.results(decision("new")) == ["saved"]
