"""A follower tells of a run that has gone to tape, and gives all the rest."""

import threading

import pytest

from harness.archivers import await_freed
from harness.archives import archive, folders
from harness.histories import SMALL, back_up_all, begin_anew, restore, save
from harness.known_bugs import known_bug, open_bug


def test_a_follower_of_a_folder_tells_of_a_run_that_has_left_it(configured, pluck):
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


def test_a_follower_passes_no_sound_run_for_an_outage_that_outlasts_its_patience(configured, pluck):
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


def take_run(cluster):
    run = cluster.start_run()
    save(cluster, f"run {run}, ", 6)
    cluster.stop_run()
    return run


def with_freed_runs(configured, count):
    cluster = configured(**SMALL)
    cluster.up()
    pair = folders(cluster)
    for _ in range(count):
        archive(cluster, pair, run=take_run(cluster))
    await_freed(cluster, pair[0], count)
    return cluster, pair


def test_a_follower_from_now_needs_nothing_of_a_run_on_tape(configured, pluck):
    cluster, pair = with_freed_runs(configured, 1)
    for folder in pair:
        (folder / "run-000001").rename(cluster.root / f"tape-{folder.name}")
    records = pluck.Cluster(cluster.config).follow_records("now", forever=True)
    take_run(cluster)
    assert next(records).run == 2


def test_a_follower_between_runs_outlives_a_restart_and_tells_of_a_new_beginning(configured, pluck):
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster)
    first, second = (pluck.Cluster(cluster.config).follow_records("now", forever=True) for _ in range(2))
    cluster.down()
    cluster.up()
    take_run(cluster)
    assert next(first).run == 2
    begin_anew(cluster)
    assert [take_run(cluster), take_run(cluster)] == [1, 2]
    with pytest.raises(pluck.PluckError, match="the numbers up to run 1 are used again"):
        next(second)


def test_a_follower_between_runs_outlives_a_salvage_and_a_restart(configured, pluck):
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster)
    backups = back_up_all(cluster)
    take_run(cluster)
    records = pluck.Cluster(cluster.config).follow_records("now", forever=True)
    restore(cluster, backups)
    cluster.down()
    cluster.up()
    run = take_run(cluster)
    assert next(records).run == run > 2


@open_bug(1456, "a follower ends at an archived file that it cannot read")
def test_a_follower_passes_a_run_whose_pages_give_errors(configured, pluck):
    cluster, _ = with_freed_runs(configured, 3)
    for file in list(cluster.root.glob("[ab]/run-000002/*/pages-*")):
        file.unlink()
        file.symlink_to(file.name)
    runs = set()
    with pytest.raises(pluck.PluckError):
        for record in pluck.Cluster(cluster.config).follow_records(1):
            runs.add(record.run)
    assert 1 in runs
    with known_bug():
        assert 3 in runs


def test_a_follower_passes_no_run_while_no_folder_is_mounted(configured, pluck):
    cluster, pair = with_freed_runs(configured, 1)
    take_run(cluster)
    for folder in pair:
        folder.rename(cluster.root / f"unmounted-{folder.name}")
        folder.mkdir()
    with pytest.raises(pluck.PluckError, match="shows its mark"):
        next(pluck.Cluster(cluster.config).follow_records(1, forever=True))
    (cluster.root / f"unmounted-{pair[1].name}").replace(pair[1])
    assert next(pluck.Cluster(cluster.config).follow_records(1, forever=True)).run == 1
    (pair[1] / "run-000001").rename(cluster.root / "tape")
    assert next(pluck.Cluster(cluster.config).follow_records(1, forever=True)).run == 2
