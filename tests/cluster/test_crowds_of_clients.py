"""Clients cannot use up a node's descriptors. Those that find no seat are told so, and commands get in."""

import contextlib
import subprocess
import time

from checker.detector import SECOND
from harness.client import decision
from harness.descriptors import NOFILE
from harness.histories import SMALL, save
from harness.usage import OPEN_FILES, assert_all_answer, under, with_few_descriptors
from harness.waiting import PATIENCE_S, now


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


def fill_the_seats(cluster):
    """Returns the submitters, of which the last was turned away."""
    crowd = []
    for _ in range(OPEN_FILES):
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        crowd.append(cluster.spawn("submit", "-", **pipes))
        if not crowd[-1].stdout.readline():
            break
    return crowd


def test_a_submitter_without_a_seat_is_told_why(running):
    submit = fill_the_seats(with_few_descriptors(running, "trigger"))[-1]
    assert submit.wait(PATIENCE_S) == 1 and b"ulimit -n" in submit.stderr.read()


def test_a_submitter_that_has_lost_its_seat_waits_for_another(running):
    cluster = running(**SMALL)
    client = cluster.client()
    client.feed(decision("before"))
    client.wait_for("saved")
    resume = client.pause()
    cluster.kill(*cluster.names("trigger"))
    for name in cluster.names("trigger"):
        cluster.spawn("node", name, **under(NOFILE, OPEN_FILES))
    cluster.wait_until_healthy()
    crowd = fill_the_seats(cluster)
    resume()
    time.sleep(3)  # For every node to turn it away.
    for submit in crowd:
        submit.kill()
        submit.wait()
    assert client.process.poll() is None
    client.feed(decision("after", now() + 3 * SECOND))
    client.wait_for("saved", 2)
    assert client.transcript().exit_status == 0
