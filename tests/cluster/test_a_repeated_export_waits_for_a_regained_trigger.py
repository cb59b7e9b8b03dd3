"""An export that is finished and names no loss has every record."""

import pytest

from checker.detector import SECOND, Detector
from harness import blobs
from harness.client import decision
from harness.exports import exported
from harness.histories import STORAGE, save
from harness.waiting import eventually, now


@pytest.mark.parametrize("is_early", [False, True])
def test_no_record_is_left_out(running, is_early):
    cluster = running(detector=Detector(modules=2, buffer_s=10), readouts=1, builders=1)
    save(cluster, "first", 1)
    client = cluster.client([decision("slow", now() + 9 * SECOND, send=now())])
    client.wait_for("accepted")
    save(cluster, "last", 1)
    restart_builder = cluster.kill("builder-0")  # Trigger 2 stays unsaved for as long as the test needs.
    assert not client.heard("saved")
    blobs.wait_for_third_copies(cluster)
    page = blobs.page_with(cluster, "slow")

    def while_stopped(change):
        restart = cluster.kill(*STORAGE)
        change()
        restart()

    while_stopped(page.destroy)
    assert "record 2" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
    while_stopped(page.mend)
    eventually(lambda: cluster.pluck("list", "--run", 1, expect=None).returncode == 0, "the page")
    if is_early:
        cluster.pluck("export", "--run", 1, "a", expect=None)
    restart_builder()
    cluster.stop_run()
    assert [outcome.result for outcome in client.finish()] == ["saved"]

    cluster.pluck("export", "--run", 1, "a")
    assert [record["trigger"] for record in exported(cluster.root / "a")] == [1, 2, 3]
