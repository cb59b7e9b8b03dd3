"""Clients cannot use up a node's descriptors. Those that find no seat are told so, and commands get in."""

import contextlib
import subprocess

from harness.client import decision
from harness.histories import save
from harness.waiting import PATIENCE_S
from test_nodes_work_under_the_limits_that_they_accept import (
    OPEN_FILES,
    assert_all_answer,
    with_few_descriptors,
)


def test_status_answers_beside_more_clients_than_the_leader_has_descriptors(running):
    cluster = with_few_descriptors(running, "trigger")
    first = cluster.client()
    first.feed(decision("before"))
    first.wait_for("saved")
    for _ in range(10):
        for _ in range(OPEN_FILES // 3):
            with contextlib.suppress(BrokenPipeError):
                cluster.client().feed(decision(f"key {len(cluster.clients)}"))
        assert_all_answer(cluster)

    first.feed(decision("beside"))
    first.wait_for("saved", 2)
    cluster.pluck("run", "roll")
    for client in cluster.clients:
        client.process.kill()
        client.process.wait()
    assert_all_answer(cluster)
    save(cluster, "after", 1)


def test_a_submitter_without_a_seat_is_told_why(running):
    cluster = with_few_descriptors(running, "trigger")
    for _ in range(OPEN_FILES):
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        submit = cluster.spawn("submit", "-", **pipes)
        if not submit.stdout.readline():
            break
    assert submit.wait(PATIENCE_S) == 1 and b"ulimit -n" in submit.stderr.read()
