"""`pluck runs`, and the run that commands take when none is given."""

from checker.detector import MS
from harness import blobs
from harness.client import decision
from harness.histories import SMALL, save
from harness.holes import cold_start_without, partly
from harness.waiting import eventually, now


def test_each_run_has_the_times_of_its_live_time_and_the_counts_of_its_list(configured, pluck):
    cluster = configured(**SMALL)
    cluster.up()
    assert cluster.objects("runs") == []
    assert "no run has been started" in cluster.pluck("list", expect=1).stderr
    cluster.start_run()
    save(cluster, "stopped", 3)
    cluster.stop_run()
    for _ in range(40):  # Pages between the runs.
        cluster.pluck("exclude", "--link", 1)
        cluster.pluck("include", "--link", 1)
    cluster.start_run()
    cluster.pluck("exclude", "--link", 1)
    save(cluster, "before the roll", 2)
    client = cluster.client()
    client.feed(*(decision(f"late{n}", now() + 1500 * MS, modules=[n % 2], send=0) for n in range(4)))
    eventually(lambda: cluster.status()["accepted"] == 6, "the early decisions")
    cluster.pluck("run", "roll")
    cluster.pluck("run", "roll")
    assert {outcome.trigger[0] for outcome in client.finish()} == {2}
    save(cluster, "open", 1)

    runs = cluster.objects("runs")
    assert [(run["run"], run["phase"], run["saved"], run["incomplete"]) for run in runs] == [
        (1, "stopped", 3, 0),
        (2, "stopped", 6, 4),
        (3, "stopped", 0, 0),
        (4, "running", 1, 1),
    ]
    for run in runs:
        (livetime,) = cluster.objects("livetime", "--run", run["run"])
        end = None if livetime["open"] else livetime["end"]
        assert (run["started_at"], run["stopped_at"]) == (livetime["begin"], end)
    assert [
        (run.run, run.started_at, run.stopped_at, run.saved) for run in pluck.Cluster(cluster.config).runs()
    ] == [(run["run"], run["started_at"], run["stopped_at"], run["saved"]) for run in runs]
    assert [line.split()[0] for line in cluster.pluck("runs").stdout.splitlines()] == [
        "run",
        "1",
        "2",
        "3",
        "4",
    ]

    for command in (["list"], ["get", 1], ["verify"], ["livetime"], ["export", "latest"]):
        assert cluster.objects(*command)[0]["run"] == 4
    assert len(cluster.objects("replay")) == 1
    assert "--run is required" in cluster.pluck("release", "latest", "latest", expect=2).stderr


def test_a_run_whose_last_pages_are_lost_is_listed_with_what_is_known(running):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    cluster.stop_run()
    last = max(blobs.pages(cluster))
    cluster.start_run()
    save(cluster, "second", 3)
    cluster.stop_run()
    whole, pages = cluster.objects("runs"), blobs.pages(cluster)
    start = min(number for number, page in pages.items() if b"second0" in page.data)
    cold_start_without(cluster, *(pages[number] for number in range(last - 1, start - 2)))
    runs, said = partly(cluster, "runs")
    assert [run["run"] for run in runs] == [1, 2] and "run 1 (the log has lost" in said
    for run, truth in zip(runs, whole):
        assert all(run[name] in (value, None) for name, value in truth.items())
