"""A record that was `saved` with a lost pack is not complete for the next leader either."""

import json
import time

import pytest

from harness.known_bugs import known_bug, open_bug
from test_copies_after_a_takeover import commit_a_record_whose_copies_are_out_of_reach
from test_copies_when_saved import LONG_BUFFER

FORGETS = open_bug(292, "the next leader calls a record with a lost pack complete")


@pytest.mark.parametrize("leader_dies", [False, pytest.param(True, marks=FORGETS)])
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
    with known_bug():
        assert not retry.heard("saved")[0]["complete"]
