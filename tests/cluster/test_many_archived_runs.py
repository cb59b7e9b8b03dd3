"""`pluck runs` is right while the log is freed, and after the log has forgotten the oldest runs."""

from harness import blobs
from harness.histories import save
from harness.waiting import eventually

# Their comments alone are more than the 256 KiB that the log keeps of archived runs.
RUNS = 260
FACTS = "run", "started_at", "stopped_at", "saved", "comment"


def test_runs_lists_the_same_facts_all_along(archiving, pluck):
    cluster, _ = archiving()
    restart = cluster.kill(*cluster.names("archiver"))
    save(cluster, "first", 2)
    daq = pluck.Cluster(cluster.config)
    page_of_run_1 = blobs.page_with(cluster, "first0").page
    for _ in range(RUNS):
        daq.roll_run("c" * 1024)
    cluster.stop_run()

    def facts():
        return [[run[name] for name in FACTS] for run in cluster.objects("runs")]

    def progress():
        assert facts() == before
        return [run["samples"] for run in cluster.objects("runs")].count("stored"), min(blobs.pages(cluster))

    before = facts()
    restart()
    while (last := progress())[0] or last[1] <= page_of_run_1:
        eventually(lambda: progress() != last, "the archiving or the freeing to go on", every=1)
    assert facts() == before and len(before) == RUNS + 1
