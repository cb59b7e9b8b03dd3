"""Followers, searches and exports give every record, or name what they lack."""

import contextlib
import hashlib
import json
import random
import time

import pytest

from checker.detector import MS
from harness import blobs
from harness.archivers import SHORT_VOLUMES, await_freed, wait_until_archived
from harness.archives import archive, finished_volumes, folders, records_in, volumes
from harness.client import decision
from harness.dumps import PATIENT, hold_up_a_dump, triggers
from harness.exports import exported, listed_files, manifest as export_manifest, manifest_file
from harness.histories import SMALL, back_up_all, release, restore, save, take_run
from harness.waiting import eventually, now


def names(records):
    return [(record.run, record.trigger) for record in records]


def spans(folder):
    return [(file["first_trigger"], file["last_trigger"]) for file in listed_files(folder)]


@contextlib.contextmanager
def on_tape(pair, paths):
    """The paths are those in the first folder."""
    places = [folder / path.relative_to(pair[0]) for folder in pair for path in paths]
    tapes = [place.rename(pair[0].parent / f"tape-{n}") for n, place in enumerate(places)]
    yield
    for tape, place in zip(tapes, places):
        tape.rename(place)


def archive_all(cluster):
    pair = folders(cluster)
    for run in cluster.runs:
        archive(cluster, pair, run=run)
    await_freed(cluster, pair[0], cluster.runs[-1])
    return pair


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_follower_gives_all_runs_however_they_overlap_and_whichever_is_on_tape(running, pluck, seed):
    cluster, dice = running(**SMALL), random.Random(seed)
    daq = pluck.Cluster(cluster.config)
    # Run 1 outlasts run 2, and run 2's dump outlasts both.
    steps = ["quick", "slow", "roll", "dump", "roll"]
    steps += dice.choices(["quick", "slow", "dump", "roll", "wait"], [5, 2, 1, 3, 3], k=25)
    with daq.submitter() as submitter:
        for number, step in enumerate(steps):
            length = dice.randrange(100, 1500) if number > 4 else {"slow": 1500}.get(step, 3000)
            if step == "roll":
                cluster.runs.append(daq.roll_run())
            elif step == "wait":
                time.sleep(length / 2000)
            else:
                ahead, after = {"quick": (0, 1), "slow": (length, 1), "dump": (0, length)}[step]
                line = pluck.Decision(
                    f"k{number}", daq.now() + ahead * MS, 0, after * MS, [number % 2], dump=step == "dump"
                )
                submitter.send([line]).wait(until="accepted")
    cluster.runs.append(daq.roll_run())
    save(cluster, "last", 3)
    cluster.stop_run()
    order = names(daq.follow_records(1))
    assert sorted(order) == names(daq.records(None)) and (2, 1) in order

    pair = archive_all(cluster)
    readers = daq, pluck.Archive(pair[0])
    for reader in readers:
        for first in cluster.runs:
            assert names(reader.follow_records(first)) == [name for name in order if name[0] >= first]
    for run in cluster.runs:
        with on_tape(pair, volumes(pair[0], run)):
            for reader in readers:
                given = []
                with pytest.raises(pluck.PluckError, match=f"run {run}"):
                    given.extend(reader.follow_records(1))
                assert names(given) == [name for name in order if name[0] != run]


def test_a_follower_of_an_archive_gives_the_runs_after_a_restore(running, pluck):
    cluster = running(**SMALL)
    save(cluster, "kept", 2)
    backups, pair = back_up_all(cluster), folders(cluster)
    take_run(cluster, "given up")
    for run in (1, 2):
        archive(cluster, pair, run=run)
    restore(cluster, backups)
    last = cluster.start_run()
    save(cluster, "new", 3)
    cluster.stop_run()
    archive(cluster, pair, run=last)
    folder = pluck.Archive(pair[0])
    given = names(folder.follow_records(1))
    assert given == names(folder.records(None)) and len(given) == 17


def test_a_runs_last_volume_costs_only_its_own_records_and_only_while_it_is_away(archiving, pluck):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "early", 2)
    eventually(lambda: records_in(finished_volumes(pair[0])) == 2, "volumes with both records")
    # Neighbours share pages, but these were finished before there was a page with a later record.
    early = finished_volumes(pair[0])
    save(cluster, "late", 2)
    cluster.stop_run()
    take_run(cluster, "next")
    wait_until_archived(cluster, 1)
    wait_until_archived(cluster, 2)
    await_freed(cluster, pair[0], 2)
    everything = names(pluck.Archive(pair[0]).records(None))
    with on_tape(pair, [each for each in finished_volumes(pair[0]) if each > early[-1]]):
        left = [(each["run"], each["trigger"]) for each in cluster.objects("list", "--all-runs", expect=1)]
        assert left == everything[:2] + everything[-12:]
        for reader in (pluck.Cluster(cluster.config), pluck.Archive(pair[0])):
            given = []
            with pytest.raises(pluck.PluckError, match="run 1"):
                given.extend(reader.follow_records(1))
            assert names(given) == left
        cluster.pluck("export", "--run", 1, "out", expect=1)
    for folder in ("out", "new"):
        cluster.pluck("export", "--run", 1, folder)
    out, new = cluster.root / "out", cluster.root / "new"
    assert exported(out) == exported(new) and len(exported(out)) == 4
    assert export_manifest(out)["livetime"] == export_manifest(new)["livetime"]


