"""Live time stays true, or errs towards dead, when nodes freeze or die and clocks are wrong."""

import dataclasses
import time

import pytest

from checker.detector import MS, SECOND
from harness.client import decision
from harness.clocks import SettableClock, skewed, start_with_skews
from harness.livetime import bracket, dead, dead_by_module, livetime
from harness.waiting import eventually, now


def frozen_for(cluster, seconds, *names):
    """The least and the most that they were frozen for."""
    pids = cluster.pids(*names)
    before = now()
    resume = cluster.fail("pause", *names, pids=pids)
    time.sleep(seconds)
    resume()
    return seconds * SECOND, now() - before


def test_a_leader_that_was_frozen_and_goes_on_logs_that_time_as_dead(cluster):
    leader = cluster.leader()
    standbys = [name for name in cluster.names("trigger") if name != leader]
    resume_standbys = cluster.pause(*standbys)
    least, most = frozen_for(cluster, 2, leader)
    assert cluster.results(decision("after")) == ["saved"]
    resume_standbys()
    cluster.check()
    assert least <= dead(cluster, "leaderless") <= most + cluster.allow(0.5) * SECOND


def test_time_without_etcd_is_dead(cluster):
    least, _ = frozen_for(cluster, 1.5, *cluster.names("etcd"))
    cluster.wait_until_healthy()
    cluster.stop_run()
    assert dead(cluster, "leaderless") >= least


def test_a_leader_that_dies_while_busy_leaves_none_of_that_time_live(running):
    cluster = running(settings={"admission.max_wait_s": 0.3})
    triggers = cluster.names("trigger")
    pids = cluster.pids(*triggers)
    with cluster.load(rate_hz=100, reader=False) as load:
        resume = cluster.pause(*cluster.names("builder"))
        load.clients[0].wait_for("refused")
        refused = now()
        time.sleep(0.25)
        assert cluster.results(decision("still busy")) == ["busy"]  # So the leader has served until now.
        restart = cluster.fail("kill", *triggers, pids=pids)
        resume()
        time.sleep(0.5)
        restarted = now()
        restart()
    cluster.check(refusals=["busy"])
    assert dead(cluster, "backlog") >= 100 * MS
    assert dead(cluster, "backlog") + dead(cluster, "leaderless") >= restarted - refused


def test_an_old_run_has_the_types_that_it_was_taken_with(running):
    cluster = running(settings={"admission.shares.beam": 0.3})
    time.sleep(0.1)
    cluster.stop_run()
    report = livetime(cluster)
    assert [kind["type"] for kind in report["types"]] == [None, "beam"]
    cluster.down()
    cluster.reconfigure(settings={"admission.shares.calibration": 0.2})
    cluster.up()
    assert livetime(cluster) == report


def test_a_leader_whose_clock_is_ahead_logs_the_true_length_of_its_takeover(configured):
    cluster = configured()
    start_with_skews(cluster, {})
    triggers = cluster.names("trigger")

    def replace_them():
        cluster.kill(*triggers)
        cluster.start(*triggers, env=skewed(20))
        cluster.leader()

    outage = bracket(replace_them)
    assert cluster.results(decision("after")) == ["saved"]
    time.sleep(3)
    stopped = bracket(cluster.stop_run)
    assert 0 < dead(cluster, "leaderless") <= outage[1] - outage[0] + cluster.allow(0.5) * SECOND
    assert abs(livetime(cluster)["end"] - stopped[0]) <= cluster.allow(1) * SECOND


def test_a_run_keeps_its_length_and_its_pause_when_all_clocks_go_back(configured, tmp_path):
    cluster = configured()
    shift = tmp_path / "shift"
    shift.write_text("+0")
    env = {**skewed(0), "FAKETIME_TIMESTAMP_FILE": str(shift), "FAKETIME_CACHE_DURATION": "1"}
    del env["FAKETIME"]
    cluster.start(*cluster.nodes(), env=env)
    cluster.wait_until_healthy()
    started = bracket(cluster.start_run)
    (tmp_path / "next").write_text("-3600")
    (tmp_path / "next").rename(shift)
    eventually(lambda: any("clock" in alarm for alarm in cluster.status()["alarms"]), "the clocks to go back")
    time.sleep(2)
    paused = bracket(lambda: cluster.pluck("run", "pause"))
    time.sleep(0.5)
    resumed = bracket(lambda: cluster.pluck("run", "resume"))
    stopped = bracket(cluster.stop_run)
    assert stopped[0] - started[1] <= livetime(cluster)["length"] <= stopped[1] - started[0]
    assert resumed[0] - paused[1] <= dead(cluster, "paused") <= resumed[1] - paused[0]


@pytest.mark.parametrize("node, cause", [("link-0", "link"), ("readout-0", "readout")])
def test_modules_that_cannot_deliver_are_dead_by_cause(cluster, node, cause):
    least, most = frozen_for(cluster, cluster.detector.buffer_s + 1, node)
    cluster.wait_until_healthy()
    time.sleep(0.5)
    cluster.stop_run()
    dead_times, half = dead_by_module(cluster, cause), cluster.detector.modules // 2
    slack = cluster.allow(0.3) * SECOND
    assert all(least - slack <= length <= most + slack for length in dead_times[:half]), dead_times
    assert not any(dead_times[half:])


def test_a_link_that_stalls_just_before_a_roll_is_dead_in_both_runs(cluster):
    resume = cluster.pause("link-0")
    time.sleep(0.5)
    cluster.pluck("run", "roll")
    eventually(lambda: dead_by_module(cluster, "link", 2)[0], "the stall to be found")
    resume()
    assert dead_by_module(cluster, "link", 1)[0] >= 400 * MS


def test_a_readout_host_whose_clock_is_put_right_is_dead_only_for_as_long_as_it_was_wrong(configured):
    cluster = configured()
    clock = SettableClock(cluster)
    for name in cluster.nodes():
        cluster.start(name, env=clock.env if name in ("link-1", "readout-1") else None)
    cluster.wait_until_healthy()
    cluster.start_run()
    time.sleep(3)
    began = now()
    clock.set(-3600)
    time.sleep(3)
    clock.set(0)
    wrong_for = now() - began
    time.sleep(3)
    cluster.stop_run()
    time.sleep(1.5)
    assert abs(dead_by_module(cluster, "link")[-1] - wrong_for) <= cluster.allow(1) * SECOND


def test_short_gaps_are_dead_for_just_their_length(running):
    cluster = running(faults=[{"kind": "drop", "link": 2, "length_s": 0.01, "every_s": 0.2}])
    time.sleep(4)
    cluster.stop_run()
    time.sleep(1.5)
    dead_times, length = dead_by_module(cluster, "link"), livetime(cluster)["length"]
    assert abs(dead_times.pop(1) - length / 20) <= 70 * MS and not any(dead_times)


def test_a_window_with_no_sample_is_complete_though_the_detector_changed(cluster):
    period = cluster.detector.sample_period_ns
    line = decision("empty", (now() + 5 * SECOND) // period * period + 1, before=0, after=1, send=0)
    client = cluster.client([line], timeout=1)
    client.wait_for("accepted")
    cluster.kill(*cluster.names("trigger"))
    cluster.down()
    cluster.reconfigure(
        detector=dataclasses.replace(cluster.detector, channels=cluster.detector.channels + 1)
    )
    cluster.up()
    (outcome,) = cluster.submit(line)
    assert cluster.record(outcome)["complete"] and outcome.last["complete"]
