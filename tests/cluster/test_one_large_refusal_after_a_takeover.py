"""One record that is too large for the disks does not make the run dead while the usual ones fit."""

import time

from checker.detector import SECOND
from harness.client import decision, window
from harness.heavy import HEAVY, QUOTA
from harness.waiting import now


def after_one_large_refusal(running, takeover, long_after=False):
    """Returns what status calls busy, and the run's dead time for storage."""
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    assert cluster.results(decision("before")) == ["saved"]
    if long_after:
        time.sleep(HEAVY.buffer_s + 3)
        cluster.pluck("run", "pause")  # So that the log has later pages, and a new node reads no earlier one.
        cluster.pluck("run", "resume")
        cluster.kill(*cluster.names("trigger"))()
        cluster.wait_until_healthy()
    elif takeover:
        cluster.kill(cluster.leader())()
        cluster.wait_until_healthy()
    assert cluster.results(window("large", now() - SECOND, now(), modules="all")) == ["busy"]
    time.sleep(1)
    busy = cluster.status()["busy"]
    assert cluster.results(decision("after")) == ["saved"]
    cluster.stop_run()
    (report,) = cluster.objects("livetime", "--run", 1)
    return busy, report["types"][0]["dead"]["storage"]


def test_the_run_stays_live_after_one_large_refusal(running):
    assert after_one_large_refusal(running, takeover=False) == (None, 0)


def test_the_run_stays_live_after_one_large_refusal_by_a_new_leader(running):
    seen = after_one_large_refusal(running, takeover=True)
    assert seen == (None, 0)


def test_the_run_stays_live_after_one_large_refusal_by_a_leader_that_has_read_no_trigger(running):
    assert after_one_large_refusal(running, takeover=True, long_after=True) == (None, 0)
