"""A follower tells of a run that has gone to tape, and gives all the rest."""

import threading

from harness.archives import archive, folders
from harness.histories import SMALL, save
from test_python import pluck  # noqa: F401


def test_a_follower_of_a_folder_tells_of_a_run_that_has_left_it(configured, pluck):  # noqa: F811
    cluster = configured(**SMALL)
    cluster.up()
    pair = folders(cluster)
    for _ in range(3):
        run = cluster.start_run()
        save(cluster, f"run {run}, ", 1)
        cluster.stop_run()
        archive(cluster, pair, run=run)
    (pair[0] / "run-000002").rename(cluster.root / "tape")
    runs, told = [], ""
    try:
        runs.extend(record.run for record in pluck.Archive(pair[0]).follow_records(1))
    except pluck.PluckError as error:
        told = str(error)
    assert runs == [1, 3]
    assert "run 2" in told
    for run in (1, 2, 3):
        (record,) = cluster.objects("list", "--run", run)
        found = cluster.pluck("list", "--archive", pair[0], "--at", record["t"], expect=None)
        assert (found.returncode != 0, "run 2" in found.stderr) == (run == 2, run == 2)


def test_a_follower_passes_no_sound_run_for_an_outage_that_outlasts_its_patience(
    configured, pluck  # noqa: F811
):
    cluster = configured(**SMALL)
    cluster.up()
    for run in (1, 2):
        cluster.start_run()
        save(cluster, f"run {run}, ", 1)
        cluster.stop_run()
    archive(cluster, folders(cluster), run=1)
    daq = pluck.Cluster(cluster.config, patience=4)
    back = threading.Timer(5, cluster.pause(*cluster.names("trigger")))
    back.start()
    runs = []
    try:
        runs.extend(record.run for record in daq.follow_records(1))
        assert runs == [1, 2]
    except pluck.PluckError:
        assert runs == []
    back.join()
    assert [record.run for record in pluck.Cluster(cluster.config).follow_records(1)] == [1, 2]
