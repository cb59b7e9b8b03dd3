"""Physicists get just the data that they ask for: excerpts, decisions, searches, followers and pulses."""

import datetime
import json
import shutil
import signal
import subprocess

import h5py
import numpy as np
import pytest

from checker.detector import MS, SECOND, US
from harness import blobs
from harness.archives import archive, folders
from harness.client import decision, window
from harness.excerpts import excerpt
from harness.exports import comparable, exported, listed_files
from harness.histories import SMALL, save
from harness.holes import cold_start_without, take_run
from harness.tables import exported_tables
from harness.waiting import PATIENCE_S, now


def both_sources(cluster, pluck, runs):
    """The options and the Python reader of the cluster, and then of an archive of its runs."""
    yield (), pluck.Cluster(cluster.config)
    pair = folders(cluster)
    for run in runs:
        archive(cluster, pair, run=run)
    yield (), pluck.Cluster(cluster.config)
    cluster.down()
    yield ("--archive", pair[0]), pluck.Archive(pair[0])


def names(records):
    return [(record["run"], record["key"]) for record in records]


def test_excerpts_and_decisions_are_the_same_everywhere(running, pluck):
    cluster = running(faults=[{"kind": "drop", "link": 3, "length_s": 0.004, "every_s": 0.01}])
    t = now() + 300 * MS
    hits = [{"link": 3, "t": t, "charge": 2**62}, {"link": 14, "t": t - 7, "charge": -3}]
    lines = [
        window("all", t, t + 50 * MS, modules="all", type="béam"),
        window("listed", t + 20 * MS, t + 51 * MS, modules=[6, 1, 6]),
        window("hits", t, t + 52 * MS, activity={"hits": hits, "neighbours": 1}),
        window("other links", t, t + 53 * MS, sequential={"count": 1}),
        window("other time", t + 40 * MS, t + 54 * MS, random={"count": 8}),
    ]
    cluster.submit(*lines)
    cluster.stop_run()
    links, between = [3, 4, 5, 13], (t + 5 * MS + 1, t + 40 * MS)
    samples = cluster.detector.samples_in(*between)
    options = ("--links", "13,3-5", "--between", *between)
    expected = [excerpt(record, links, samples, 4) for record in cluster.objects("get", "1-3")]
    assert expected[0]["fragments"][0]["missing"] and expected[0]["fragments"][0]["spans"]
    assert [cluster.objects("explain", n)[0]["decision"] for n in range(1, 6)] == lines
    assert f"link 14, charge -3, at {t - 7}" in cluster.pluck("explain", 3).stdout
    daq = pluck.Cluster(cluster.config)
    assert [o.trigger for o in daq.submit(record.decision for record in daq.records(1))] == [1, 2, 3, 4, 5]

    for number, (source, reader) in enumerate(both_sources(cluster, pluck, [1])):
        assert cluster.objects("get", "1-5", *options, *source) == expected
        assert "4 links, each with a stretch of" in cluster.pluck("get", 1, *options, *source).stdout
        groups, tables = cluster.root / f"groups{number}", cluster.root / f"tables{number}"
        cluster.pluck("export", groups, *options, *source)
        reader.export(1, tables, layout="tables", links=links, between=between)
        assert exported(groups) == exported_tables(tables) == comparable(expected)
        if number == 0:
            refusal = cluster.pluck("release", "--run", 1, "--same-filesystem", groups, tables, expect=1)
            assert "only a selection" in refusal.stderr
        parts = list(reader.waveforms(1, links=links, between=between))
        assert [list(part) for part in parts] == [links, [3, 13], [3, 4, 5]]
        for part, whole in zip(parts, reader.waveforms(1)):
            inside = (between[0] <= whole.times) & (whole.times < between[1])
            assert part.record == whole.record and np.array_equal(part.times, whole.times[inside])
            assert all(part[link].tolist() == whole[link][inside].tolist() for link in part)
        assert list(reader.waveforms(1, links=[])) == []

        for command in (["list"], ["get", "1-5"]):
            assert [r["decision"] for r in cluster.objects(*command, "--decisions", *source)] == lines
        with h5py.File(groups / listed_files(groups)[0]["name"]) as file:
            assert [json.loads(group.attrs["decision"]) for group in file.values()] == lines[:3]
        active = pluck.Activity(tuple(pluck.Hit(**hit) for hit in hits), 1)
        records = list(reader.records(1))
        assert [r.selector for r in records] == [
            "all",
            (6, 1, 6),
            active,
            pluck.Sequential(1),
            pluck.Random(8),
        ]
        assert [len(record.hits) for record in records] == [0, 0, 2, 0, 0]

    assert "has links 0 to 15" in cluster.pluck("get", 1, "--links", 16, *source, expect=2).stderr
    assert "must be after" in cluster.pluck("get", 1, "--between", t, t, *source, expect=2).stderr
    assert "no record of run 1 matches" in cluster.pluck("get", 4, "--links", 9, *source, expect=1).stderr
    with pytest.raises(pluck.BadInput, match="has links 0 to 15"):
        reader.waveforms(1, links=[16])


