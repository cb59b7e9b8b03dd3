"""What the storage nodes must keep of one run costs no room for others."""

import signal

import pytest

from harness import blobs
from harness.archivers import answers, await_freed, retried, run_lines, start_next_in_new_files
from harness.archives import archive, folders, held_before_rename, manifest, volumes
from harness.client import decision
from harness.histories import SMALL, cut_power, save, start_hosts, take_run, verdict
from harness.known_bugs import known_bug, open_bug
from harness.waiting import PATIENCE_S, eventually


def await_mostly_freed(cluster, folder, run, seconds=PATIENCE_S):
    pages = manifest(volumes(folder, run)[-1])["pages"]
    numbers = set(range(pages["begin"], pages["end"]))
    eventually(
        lambda: len(numbers & set(blobs.pages(cluster))) < len(numbers) / 2, f"run {run}'s log to go", seconds
    )


MOVED_PAGES_STAY = open_bug(
    958, "pages stay that were moved into a file of a run that stays", always_shows=False
)


@pytest.mark.parametrize("last_runs_stay", [False, pytest.param(True, marks=MOVED_PAGES_STAY)])
def test_archived_runs_are_freed_between_runs_that_stay_and_all_read_as_before(running, last_runs_stay):
    cluster = running(**SMALL)
    lines = {}
    for run in range(1, 7):
        save(cluster, f"early{run}-", 1)
        lines[run] = decision(f"retried{run}", modules="all")
        assert retried(cluster, lines[run]) == ("saved", run, 2)
        save(cluster, f"late{run}-", 25 if run in (2, 3, 5) else 0)
        start_next_in_new_files(cluster)
    pair = folders(cluster)

    def everything():
        assert all(cluster.verifies(run) for run in lines)
        assert all(retried(cluster, line) == ("saved", run, 2) for run, line in lines.items())
        return [answers(cluster, run) for run in lines], run_lines(cluster)

    before = everything()
    sought = [cluster.objects("list", "--run", run)[1] for run in lines]
    for run in (2, 3, 5):
        archive(cluster, pair, run=run)
    for run in (2, 3, 5):
        await_mostly_freed(cluster, pair[0], run)
    cut_power(cluster)
    cluster.up()
    cluster.wait_until_healthy()
    assert everything() == before
    assert all(record in cluster.objects("list", "--at", record["t"]) for record in sought)

    away = {folder: folder.rename(folder.with_suffix(".away")) for folder in pair}
    refused = cluster.pluck("livetime", "--run", 2, expect=1)
    assert not refused.stdout and "is only in" in refused.stderr
    for folder, moved in away.items():
        moved.rename(folder)

    for run in (4, 1):
        assert "Lost" not in archive(cluster, pair, run=run).stdout
    assert everything() == before
    if last_runs_stay:
        with known_bug():
            await_freed(cluster, pair[0], 5)
        return
    cluster.stop_run()
    before = before[0], run_lines(cluster)
    for run in (6, 7):
        archive(cluster, pair, run=run)
    await_freed(cluster, pair[0], 6)
    assert everything() == before


@open_bug(958, "a file of pages keeps its room until half of them are freed")
def test_a_short_archived_run_gives_back_its_room_beside_a_long_one_that_stays(running):
    cluster = running(**SMALL)
    for run, count in ((1, 100), (2, 15)):
        save(cluster, f"key{run}-", count)
        cluster.stop_run()
        cluster.start_run()
    archive(cluster, pair := folders(cluster), run=2)
    with known_bug():
        await_mostly_freed(cluster, pair[0], 2, cluster.allow(10))


def test_a_reader_of_a_run_that_stays_outlasts_the_head_that_it_began_with(running):
    cluster = running(**SMALL)
    save(cluster, "stays", 3)
    start_next_in_new_files(cluster)
    save(cluster, "early", 10)
    records = cluster.objects(*(get := ("get", "--run", 1, "1-3")))
    own = folders(cluster, *"cd")
    reader = held_before_rename(cluster, 3, own)  # It has yet to read the log for the index.
    save(cluster, "late", 20)
    cluster.stop_run()
    cluster.start_run()
    cluster.stop_run()
    archive(cluster, pair := folders(cluster), run=2)
    await_mostly_freed(cluster, pair[0], 2)
    reader.send_signal(signal.SIGCONT)
    _, errors = reader.communicate(timeout=PATIENCE_S)
    assert reader.returncode == 0, errors
    assert cluster.objects(*get, "--archive", own[0]) == records


def test_the_samples_of_a_run_that_a_salvage_skipped_go_by_an_operators_word(running):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    cluster.down()
    old = set(cluster.root.rglob("pages-*"))
    cluster.up()
    take_run(cluster, "second")
    cluster.down()
    for file in set(cluster.root.rglob("pages-*")) - old:
        file.unlink()
    start_hosts(cluster)
    assert not verdict(cluster)["leader"]
    cluster.pluck("salvage", "--yes")
    cluster.wait_until_healthy()
    release = "release", "--run", 2, *folders(cluster)
    assert "skipped" in cluster.pluck(*release, expect=1).stderr
    cluster.pluck(*release, "--accept-losses", "--dry-run")
    take_run(cluster, "third")
    assert blobs.packs(cluster, 2)
    cluster.pluck(*release, "--accept-losses")
    eventually(lambda: not list(cluster.root.glob("state/*/blobs/run2-*")), "the packs to go")
    assert cluster.verifies(1) and cluster.verifies(cluster.runs[-1])
