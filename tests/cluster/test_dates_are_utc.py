"""A date is on the hosts' clocks, whether it is given or shown, however far detector time is from them."""

from datetime import datetime, timedelta, timezone

import pytest

from checker.detector import MS, SECOND, Detector
from harness import archives
from harness.client import window
from harness.cluster import BINARY
from harness.waiting import eventually, now
from harness.web import Browser, Site

OFFSET_S = 7200
OFFSET = OFFSET_S * SECOND


def date(host_time):
    return datetime.fromtimestamp(0, timezone.utc) + timedelta(microseconds=host_time // 1000)


def shown(host_time):
    return f"{date(host_time):%F %T}.{host_time % SECOND:09}Z"


def shown_second(host_time):
    return f"{date(host_time):%F %T}Z"


def save_one(cluster, key, offset=OFFSET):
    """Returns the hosts' time at which its window of 10 ms begins."""
    begin = (now() - 20 * MS) // MS * MS
    assert cluster.results(window(key, begin + offset, begin + offset + 10 * MS)) == ["saved"]
    return begin


def keys(cluster, *arguments):
    return [record["key"] for record in cluster.objects(*arguments)]


@pytest.fixture
def cluster(running):
    detector = Detector(modules=2, buffer_s=60)
    return running(detector=detector, readouts=1, builders=1, settings={"links.clock_offset_s": OFFSET_S})


@pytest.fixture
def pluck(monkeypatch):
    monkeypatch.syspath_prepend(BINARY.parent / "python")
    import pluck

    return pluck


def test_the_readers_of_a_cluster_and_of_its_archive(cluster, pluck):
    cluster.pluck("run", "pause")
    cluster.pluck("run", "resume")
    at = save_one(cluster, "a")
    cluster.stop_run()
    pair = archives.folders(cluster)
    archives.archive(cluster, pair)
    assert shown(at) in cluster.pluck("explain", "--run", 1, 1).stdout

    for source, reader in [
        ((), pluck.Cluster(cluster.config)),
        (("--archive", pair[0]), pluck.Archive(pair[0])),
    ]:
        assert shown(at) in cluster.pluck("list", *source).stdout
        (run,) = cluster.objects("runs", *source)
        assert shown_second(run["started_at"] - OFFSET) in cluster.pluck("runs", *source).stdout
        dead = reader.livetime(1, intervals=True)["types"][0]["intervals"][0]
        assert shown(dead["begin"] - OFFSET) in cluster.pluck("livetime", "--intervals", *source).stdout

        assert keys(cluster, "list", *source, "--at", shown(at)) == ["a"]
        assert keys(cluster, "list", *source, "--at", at + OFFSET) == ["a"]
        assert keys(cluster, "list", *source, "--at", shown(at + OFFSET)) == []
        assert keys(cluster, "list", *source, "--from", shown(at), "--to", shown(at + 1)) == ["a"]
        assert keys(cluster, "get", *source, "--between", at + OFFSET, shown(at + MS)) == ["a"]
        for run in (None, 1):
            assert [record.key for record in reader.records(run, pluck.Query(at=date(at)))] == ["a"]
        assert len(list(reader.waveforms(1, between=(shown(at), date(at + MS))))) == 1


def test_dumps_played_files_and_the_history(cluster):
    at = now()
    cluster.pluck("dump", "--at", shown(at), "--before", 0.01, "--after", 0.01)
    file = cluster.root / "played.jsonl"
    file.write_text('{"key": "played", "t": 0, "before": 0, "after": 1000000, "modules": [0]}\n')
    cluster.pluck("submit", "--origin", shown(at), file)
    assert [record["t"] for record in cluster.objects("list")] == [at + OFFSET] * 2

    def commands(*options):
        return [entry for entry in cluster.objects("history", *options) if entry["kind"] == "command"]

    given = eventually(commands, "the entry of the run's start")[0]["raised"] - OFFSET
    assert shown_second(given) in cluster.pluck("history").stdout
    assert commands("--since", shown(given)) and not commands("--since", shown(given + OFFSET // 2))


def test_the_web_page(cluster):
    at = save_one(cluster, "a")
    site = Site(cluster)
    found = site.get("records", **{"from": shown(at), "to": shown(at)})["records"]
    assert [record["key"] for record in found] == ["a"]
    (run,) = cluster.objects("runs")
    with Browser() as browser:
        browser.get(site.url)
        browser.wait_for("#runs .time", shown_second(run["started_at"] - OFFSET).replace(" ", "T"))
        browser.search(key="a")
        browser.wait_for("td.time", shown(at).replace(" ", "T"))
        assert browser.script_errors() == []


def test_a_run_keeps_its_dates_when_the_offset_is_changed(cluster, pluck):
    times = [save_one(cluster, "1")]
    cluster.pluck("down", "--keep-run")
    cluster.reconfigure(settings={"links.clock_offset_s": OFFSET_S + 100})
    cluster.up()
    eventually(lambda: "clock_offset_s has changed" in cluster.pluck("history").stdout, "the run's end")
    cluster.start_run()
    times.append(save_one(cluster, "2", OFFSET + 100 * SECOND))
    cluster.stop_run()

    def assert_dated(source, reader):
        for run, at in enumerate(times, 1):
            assert shown(at) in cluster.pluck("list", *source, "--run", run).stdout
            assert shown(at) in cluster.pluck("list", *source, "--all-runs").stdout
            started = cluster.objects("runs", *source)[run - 1]["started_at"]
            assert (
                shown_second(started - OFFSET - (run - 1) * 100 * SECOND)
                in cluster.pluck("runs", *source).stdout
            )
            assert keys(cluster, "list", *source, "--at", shown(at)) == [str(run)]
            assert [record.key for record in reader.records(None, pluck.Query(at=date(at)))] == [str(run)]
            folder = cluster.root / f"export{len(source)}"
            assert reader.export(run, folder, pluck.Query(at=date(at)))["records"] == 1

    assert_dated((), pluck.Cluster(cluster.config))
    assert shown(times[0]) in cluster.pluck("explain", "--run", 1, 1).stdout
    site = Site(cluster)
    found = site.get("records", **{"from": shown(times[0]), "to": shown(times[0])})["records"]
    assert [record["key"] for record in found] == ["1"]
    with Browser() as browser:
        browser.get(site.url)
        browser.search(key="1")
        browser.wait_for("td.time", shown(times[0]).replace(" ", "T"))
    pair = archives.folders(cluster)
    for run in (1, 2):
        archives.archive(cluster, pair, run=run)
    assert_dated(("--archive", pair[0]), pluck.Archive(pair[0]))