def test_searches_span_runs_and_comments_stay_with_them(configured, pluck):
    cluster = configured()
    cluster.up()
    daq, comments = pluck.Cluster(cluster.config), ['cosmics, "HV" at 90 µA', "two\nlines", ""]
    assert "the limit is 1024" in cluster.pluck("run", "start", "--comment", "x" * 1025, expect=2).stderr
    with pytest.raises(pluck.BadInput, match="without NULs"):
        daq.start_run("a\0b")
    cluster.pluck("run", "start", "--comment", comments[0])
    t = now() // US * US
    cluster.submit(decision("prompt", t), decision("other", t + 5 * MS))
    daq.roll_run(comments[1])
    cluster.submit(decision("late", t))
    cluster.pluck("exclude", "--link", 1)
    cluster.submit(decision("gap", now() + 50 * MS))
    cluster.pluck("include", "--link", 1)
    cluster.pluck("run", "roll")
    cluster.submit(*(decision(f"k{n}", now() + (50 + n) * MS) for n in range(1, 5)))
    cluster.stop_run()
    assert (daq.status()["run"], daq.status()["saved"]) == (3, 4)
    moment = datetime.datetime.fromtimestamp(0, datetime.UTC) + datetime.timedelta(microseconds=t // US)
    printed = " ".join(cluster.pluck("list", "--run", 1).stdout.split()[1:3])
    elsewhere = moment.astimezone(datetime.timezone(datetime.timedelta(hours=-6))).isoformat()
    (cluster.root / "chosen").write_bytes(b"\xef\xbb\xbf4\r\n\r\n2\r\n4")
    (cluster.root / "none").touch()

    found = [(1, "prompt"), (2, "late")]
    for number, (source, reader) in enumerate(both_sources(cluster, pluck, [1, 2, 3])):
        assert [run["comment"] for run in cluster.objects("runs", *source)] == comments
        assert [run.comment for run in reader.runs()] == comments
        assert len(cluster.pluck("runs", *source).stdout.splitlines()) == 4
        assert [reader.livetime(2)] == cluster.objects("livetime", "--run", 2, *source)
        assert [reader.livetime(2, intervals=True)] == cluster.objects(
            "livetime", "--run", 2, "--intervals", *source
        )
        for time in (t, printed, elsewhere, moment):
            assert names(cluster.objects("list", "--at", time, *source)) == found
            assert [(r.run, r.key) for r in reader.records(None, pluck.Query(at=time))] == found
        assert names(cluster.objects("list", "--at", t, "--run", 2, *source)) == found[1:]
        assert names(cluster.objects("get", "--at", t, *source)) == found
        assert "any run" in cluster.pluck("get", "--at", t - 60 * SECOND, *source, expect=1).stderr
        assert [each["run"] for each in cluster.objects("export", f"at{number}", "--at", t, *source)] == [
            1,
            2,
        ]
        assert names(cluster.objects("list", "--incomplete", "--all-runs", *source)) == [(2, "gap")]
        assert [r.key for r in reader.records(2, pluck.Query(incomplete=True))] == ["gap"]
        for file, chosen in (("chosen", [(3, "k2"), (3, "k4")]), ("none", [])):
            for command in ("list", "get"):
                assert names(cluster.objects(command, "--triggers-from", file, *source)) == chosen
            cluster.pluck("export", f"{file}{number}", "--triggers-from", file, *source)
            assert names(exported(cluster.root / f"{file}{number}", 3)) == chosen
        assert (
            reader.export(3, cluster.root / f"chosen{number}", pluck.Query(triggers=[2, 4]))["records"] == 2
        )

    assert "no time zone" in cluster.pluck("list", "--at", printed[:-1], expect=2).stderr
    assert "no node answers; is the cluster up?" in cluster.pluck("list", expect=1).stderr
    with pytest.raises(pluck.PluckError, match="^no node answers"):
        daq.status()


def test_a_follower_gets_each_record_once_in_the_order_of_saving(running, pluck):
    cluster = running()
    daq, client = pluck.Cluster(cluster.config), cluster.client()
    save(cluster, "before", 1)
    whole, recent = daq.follow_waveforms(1, links=[1]), daq.follow_records("now", forever=True)
    client.feed(decision("slow", now() + 6 * SECOND, send=0), decision("quick"))
    client.wait_for("saved")
    assert [next(whole).record.key for _ in range(2)] == ["before0", "quick"]
    for count in (2, 3):
        cluster.pluck("run", "roll")
        save(cluster, f"in {count}: ", count)
    cluster.kill(cluster.leader())
    save(cluster, "after", 2)
    client.finish()
    cluster.stop_run()
    cluster.start(*(name for name in cluster.names("trigger") if not cluster.nodes()[name]["pid"]))

    rest = list(whole)
    by_key = {each.record.key: each for each in daq.waveforms(None, links=[1])}
    order = ["before0", "quick", *(each.record.key for each in rest)]
    assert sorted(order) == sorted(by_key) and rest == [by_key[key] for key in order[2:]]
    saved_at = [
        cluster.objects("explain", "--run", by_key[k].record.run, "--key", k)[0]["saved_at"] for k in order
    ]
    assert saved_at == sorted(saved_at)
    assert [next(recent).key for _ in order[1:]] == order[1:]
    cluster.start_run()
    save(cluster, "next", 1)
    assert next(recent).key == "next0"
    cluster.stop_run()
    for _, reader in both_sources(cluster, pluck, [1, 2, 3, 4]):
        assert [record.key for record in reader.follow_records(1)] == [*order, "next0"]
        assert [record.run for record in reader.follow_records(2, pluck.Query(triggers=[1]))] == [2, 3, 4]
    shutil.rmtree(cluster.root / "a/run-000002")
    left = [key for key in order if by_key[key].record.run != 2]
    given = []
    with pytest.raises(pluck.PluckError, match="lacks run 2"):
        given.extend(record.key for record in reader.follow_records(1))
    assert given == [*left, "next0"]


def test_a_follower_gives_all_that_is_left_and_then_names_the_loss(running, pluck):
    cluster = running(**SMALL)
    take_run(cluster, 5)
    cold_start_without(cluster, blobs.page_with(cluster, "key-003"))
    seen = []
    with pytest.raises(pluck.PluckError, match="run 1 has lost"):
        seen.extend(record.trigger for record in pluck.Cluster(cluster.config).follow_records(1))
    assert seen == [1, 2, 4, 5]


def test_pulses_come_at_their_times_with_their_window_type_and_selector(running, pluck):
    cluster = running()
    daq = pluck.Cluster(cluster.config)
    options = ("--seconds", 0.5, "--before", "0.1ms", "--after", 60_000, "--type", "laser", "--sequential", 1)
    assert sum(e["event"] == "saved" for e in cluster.objects("pulse", "--hz", 200, *options)) == 100
    records = list(daq.records(1, pluck.Query(type="laser")))
    assert set(np.diff([record.t for record in records])) == {5 * MS}
    assert [(r.t - r.begin, r.end - r.t, r.modules) for r in records] == [
        (100 * US, 60 * US, (n % 8,)) for n in range(100)
    ]

    assert daq.pulse(2000, count=2000, poisson=True, modules=[2, 5]) == {"saved": 2000}
    records = list(daq.records(1, pluck.Query(type="pulse")))
    steps = np.diff([record.t for record in records]) / (500 * US)
    # Both are 1 for an exponential distribution, and these limits are over six standard errors away.
    assert abs(steps.mean() - 1) < 0.15 and abs(steps.std() - 1) < 0.25
    assert {record.modules for record in records} == {(2, 5)}

    endless = cluster.spawn("pulse", "--hz", 100, "--type", "endless", stdout=subprocess.PIPE)
    events = map(json.loads, endless.stdout)
    next(event for event in events if event["event"] == "saved")
    endless.send_signal(signal.SIGINT)
    saved = 1 + sum(event["event"] == "saved" for event in events)
    assert endless.wait(PATIENCE_S) == 0 and len(cluster.objects("list", "--type", "endless")) == saved
    assert "modules" in cluster.pluck("pulse", "--hz", 1, "--modules", 8, expect=2).stderr
    with pytest.raises(pluck.BadInput, match="--hz"):
        daq.pulse(0)


def test_sigterm_ends_pulse_while_the_cluster_is_down(cluster):
    cluster.down()
    pulse = cluster.spawn("pulse", "--hz", 100, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    next(line for line in pulse.stderr if b"no leader answers" in line)
    pulse.terminate()
    output, errors = pulse.communicate(timeout=PATIENCE_S)
    _, *events = map(json.loads, output.splitlines())
    assert {event["event"] for event in events} == {"unknown"}
    assert pulse.returncode == 1 and f"interrupted with {len(events)} unknown" in errors.decode()


def test_a_records_text_gives_modules_and_like_gaps_as_ranges(cluster):
    cluster.pluck("exclude", "--link", 0, "--link", 1, "--link", 4)
    t = now() + 300 * MS
    cluster.submit(window("some", t, t + MS, modules=[0, 1, 2, 6]), window("one", t, t + MS, modules=[2]))
    some, _, gaps, one, _, gap = cluster.pluck("get", "1-2").stdout.splitlines()
    assert some.endswith("modules 0-2,6") and one.endswith("modules 2")
    samples = cluster.detector.samples_in(t, t + MS)
    assert gaps.strip() == f"links 0-1, 4 lack {len(samples)} from sample {samples.start}: excluded"
    assert gap.strip().startswith("link 4 lacks ")
