"""While the end of the log is unknown, a lost page in an open run is not taken for the run's end."""

import time

import pytest

from harness import blobs
from harness.exports import exported, manifest
from test_identity import SMALL, save
from test_salvage import TWO, start_in_doubt


@pytest.mark.parametrize("has_hole", [False, True])
def test_no_final_live_time_ends_before_the_records(running, has_hole):
    cluster = running(**SMALL)
    save(cluster, "early", 2)
    before = max(blobs.pages(cluster))
    cluster.pluck("exclude", "--link", 1)  # Any event of the run will do.
    with_event = range(before + 1, max(blobs.pages(cluster)) + 1)
    cluster.pluck("include", "--link", 1)
    time.sleep(1)
    save(cluster, "late", 4)
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    for number in with_event if has_hole else ():
        blobs.pages(cluster)[number].destroy()  # As if its third copy had not been made.
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    cluster.pluck("export", "--run", 1, "a", expect=None)
    last = exported(cluster.root / "a")[-1]
    assert last["key"] == "late3"
    livetime = manifest(cluster.root / "a")["livetime"]
    assert livetime["open"] or livetime["end"] >= last["t"]
