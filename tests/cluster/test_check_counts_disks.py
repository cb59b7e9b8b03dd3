"""If `check` says that saving goes on without any one storage node, it does, also if two share a disk."""

import pytest

from harness.client import decision
from harness.mounts import findings, with_storage_dirs


@pytest.mark.parametrize("victim", ["storage-1", "storage-0"])
def test_saving_goes_on_unless_check_has_said_otherwise(configured, cleanup, victim):
    cluster, _ = with_storage_dirs(configured, cleanup, "aab")
    assert cluster.results(decision("before")) == ["saved"]
    is_promised = any("without any one" in text for text in findings(cluster, "copies", "ok"))
    cluster.kill(victim)
    (outcome,) = cluster.submit(decision("after"), timeout=cluster.allow(10))
    assert outcome.result == "saved" or not is_promised
