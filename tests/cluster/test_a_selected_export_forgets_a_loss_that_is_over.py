"""Once the lost data is back, a repeated export names no loss, also if it has a selection."""

import pytest

from harness import blobs
from harness.client import decision
from harness.histories import SMALL
from harness.holes import cold_start_without


@pytest.mark.parametrize("lost_type", ["wanted", "other"])
def test_the_repeat_succeeds(running, lost_type):
    cluster = running(**SMALL)
    for key, kind in (("first", lost_type), ("second", "wanted")):
        assert cluster.results(decision(key, type=kind)) == ["saved"]
    cluster.stop_run()
    blobs.wait_for_third_copies(cluster)
    cold_start_without(cluster, page := blobs.page_with(cluster, "first"))
    export = ("export", "--run", 1, "--type", "wanted", "a")
    assert "record 1" in cluster.pluck(*export, expect=1).stderr

    cluster.down()
    page.mend()
    cluster.up()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
    repeated = cluster.pluck(*export, expect=None)
    assert repeated.returncode == 0, repeated.stderr
