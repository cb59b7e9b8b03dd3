"""A repeated export writes a file again only if the cluster has more for it, and nothing less."""

import time

import pytest

from checker.detector import MS
from harness import blobs
from harness.client import decision
from harness.excerpts import WIDE, samples_in
from harness.holes import cold_start_without
from harness.waiting import now


@pytest.mark.parametrize("one_is_back", [False, True])
def test_the_listed_file_keeps_its_samples(running, one_is_back):
    cluster = running(detector=WIDE, readouts=1, builders=1)
    time.sleep(0.5)
    assert cluster.results(decision("large", now() - 400 * MS, after=300 * MS)) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    first, *others = blobs.packs(cluster, 1)
    cold_start_without(cluster, first)
    cluster.pluck("export", "--run", 1, "a", expect=1)
    before = samples_in(cluster.root / "a")
    cluster.down()
    if one_is_back:
        first.mend()
    for pack in others:
        pack.destroy()
    cluster.up()

    cluster.pluck("export", "--run", 1, "a", expect=1)
    after = samples_in(cluster.root / "a")
    assert after >= before
