"""A command acts once, on the state that its sender meant, or fails with the true cause."""

import pytest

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
