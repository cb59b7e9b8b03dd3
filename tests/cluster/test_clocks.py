"""Nodes whose clocks are seconds apart. Only the time of day is shifted, as on a badly set host."""

import time

import pytest

from checker.detector import SECOND
from harness.clocks import skewed, start_with_skews


@pytest.mark.parametrize("sign", [1, -1])
def test_takeovers_between_servers_whose_clocks_disagree(configured, sign):
    cluster = configured()
    seconds = {
        "trigger-0": 4,
        "trigger-1": -4,
        "trigger-2": 2,
        "builder-0": -5,
        "storage-0": 5,
        "storage-1": -3,
    }
    skews = {name: sign * skew for name, skew in seconds.items()}
    start_with_skews(cluster, skews)
    with cluster.load() as load:
        for _ in range(3):
            leader = cluster.leader()
            cluster.kill(leader)
            load.run_for(1)
            cluster.start(leader, env=skewed(skews[leader]))
    cluster.check()
    load.assert_longest_wait()


@pytest.mark.parametrize("seconds", [3, -3])
def test_a_readout_machine_whose_clock_is_off(configured, seconds):
    """Its samples come early or late, but they all come."""
    cluster = configured()
    start_with_skews(cluster, {"link-1": seconds, "readout-1": seconds})
    time.sleep(max(0, seconds))  # Until the first sample that it wrote is in the past.
    with cluster.load() as load:
        load.run_for(3)
    records = cluster.check().records()
    if seconds < 0:
        assert max(outcome.wait for outcome in load.outcomes) > 2.9 * SECOND, "the clock was not shifted"
    load.assert_longest_wait(lambda outcome: max(records[outcome.trigger]["modules"]) < 4)
