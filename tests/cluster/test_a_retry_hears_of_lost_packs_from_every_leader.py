"""A record that was `saved` with a lost pack is not complete for the next leader either."""

import json
import time

import pytest

from harness.copies import LONG_BUFFER, commit_a_record_whose_copies_are_out_of_reach


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_retry_is_told_that_the_record_is_not_complete(running, leader_dies):
    cluster = running(detector=LONG_BUFFER, readouts=1, builders=1, storage=5)
    client, holders = commit_a_record_whose_copies_are_out_of_reach(cluster)
    cluster.kill(cluster.leader())()
    cluster.leader()
    cluster.wipe(*holders)
    cluster.start(*holders)
    client.wait_for("saved")
    assert not client.heard("saved")[0]["complete"]
    time.sleep(3)  # Until no page lists the record's page.
    if leader_dies:
        cluster.kill(cluster.leader())()
    retry = cluster.client([json.loads(client.transcript().lines[0][1])])
    retry.wait_for("saved")
    assert not retry.heard("saved")[0]["complete"]
