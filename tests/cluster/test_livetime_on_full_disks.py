"""Time in which triggers are refused for lack of room is not live, however large they are."""

import time

from checker.detector import MS, SECOND
from harness.client import decision, window
from harness.heavy import HEAVY, QUOTA
from harness.livetime import livetime
from harness.waiting import eventually, now


def refuse_a_large_one(cluster):
    """It has 26 MB."""
    assert cluster.results(window(str(now()), now() - SECOND, now(), modules="all")) == ["busy"]


def test_the_run_is_dead_while_every_trigger_that_comes_is_too_large_for_the_room(running):
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    refuse_a_large_one(cluster)
    eventually(lambda: cluster.status()["busy"] == "storage", "busy", 5)
    cluster.pluck("run", "roll")
    for _ in range(4):
        refuse_a_large_one(cluster)
        time.sleep(0.2)
    cluster.stop_run()
    report = livetime(cluster, 2)
    assert report["types"][0]["live"] <= 20 * MS
    assert report["types"][0]["dead"]["storage"] > report["length"] / 2


def test_the_run_is_live_for_small_triggers_alone_while_only_those_fit(running):
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    assert cluster.results(decision("before")) == ["saved"]
    refuse_a_large_one(cluster)
    cluster.pluck("run", "roll")
    time.sleep(0.5)
    assert cluster.status()["busy"] is None
    assert cluster.results(decision("after")) == ["saved"]
    cluster.stop_run()
    account = livetime(cluster, 2)["types"][0]
    assert account["dead"]["storage"] == 0
    assert account["large_backlog"] >= account["live"] - 20 * MS > 0
