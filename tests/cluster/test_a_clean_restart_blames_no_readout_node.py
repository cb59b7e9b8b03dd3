"""A run is kept across `pluck down` and `pluck up`. Every readout node and link is well until the end."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.client import window
from harness.livetime import livetime
from harness.waiting import now


@pytest.mark.parametrize("restarts", [True, False])
def test_the_last_second_before_it_is_live(running, restarts):
    cluster = running()
    time.sleep(2)
    (outcome,) = cluster.submit(window("last", now() - SECOND, now()))
    assert cluster.record(outcome)["complete"]
    if restarts:
        cluster.pluck("down", "--keep-run")
        cluster.up()
    else:
        cluster.kill(cluster.leader())
    time.sleep(1)
    cluster.stop_run()
    dead = livetime(cluster)["types"][0]["modules"][0]["dead"]
    assert dead["readout"] < 300 * MS
