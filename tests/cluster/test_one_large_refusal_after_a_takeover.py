"""One record that is too large for the disks does not make the run dead while the usual ones fit."""

import time

from checker.detector import SECOND
from harness.client import decision, window
from harness.heavy import HEAVY, QUOTA
from harness.waiting import now


def after_one_large_refusal(running, takeover):
    """Returns what status calls busy, and the run's dead time for storage."""
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": QUOTA})
    assert cluster.results(decision("before")) == ["saved"]
    if takeover:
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
