"""Live and dead time add up to the run's length, and agree with what clients were told."""

import time

from checker.detector import MS, SECOND
from harness.client import decision, window
from harness.livetime import bracket, dead, livetime
from harness.waiting import eventually, now


def test_pauses_are_dead_time_and_the_run_ends_at_its_stop(cluster):
    paused = bracket(lambda: cluster.pluck("run", "pause"))
    time.sleep(0.5)
    assert livetime(cluster)["open"] and dead(cluster, "paused") >= 500 * MS
    resumed = bracket(lambda: cluster.pluck("run", "resume"))
    stopped = bracket(cluster.stop_run)
    report = livetime(cluster)
    slack = round(cluster.allow(0.1) * SECOND)  # Detector time is read from the links.
    assert not report["open"] and stopped[0] - slack <= report["end"] <= stopped[1]
    assert resumed[0] - paused[1] - slack <= dead(cluster, "paused") <= resumed[1] - paused[0] + slack
    cluster.start_run()
    assert livetime(cluster) == report
    assert "paused" in cluster.pluck("livetime", "--run", 1).stdout
    assert "no run 3" in cluster.pluck("livetime", "--run", 3, expect=1).stderr


def test_each_spell_of_a_flapping_busy_adds_dead_time(running):
    cluster = running(settings={"admission.max_wait_s": 0.3})
    with cluster.load(rate_hz=100, reader=False) as load:
        for _ in range(3):
            before, began = dead(cluster, "backlog"), now()
            refused = len(load.clients[0].heard("refused"))
            resume = cluster.pause(*cluster.names("builder"))
            load.clients[0].wait_for("refused", refused + 1)
            time.sleep(0.7)
            resume()
            load.run_for(0.3)
            eventually(lambda: dead(cluster, "backlog") - before >= 600 * MS, "the spell to be logged")
            assert dead(cluster, "backlog") - before <= now() - began + 500 * MS
    cluster.check(refusals=["busy"])
    assert livetime(cluster)["types"][0]["live"] >= 500 * MS


def overfill_module_0(cluster):
    resume = cluster.pause(*cluster.names("builder"))
    start = now()
    hot = cluster.client(
        [window(f"k{n}", start + n * 50 * MS, start + (n + 1) * 50 * MS) for n in range(300)]
    )
    hot.wait_for("refused")
    time.sleep(0.5)
    resume()
    cluster.check(refusals=["busy"])


def test_a_hot_module_is_dead_alone(running):
    cluster = running(settings={"detector.hold_s": 1, "admission.max_wait_s": 600})
    overfill_module_0(cluster)
    modules = livetime(cluster)["types"][0]["modules"]
    assert modules[0]["dead"]["module"] >= 400 * MS
    assert not any(module["dead"]["module"] for module in modules[1:])


def test_a_type_with_a_share_is_counted_apart(running):
    cluster = running(
        settings={"detector.hold_s": 1, "admission.max_wait_s": 600, "admission.shares.beam": 0.3}
    )
    overfill_module_0(cluster)
    others, beam = livetime(cluster)["types"]
    assert (others["type"], beam["type"]) == (None, "beam")
    # What is left of the common part may be too little for these windows, and still enough for shorter ones.
    assert others["modules"][0]["dead"]["module"] + others["modules"][0]["large_backlog"] >= 400 * MS
    unaffected = beam["modules"] + others["modules"][1:]
    assert not any(module["dead"]["module"] + module["large_backlog"] for module in unaffected)


def test_time_without_a_leader_is_dead_but_a_pause_comes_first(cluster):
    def without_a_leader(seconds):
        triggers = cluster.names("trigger")
        cluster.kill(*triggers)
        time.sleep(seconds)
        cluster.start(*triggers)
        cluster.leader()

    outage = bracket(lambda: without_a_leader(1))
    assert cluster.results(decision("after")) == ["saved"]
    leaderless = dead(cluster, "leaderless")
    assert SECOND <= leaderless <= outage[1] - outage[0] + cluster.allow(0.5) * SECOND
    cluster.pluck("run", "pause")
    without_a_leader(1)
    cluster.pluck("run", "resume")
    cluster.check()
    assert dead(cluster, "leaderless") == leaderless and dead(cluster, "paused") >= SECOND


def test_an_excluded_module_is_dead_into_the_next_run(cluster):
    cluster.pluck("exclude", "--module", 2, "--link", 7)
    cluster.pluck("run", "roll")
    cluster.stop_run()
    report = livetime(cluster, 2)
    assert [module["module"] for module in report["types"][0]["modules"] if module["live"] == 0] == [2]
    assert report["excluded_links"] == [{"link": link, "excluded": report["length"]} for link in (4, 5, 7)]


def test_a_takeover_is_dead_time(cluster):
    with cluster.load() as load:
        began = now()
        cluster.kill(cluster.leader())
        load.flows()
        ended = now()
    cluster.check()
    assert 0 < dead(cluster, "leaderless") <= ended - began + cluster.allow(0.5) * SECOND


def test_rolling_leaves_no_dead_time_and_nothing_crosses_runs(cluster):
    with cluster.load() as load:
        ahead = cluster.client([decision("ahead", now() + 3 * SECOND, send=0)])
        ahead.wait_for("accepted")
        for run in (2, 3, 4):
            assert cluster.pluck("run", "roll").stdout == f"{run}\n"
            cluster.runs.append(run)
            load.run_for(0.2)
    assert ahead.finish()[0].trigger[0] == 1
    cluster.check()
    reports = [livetime(cluster, run) for run in cluster.runs]
    assert [report["end"] for report in reports[:-1]] == [report["begin"] for report in reports[1:]]
    assert all(report["types"][0]["live"] == report["length"] for report in reports)
    assert {outcome.trigger[0] for outcome in load.outcomes} == {1, 2, 3, 4}


def test_only_a_running_run_rolls(cluster):
    cluster.pluck("run", "pause")
    assert "paused" in cluster.pluck("run", "roll", expect=1).stderr
    cluster.stop_run()
    assert "no run is open" in cluster.pluck("run", "roll", expect=1).stderr
