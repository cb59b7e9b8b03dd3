"""A command acts once, on the state that its sender meant, or fails with the true cause."""

import pytest

from harness.client import decision
from harness.command_path import CommandPath
from harness.waiting import PATIENCE_S
from harness.web import Site


@pytest.fixture
def path(cluster):
    with CommandPath(cluster) as path:
        yield path


def run_and_phase(cluster):
    status = cluster.status()
    return status["run"], status["phase"]


@pytest.mark.parametrize("command, phase", [("stop", "stopped"), ("pause", "paused")])
def test_a_command_that_a_roll_overtakes_acts_on_the_new_run(cluster, path, command, phase):
    path.hold("phase")
    overtaken = path.spawn("run", command)
    path.wait_until_caught()
    cluster.pluck("run", "roll")
    path.release()
    assert overtaken.wait(PATIENCE_S) == 0
    assert run_and_phase(cluster) == (2, phase)


def test_the_pages_stop_fails_if_a_roll_has_overtaken_it(cluster):
    site = Site(cluster)
    cluster.pluck("run", "roll")
    status, text = site.request("/api/run", "POST", action="stop", run=1)
    assert status == 409 and "run 2 is running" in text
    assert run_and_phase(cluster) == (2, "running")


def lose_the_answer(path, *command):
    path.lose_answers()
    process = path.spawn(*command)
    path.wait_until_caught()
    return process


@pytest.mark.parametrize(
    "first, second", [("run pause", "run resume"), ("exclude --link 0", "include --link 0")]
)
def test_a_command_that_is_sent_again_does_not_undo_a_later_one(cluster, path, first, second):
    resent = lose_the_answer(path, *first.split())
    cluster.pluck(*second.split())
    path.release()
    assert resent.wait(PATIENCE_S) == 0
    assert cluster.record(*cluster.submit(decision("after")))["complete"]


def test_a_stop_that_is_sent_again_leaves_the_next_run_alone(cluster, path):
    resent = lose_the_answer(path, "run", "stop")
    cluster.start_run()
    path.release()
    assert resent.wait(PATIENCE_S) == 0
    assert run_and_phase(cluster) == (2, "running")


def test_a_command_that_the_log_has_forgotten_fails_and_does_not_act_again(cluster, path):
    resent = lose_the_answer(path, "run", "pause")
    for _ in range(16):
        cluster.pluck("run", "resume")
    path.release()
    assert resent.wait(PATIENCE_S) == 1
    assert run_and_phase(cluster) == (1, "running")


@pytest.mark.parametrize("command", ["start", "roll"])
def test_only_one_of_two_commands_starts_a_run_across_a_takeover(cluster, path, command):
    if command == "start":
        cluster.stop_run()
    path.hold(command)
    second = path.spawn("run", command)
    path.wait_until_caught()
    assert cluster.pluck("run", command).stdout == "2\n"
    cluster.kill(cluster.leader())
    path.release()
    assert second.wait(PATIENCE_S) == 1
    assert run_and_phase(cluster) == (2, "running")
