"""A leader whose process has ended is told from one that is only silent."""

import pytest

from harness.layout import THREE_SERVERS


@pytest.mark.parametrize("fault, is_seen", [("kill", True), ("pause", False)])
def test_standbys_see_that_the_leaders_process_has_ended(running, fault, is_seen):
    cluster = running(hosts=THREE_SERVERS)
    leader = cluster.leader()
    with cluster.load() as load:
        load.flows()
        recover = cluster.fail(fault, leader)
        load.flows()
    assert cluster.leader() != leader
    logs = (log.read_text() for log in cluster.root.rglob("trigger-*.log"))
    assert any("the leader's port refuses connections" in text for text in logs) == is_seen
    recover()
    cluster.check()
    load.assert_longest_wait()
