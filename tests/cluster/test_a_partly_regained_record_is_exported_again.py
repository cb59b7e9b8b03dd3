"""A repeated export writes each file again for which the cluster has more."""

import time

import pytest

from checker.detector import MS
from harness import blobs
from harness.client import decision
from harness.excerpts import WIDE, samples_in
from harness.holes import cold_start_without
from harness.waiting import now


@pytest.mark.parametrize("back", [2, 1])
def test_samples_that_are_back_reach_the_export(running, back):
    cluster = running(detector=WIDE, readouts=1, builders=1)
    time.sleep(0.5)
    assert cluster.results(decision("large", now() - 400 * MS, after=300 * MS)) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    first, second, *_ = blobs.packs(cluster, 1)
    cold_start_without(cluster, first, second)
    cluster.pluck("export", "--run", 1, "a", expect=1)
    before = samples_in(cluster.root / "a")
    cluster.down()
    for pack in [first, second][:back]:
        pack.mend()
    cluster.up()

    for folder in ("a", "fresh"):
        cluster.pluck("export", "--run", 1, folder, expect=0 if back == 2 else 1)
    assert samples_in(cluster.root / "fresh") > before
    assert samples_in(cluster.root / "a") == samples_in(cluster.root / "fresh")
