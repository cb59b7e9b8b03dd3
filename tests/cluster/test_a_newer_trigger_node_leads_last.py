"""A trigger node that was restarted as a newer version does not write pages that the others cannot read."""

from pathlib import Path

import pytest

import harness.cluster
from test_identity import SMALL, save
from test_up_keeps_claims import EARLIER


@pytest.mark.skipif(not EARLIER, reason="PLUCK_EARLIER_BINARY must name a build of 2fe2898")
def test_the_earlier_release_goes_on_reading(running, monkeypatch):
    newer = harness.cluster.BINARY
    monkeypatch.setattr(harness.cluster, "BINARY", Path(EARLIER))
    cluster = running(**SMALL)
    save(cluster, "before", 1)
    cluster.kill(leader := cluster.leader())
    with monkeypatch.context() as patch:
        patch.setattr(harness.cluster, "BINARY", newer)
        cluster.start(leader)
    save(cluster, "after", 1)
    assert len(cluster.objects("list", "--run", 1)) == 2
