"""Run control, and the commands that read a run."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import MS, SECOND, Detector
from checker.history import check_history
from checker.violation import Violation
from harness.client import decision, window
from harness.waiting import now


@pytest.mark.smoke
def test_the_main_job(cluster):
    with cluster.load() as load:
        load.run_for(3)
    history = cluster.check()
    assert len(history.records()) > 500 and len(history.readings) > 0 and not cluster.failed_reads
    history.runs[1].records[7]["fragments"].pop()
    with pytest.raises(Violation):
        check_history(history)


def test_start_pause_resume_and_stop(configured):
    cluster = configured()
    cluster.up()
    assert cluster.status()["accepted"] == 0
    assert cluster.results(decision("before")) == ["no_run"]
    for command in ("pause", "resume"):
        cluster.pluck("run", command, expect=1)
    assert cluster.pluck("run", "start").stdout == "1\n"
    cluster.runs.append(1)
    cluster.pluck("run", "start", expect=1)
    assert cluster.results(decision("running")) == ["saved"]
    cluster.pluck("run", "pause")
    cluster.pluck("run", "start", expect=1)
    assert cluster.results(decision("paused")) == ["paused"]
    cluster.pluck("run", "resume")
    assert cluster.results(decision("resumed")) == ["saved"]
    cluster.pluck("run", "pause")
    cluster.stop_run()
    cluster.stop_run()
    cluster.pluck("run", "resume", expect=1)
    assert cluster.results(decision("after")) == ["no_run"]
    assert cluster.start_run() == 2
    cluster.stop_run()
    assert cluster.start_run() == 3
    assert cluster.submit(decision("third"))[0].trigger == (3, 1)
    cluster.check(refusals=["no_run", "paused"])


def test_only_one_of_several_starts_at_once_succeeds(configured):
    cluster = configured()
    cluster.up()
    with ThreadPoolExecutor(6) as pool:
        starts = list(pool.map(lambda _: cluster.pluck("run", "start", expect=None), range(6)))
    assert sorted((done.returncode, done.stdout) for done in starts) == [(0, "1\n")] + [(1, "")] * 5


def test_stop_waits_for_a_window_that_ends_ahead(cluster):
    end = now() + 2 * SECOND
    client = cluster.client([window("ahead", end - 100 * MS, end, send=0, modules="all")])
    client.wait_for("accepted")
    cluster.stop_run()
    assert now() >= end - MS
    assert [record["complete"] for record in cluster.try_read(1).records] == [True]
    cluster.check()


def test_a_paused_run_still_saves_what_it_accepted(cluster):
    client = cluster.client([decision("ahead", now() + 2 * SECOND, send=0)])
    client.wait_for("accepted")
    cluster.pluck("run", "pause")
    client.wait_for("saved")
    cluster.check()


def test_nothing_crosses_a_quick_stop_and_start(cluster):
    """A paused builder holds its replies across each change."""
    with cluster.load() as load:
        for _ in range(4):
            resume = cluster.pause("builder-0")
            cluster.stop_run()
            cluster.start_run()
            resume()
            load.run_for(0.3)
    history = cluster.check(refusals=["no_run"])
    assert all(run.records for run in history.runs.values())


def test_full_rate_from_the_first_moment_of_a_run(configured):
    cluster = configured()
    cluster.up()
    client = cluster.client(origin=None)
    cluster.start_run()
    start = now() - client.origin()
    client.feed(*(decision(f"k{n}", start + n * 200_000, before=0, random={"count": 2}) for n in range(5000)))
    cluster.check()


def test_get_takes_numbers_and_ranges_and_prints_them_ascending(cluster):
    cluster.submit(*(decision(f"k{n}") for n in range(12)))

    def triggers(*asked):
        return [record["trigger"] for record in cluster.objects("get", "--run", 1, *asked)]

    assert triggers(3) == triggers("3-3") == [3]
    assert triggers(11, "2-4", 7) == [2, 3, 4, 7, 11]
    assert triggers("1-3", "2-5", 3) == [1, 2, 3, 4, 5]
    for bad in ("x", "5-2", "1-", "1.5", "99999999999999999999999"):
        assert cluster.pluck("get", "--run", 1, "--json", bad, expect=2).stdout == ""
    missing = cluster.pluck("get", "--run", 1, "--json", 13, expect=None)
    assert missing.returncode != 0 and missing.stdout == "" and "13" in missing.stderr


def test_reading_a_run_that_does_not_exist_fails(cluster):
    for command in (["list"], ["get", 1], ["replay"], ["verify"]):
        done = cluster.pluck(*command, "--run", 42, expect=None)
        assert done.returncode != 0 and "42" in done.stderr


def test_an_open_run_can_be_read_as_text(cluster):
    cluster.submit(decision("readable"))
    for command in (["list"], ["get", 1]):
        assert "readable" in cluster.pluck(*command, "--run", 1).stdout
    for command in (["replay", "--run", 1], ["verify", "--run", 1], ["status"]):
        assert cluster.pluck(*command).stdout


def test_the_parts_of_verify_add_up_to_the_whole(cluster):
    cluster.submit(*(decision(f"k{n}", modules=[n % 8]) for n in range(3500)))
    cluster.stop_run()
    (whole,) = cluster.objects("verify", "--run", 1)
    parts = [cluster.objects("verify", "--run", 1, "--part", f"{k}/3")[0] for k in (1, 2, 3)]
    assert [part["records_checked"] for part in parts] == [1452, 1024, 1024]
    for count in ("records_checked", "fragments", "sample_bytes", "pages", "packs"):
        assert sum(part[count] for part in parts) == whole[count] > 0
    for bad in ("0/3", "4/3", "1/0", "2", "x/3", "-1/3", "1/2/3"):
        cluster.pluck("verify", "--run", 1, "--part", bad, expect=2)


def test_status_counts_the_latest_run(cluster):
    t = now() - 100 * MS
    lines = [window(f"k{n}", t + n * 10 * MS, t + n * 10 * MS + 5 * MS, modules=[n, 7]) for n in range(5)]
    cluster.submit(*lines)
    cluster.submit(lines[0], {**lines[1], "type": "other"}, decision("old", t - 60 * SECOND))
    status = cluster.check(refusals=["conflict", "too_late"]).status
    detector = cluster.detector
    samples = sum(len(detector.samples_in(line["t"], line["t"] + line["after"])) for line in lines)
    wanted = samples * 2 * detector.links_per_module * detector.channels * 2
    assert (status["accepted"], status["saved"], status["refused"]) == (5, 5, 2)
    assert wanted <= status["bytes_fetched"] <= 3 * wanted
    cluster.start_run()
    assert [cluster.status()[count] for count in ("accepted", "saved", "refused", "bytes_fetched")] == [0] * 4


def test_submit_plays_decisions_at_their_times(cluster):
    lines = [
        decision("third", 2000 * MS),
        decision("first", 3000 * MS, send=0),
        decision("second", 100 * MS, send=1000 * MS),
    ]
    began = now()
    client = cluster.client(lines, origin=None)
    outcomes = client.finish()
    assert began <= client.origin() <= now()
    assert [outcome.trigger for outcome in outcomes] == [(1, 3), (1, 1), (1, 2)]
    assert all(outcome.events[0]["at"] >= outcome.decision.send for outcome in outcomes)
    origin = now() - SECOND
    (outcome,) = cluster.submit(decision("shifted", 900 * MS), origin=origin)
    assert cluster.record(outcome)["t"] == origin + 900 * MS
    cluster.check()


def test_submit_answers_a_stream_line_by_line(cluster):
    client = cluster.client()
    for count in range(1, 4):
        client.feed(decision(f"k{count}"))
        client.wait_for("saved", count)
    assert cluster.submit() == []
    cluster.check()


def test_a_timeout_means_unknown_and_a_retry_settles_it(cluster):
    line = decision("unsure")
    resume = cluster.pause(*cluster.names("storage"))
    assert [outcome.result for outcome in cluster.submit(line, timeout=1)] == ["unknown"]
    resume()
    assert cluster.submit(line)[0].trigger == (1, 1)
    cluster.check()


def test_submit_waits_for_a_cluster_that_is_not_up(cluster):
    line = decision("patient")
    cluster.submit(line)
    cluster.down()
    client = cluster.client([line])
    time.sleep(2)
    cluster.up()
    assert client.finish()[0].trigger == (1, 1)
    cluster.check()


def test_a_smaller_detector_is_not_troubled_by_the_last_run_s_cursor_and_exclusions(running):
    cluster = running(detector=Detector(modules=4000, links_per_module=1, sample_period_ns=10 * MS))
    assert cluster.results(decision("moves the cursor", sequential={"count": 3999})) == ["saved"]
    cluster.pluck("exclude", "--link", 3, "--link", 3000)
    cluster.down()
    cluster.reconfigure(detector=Detector())
    cluster.up()
    assert cluster.results(decision("between runs", sequential={"count": 1})) == ["no_run"]
    cluster.start_run()
    assert cluster.pluck("exclude").stdout == "Excluded links: 3\n"
