"""When `status` says that no node leads, Python's busy state must not say that all is free."""

import time

import pytest

from harness.cluster import BINARY


@pytest.mark.parametrize("role", ["trigger", "etcd"])
def test_the_busy_state_knows_a_leader_without_etcd(cluster, monkeypatch, role):
    monkeypatch.syspath_prepend(BINARY.parent / "python")
    import pluck

    with pluck.Cluster(cluster.config).submitter() as submitter:
        assert not submitter.busy.is_busy(0)
        cluster.pause(*cluster.names(role))
        time.sleep(3)
        (status,) = cluster.objects("status", expect=None)
        assert status["leader"] is None
        causes = []
        for _ in range(400):
            causes.append(submitter.busy.everywhere)
            time.sleep(0.02)
    assert set(causes) == {"leaderless"}, f"free in {causes.count(None)} of {len(causes)} looks"
