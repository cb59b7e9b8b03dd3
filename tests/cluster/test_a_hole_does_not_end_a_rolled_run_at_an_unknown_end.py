"""While the end of the log is unknown, a rolled run that still has an unsaved trigger is not finished."""

import pytest

from checker.detector import SECOND, Detector
from harness import blobs
from harness.client import decision
from harness.exports import exported, manifest
from harness.waiting import now
from test_identity import save
from test_salvage import TWO, start_in_doubt


@pytest.mark.parametrize("has_hole", [False, True])
def test_a_finished_export_has_every_saved_record(running, has_hole):
    cluster = running(detector=Detector(modules=2, buffer_s=10), readouts=1, builders=1)
    save(cluster, "early", 2)
    before = max(blobs.pages(cluster))
    cluster.pluck("exclude", "--link", 3)  # Any event of the run will do.
    with_event = range(before + 1, max(blobs.pages(cluster)) + 1)
    cluster.pluck("include", "--link", 3)
    client = cluster.client([decision("slow", now() + 9 * SECOND, send=now())])
    client.wait_for("accepted")
    save(cluster, "late", 2)
    cluster.pluck("run", "roll")
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    assert not client.heard("saved")
    for number in with_event if has_hole else ():
        blobs.pages(cluster)[number].destroy()  # As if its third copy had not been made.
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    cluster.pluck("export", "--run", 1, "a", expect=None)
    keys = [record["key"] for record in exported(cluster.root / "a")]
    assert not manifest(cluster.root / "a")["finished"] or "late1" in keys