def test_a_search_by_time_needs_no_run_on_tape_that_has_no_window_then(running):
    cluster = running(**SMALL)
    save(cluster, "first")
    cluster.stop_run()
    take_run(cluster, "second")
    first, second = (cluster.objects("list", "--run", run)[3] for run in (1, 2))
    pair = archive_all(cluster)
    with on_tape(pair, volumes(pair[0], 1)):
        assert cluster.objects("list", "--archive", pair[0], "--at", second["t"]) == [second]
        assert "run 1" in cluster.pluck("list", "--archive", pair[0], "--at", first["t"], expect=1).stderr


def test_a_search_by_time_goes_on_if_the_oldest_volumes_are_on_tape(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "first", 1)
    cluster.pluck("run", "roll")
    eventually(lambda: len(list(pair[0].glob("run-000002/volume-*[0-9a-f]"))) > 1, "two volumes")
    save(cluster, "late", 1)
    (sought,) = cluster.objects("list", "--run", 2)
    cluster.stop_run()
    for run in (1, 2):
        wait_until_archived(cluster, run)
    with on_tape(pair, [*volumes(pair[0], 1), volumes(pair[0], 2)[0]]):
        assert cluster.objects("list", "--archive", pair[0], "--at", sought["t"], expect=None) == [sought]


def test_a_search_by_time_asks_the_storage_nodes_for_no_freed_page(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "early")
    sought = cluster.objects("list")[1]
    last_page = max(blobs.pages(cluster))
    eventually(lambda: save(cluster, f"{now()}", 1) or min(blobs.pages(cluster)) > last_page, "pages to go")
    cluster.kill(*cluster.names("archiver"))
    cluster.pluck("run", "roll")
    cluster.kill("storage-2")
    assert cluster.objects("list", "--at", sought["t"]) == [sought]


def test_an_export_that_died_with_a_dump_awaited_resumes_from_its_files(running):
    cluster = running(**PATIENT)
    folder = cluster.root / "out"
    command = "export", "--run", 1, folder
    save(cluster, "early", 3)
    cluster.pluck(*command)
    resume = hold_up_a_dump(cluster)

    def keep_files(kept):
        listed = export_manifest(folder)
        del listed["sha256"]
        listed["files"] = listed["files"][:kept]
        text = json.dumps(listed, separators=(",", ":"))
        manifest_file(folder).write_text(
            json.dumps({**listed, "sha256": hashlib.sha256(text.encode()).hexdigest()})
        )

    cluster.pluck(*command)
    assert export_manifest(folder)["awaited_dumps"] == [5]
    keep_files(1)  # As if it had died when the first file was listed.
    resume()
    eventually(lambda: not cluster.status()["dumps"], "the dump to be saved")
    assert cluster.objects(*command)[0]["finished"]
    assert triggers(exported(folder)) == [1, 2, 3, 4, 5, 6]
    keep_files(2)  # Release 2f0afab could call that finished.
    assert cluster.objects(*command)[0]["finished"]
    assert triggers(exported(folder)) == [1, 2, 3, 4, 5, 6]


def test_a_dump_that_reaches_the_archive_after_an_export_gets_its_own_file(archiving):
    cluster, pair = archiving(**PATIENT)
    resume, folder = hold_up_a_dump(cluster), cluster.root / "out"
    command = "export", "--archive", pair[0], "--run", 1, folder
    eventually(lambda: list(pair[0].glob("run-000001/volume-*[0-9a-f]/manifest.json")), "the run's volume")
    assert cluster.objects(*command, expect=1)[0]["lost"]["records"] == [[2, 2]]
    resume()
    wait_until_archived(cluster)
    assert "lost" not in cluster.objects(*command)[0]
    assert spans(folder) == [(1, 1), (3, 3), (2, 2)] and triggers(exported(folder)) == [1, 3, 2]


@pytest.mark.parametrize("how", ["released", "on tape"])
def test_a_follower_of_samples_passes_a_run_that_has_only_its_log_left(running, pluck, how):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    cluster.stop_run()
    take_run(cluster, "second")
    take_run(cluster, "third")
    pair = folders(cluster)
    if how == "released":
        release(cluster, 2)
    else:
        archive(cluster, pair, run=2)
    given = []
    with on_tape(pair, finished_volumes(pair[0], 2)), pytest.raises(pluck.PluckError, match="run 2"):
        given.extend(each.record.run for each in pluck.Cluster(cluster.config).follow_waveforms(1))
    assert given == [1] * 2 + [3] * 12


def test_no_file_grows_over_an_unsaved_dump_when_earlier_volumes_return(archiving):
    cluster, pair = archiving(SHORT_VOLUMES, **PATIENT)
    folder = cluster.root / "out"
    command = "export", "--archive", pair[0], "--run", 1, folder
    save(cluster, "early", 1)
    eventually(lambda: records_in(finished_volumes(pair[0])), "a volume with that record")
    early = finished_volumes(pair[0])
    cluster.pluck("dump", "--before", 0, "--after", 10, "--modules", "2-3", "--no-wait")
    resume = cluster.pause("readout-1")
    assert cluster.results(decision("after")) == ["saved"]
    eventually(lambda: all(records_in(finished_volumes(each)) == 2 for each in pair), "its volume")
    with on_tape(pair, early):
        cluster.pluck(*command, expect=1)
    assert spans(folder) == [(3, 3)]
    cluster.pluck(*command, expect=1)
    resume()
    cluster.stop_run()
    wait_until_archived(cluster)
    cluster.pluck(*command)
    assert sorted(spans(folder)) == [(1, 1), (2, 2), (3, 3)]
