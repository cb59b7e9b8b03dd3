"""What was away when an archiver looked for it is archived later, and is not deleted before."""

import shutil
import signal
import time

import pytest

from checker.detector import SECOND
from harness import blobs, processes
from harness.archivers import (
    ARCHIVE,
    SHORT_VOLUMES,
    assert_each_has_all,
    await_freed,
    frozen_worker,
    restart_archiver,
    start_next_in_new_files,
    wait_for_alarm,
    wait_until_archived,
    with_storage_down,
)
from harness.archives import archive, blobs_in, folders, logged_packs, manifest, volumes
from harness.client import decision
from harness.dumps import PATIENT
from harness.freeing import files_to_be_freed, wait_until_freed, wait_until_gone
from harness.histories import GOSSIP_S, SMALL, release, save
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually, now


def save_a_dump(cluster):
    """Gives its record, and the pages that accepted and saved it, with those between."""
    trigger = cluster.objects("dump", "--key", "burst", "--before", 0, "--after", "300ms")[-1]["trigger"]
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)
    pages = [page for _, page in sorted(blobs.pages(cluster).items()) if b"burst" in page.data]
    return cluster.objects("get", trigger)[0], pages


def assert_each_has_the_dump(cluster, pair, record):
    for folder in pair:
        assert cluster.objects("get", "--archive", folder, "--run", 1, record["trigger"]) == [record]


def test_a_manifest_that_returns_during_the_job_costs_no_samples(archiving):
    cluster, pair = archiving(**PATIENT)
    once = cluster.root / "stop-once"
    once.touch()
    restart_archiver(cluster, stop_before="/pages-", stop_once=once)
    away = pair[1].rename(cluster.root / "away")
    record, _ = save_a_dump(cluster)
    manifests = [blob for blob in blobs.packs(cluster, 1) if blob.name[0] < 2**63]
    with_storage_down(cluster, blobs.Blob.destroy, manifests)
    away.rename(pair[1])
    worker = frozen_worker(cluster)  # It has tried to follow them, and has yet to fetch them.
    with_storage_down(cluster, blobs.Blob.mend, manifests)
    processes.send([worker], signal.SIGCONT)
    cluster.stop_run()
    wait_until_archived(cluster)
    assert_each_has_the_dump(cluster, pair, record)


@pytest.mark.parametrize("by_hand", [False, True], ids=["by the archivers", "by hand"])
def test_a_dump_that_lost_pages_had_hidden_is_archived_when_they_return(running, by_hand):
    cluster = running(**PATIENT)
    pair = folders(cluster)
    save(cluster, "early", 1)
    record, pages = save_a_dump(cluster)
    save(cluster, "late", 1)
    cluster.reconfigure(settings=ARCHIVE)
    cluster.down()
    for page in pages:
        page.destroy()
    cluster.up()
    wait_for_alarm(cluster, "archived without some lost data")
    cluster.down()
    for page in pages:
        page.mend()
    cluster.reconfigure(settings={} if by_hand else ARCHIVE)
    cluster.up()
    if by_hand:
        archive(cluster, pair)
    wait_until_archived(cluster)
    assert_each_has_the_dump(cluster, pair, record)


def test_a_run_that_saved_a_dump_before_the_archive_was_on_is_archived_while_it_goes_on(running):
    cluster = running(**PATIENT)
    pair = folders(cluster)
    record, _ = save_a_dump(cluster)
    cluster.pluck("down", "--keep-run")
    cluster.reconfigure(settings=SHORT_VOLUMES)
    cluster.up()
    save(cluster, "later", 2)
    eventually(lambda: cluster.status()["archived"] == 3, "all three records to be archived")
    eventually(lambda: not blobs.packs(cluster, 1), "their packs to go")
    assert_each_has_the_dump(cluster, pair, record)
    cluster.stop_run()
    wait_until_archived(cluster)


def test_a_lost_page_that_accepted_a_dump_holds_up_no_volume(archiving):
    cluster, pair = archiving(**PATIENT)
    save(cluster, "early", 1)
    record, pages = save_a_dump(cluster)
    save(cluster, "late", 1)
    with_storage_down(cluster, blobs.Blob.destroy, pages[:1])
    cluster.stop_run()
    wait_for_alarm(cluster, "archived without some lost data")
    eventually(lambda: cluster.status()["archived"] == 3, "all three records to be archived")
    archive(cluster, pair, "--accept-losses")
    wait_until_archived(cluster)
    assert_each_has_the_dump(cluster, pair, record)


def test_a_release_frees_a_run_that_the_archive_could_not(archiving):
    cluster, pair = archiving()
    save(cluster, "key", 3)
    blobs.wait_for_third_copies(cluster)
    lost = blobs.page_with(cluster, "key1")
    with_storage_down(cluster, blobs.Blob.destroy, [lost])
    cluster.stop_run()
    wait_for_alarm(cluster, "archived without some lost data")
    for folder in "xy":
        cluster.pluck("export", "--run", 1, folder, expect=1)
    (report,) = cluster.objects("release", "--run", 1, "--accept-losses", "--same-filesystem", *"xy")
    assert report["released"] and report["records_checked"]
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")
    assert len(cluster.objects("get", "--run", 1, 1)) == 1
    wait_for_alarm(cluster, "archived without some lost data")  # The page still keeps the log.
    archive(cluster, pair, "--accept-losses")
    eventually(lambda: min(blobs.pages(cluster), default=0) > lost.page + 1, "the log to be freed")


@pytest.mark.parametrize("freed_by", ["archivers", "archive", "release"])
def test_a_pack_that_returns_after_its_loss_was_accepted_is_kept(running, freed_by):
    cluster = running(**SMALL)
    pair = folders(cluster)
    save(cluster, "key", 3)
    cluster.stop_run()
    get = "get", "--run", 1, "1-3"
    records = cluster.objects(*get)
    cluster.reconfigure(settings=ARCHIVE if freed_by == "archivers" else {})
    cluster.down()
    lost = logged_packs(cluster)[0]
    file = lost.places[0][0]
    backup = file.read_bytes()
    lost.destroy()
    cluster.up()
    if freed_by == "archivers":
        wait_for_alarm(cluster, "archived without some lost data")
    for folder in pair if freed_by == "release" else ():
        cluster.pluck("export", "--run", 1, folder, expect=1)

    def accept():
        command = "release" if freed_by == "release" else "archive"
        cluster.pluck(command, "--run", 1, "--accept-losses", "--same-filesystem", *pair)
        eventually(lambda: not list(cluster.root.glob("state/*/blobs/run1-*")), "the packs to go")

    accept()
    if freed_by == "archive":
        file.write_bytes(backup)
    else:
        with_storage_down(cluster, file.write_bytes, [backup])
    wait_for_alarm(cluster, "came back after its loss was accepted")

    def has_two_copies():
        packs = blobs.packs(cluster, 1)
        return lost.name in {pack.name for pack in packs} and all(len(pack.holders()) > 1 for pack in packs)

    eventually(has_two_copies, "repair")
    accept()
    for folder in () if freed_by == "release" else pair:
        assert lost.name in blobs_in(folder)
        assert cluster.objects(*get, "--archive", folder) == records


def test_a_pack_that_returns_is_archived_though_the_folders_have_moved(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    records = cluster.objects(*(get := ("get", "--run", 1, "1-3")))
    cluster.down()
    lost = logged_packs(cluster)[0]
    file = lost.places[0][0]
    backup = file.read_bytes()
    lost.destroy()
    cluster.up()
    archive(cluster, pair := folders(cluster), "--accept-losses")
    await_freed(cluster, pair[0], 1)
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")
    with_storage_down(cluster, file.write_bytes, [backup])
    wait_for_alarm(cluster, "came back after its loss was accepted")
    moved = [folder.rename(f"{folder}-moved") for folder in pair]
    archive(cluster, moved, "--accept-losses")
    for folder in moved:
        assert lost.name in set(blobs_in(folder))
    are_the_same = cluster.objects(*get) == records
    assert are_the_same


def test_moved_folders_are_noted_for_a_released_run_behind_one_that_stays(running):
    cluster = running(**SMALL)
    save(cluster, "stays", 1)
    start_next_in_new_files(cluster)
    save(cluster, "released", 60)
    start_next_in_new_files(cluster)
    release(cluster, 2)
    archive(cluster, pair := folders(cluster), run=2)
    wait_until_freed(cluster, "released30")
    archive(cluster, [folder.rename(f"{folder}-moved") for folder in pair], run=2)
    assert len(cluster.objects("list", "--run", 2)) == 60


def test_moved_folders_get_no_empty_supplement_for_a_released_runs_page(running):
    cluster = running(**SMALL)
    save(cluster, "stays", 1)
    start_next_in_new_files(cluster)
    save(cluster, "released", 40)
    start_next_in_new_files(cluster)
    cluster.down()
    lost = blobs.pages(cluster)[blobs.page_with(cluster, "released20").page]
    file = lost.places[0][0]
    backup = file.read_bytes()
    lost.destroy()
    cluster.up()
    for folder in "xy":
        cluster.pluck("export", "--run", 2, folder, expect=1)
    cluster.pluck("release", "--run", 2, "--accept-losses", "--same-filesystem", *"xy")
    archive(cluster, pair := folders(cluster), "--accept-losses", run=2)
    wait_until_freed(cluster, "released10")
    (before,) = cluster.objects("runs", "--archive", pair[0], expect=None)
    with_storage_down(cluster, file.write_bytes, [backup])
    time.sleep(GOSSIP_S)
    moved = [folder.rename(f"{folder}-moved") for folder in pair]
    archive(cluster, moved, "--accept-losses", run=2, expect=None)
    (after,) = cluster.objects("runs", "--archive", moved[0], expect=None)
    assert after["saved"] >= before["saved"] > 30


def test_a_page_that_returns_after_its_loss_was_accepted_gives_its_record_back(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    records = cluster.objects(*(get := ("get", "--run", 1, "1-3")))
    cluster.down()
    lost = blobs.page_with(cluster, "key1")
    files = {blob.places[0][0] for blob in (lost, *blobs.packs(cluster, 1))}
    backup = {file: file.read_bytes() for file in files}
    freed = files_to_be_freed(cluster, [lost], "key")
    lost.destroy()
    cluster.up()
    archive(cluster, pair := folders(cluster), "--accept-losses")
    wait_until_gone(freed)
    with_storage_down(cluster, lambda file: file.write_bytes(backup[file]), files)
    eventually(lambda: min(blobs.pages(cluster)) >= lost.page, "the archived pages to go again")
    assert min(blobs.pages(cluster)) == lost.page
    assert cluster.objects(*get) == records
    archive(cluster, pair, "--accept-losses")
    eventually(lambda: min(blobs.pages(cluster)) > lost.page, "the page to go, now that it is archived")
    for source in ((), *(("--archive", folder) for folder in pair)):
        assert cluster.objects(*get, *source) == records


@open_bug(1464, "a dump whose record was given up and comes back gets no volume")
def test_a_dump_whose_record_returns_after_its_loss_was_accepted_is_archived(running):
    cluster = running(**PATIENT)
    record, pages = save_a_dump(cluster)
    save(cluster, "late", 2)
    cluster.stop_run()
    cluster.down()
    lost = blobs.pages(cluster)[pages[-1].page]
    files = {file for blob in (lost, *blobs.packs(cluster, 1)) for file, _ in blob.places}
    backup = {file: file.read_bytes() for file in files}
    lost.destroy()
    cluster.up()
    archive(cluster, pair := folders(cluster), "--accept-losses")
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")
    with_storage_down(cluster, lambda file: file.write_bytes(backup[file]), files)
    repeated = archive(cluster, pair, "--accept-losses", expect=None)
    with known_bug():
        assert "neither folder has the dump" not in repeated.stderr
    assert_each_has_the_dump(cluster, pair, record)


def overlapping_runs(running):
    """It is down. Run 1's record is saved in run 2. Also gives the pages from the roll until then."""
    cluster = running(**SMALL)
    client = cluster.client([decision("early", now() + 3 * SECOND, send=0)])
    eventually(lambda: client.heard("accepted"), "its acceptance")
    before = max(blobs.pages(cluster))
    cluster.pluck("run", "roll")
    save(cluster, "next", 1)
    assert [outcome.result for outcome in client.finish()] == ["saved"]
    eventually(lambda: cluster.objects("runs")[0]["phase"] == "stopped", "run 1 to stop")
    shared = range(before + 1, max(blobs.pages(cluster)) + 1)
    save(cluster, "late", 6)
    cluster.stop_run()
    records = {run: cluster.objects("get", "--run", run, "--from", 1) for run in (1, 2)}
    cluster.down()
    return cluster, records, [page for number, page in blobs.pages(cluster).items() if number in shared]


def assert_return_gives_records_back(cluster, pair, records, lost, order, expect=0):
    """The cluster is down. The runs are archived without those pages, and again with them, in that order."""
    files = {blob.places[0][0] for blob in (*lost, *blobs.packs(cluster, 1), *blobs.packs(cluster, 2))}
    backup = {file: file.read_bytes() for file in files}
    freed = files_to_be_freed(cluster, lost, "late")
    for page in lost:
        page.destroy()
    cluster.up()
    for run in sorted(order, reverse=True):
        archive(cluster, pair, "--accept-losses", run=run)
    wait_until_gone(freed)
    with_storage_down(cluster, lambda file: file.write_bytes(backup[file]), files)
    for run in order:
        time.sleep(GOSSIP_S)
        archive(cluster, pair, "--accept-losses", run=run)
    for run in order:
        got = cluster.objects("get", "--run", run, "--from", 1, "--archive", pair[0], expect=expect)
        are_the_same = got == records[run]
        assert are_the_same


@pytest.mark.parametrize(
    "order", [(1, 2), (2, 1), (1,)], ids=["in order", "from the last", "the last was archived whole"]
)
def test_pages_of_a_roll_that_return_give_both_runs_their_records_back(running, order):
    cluster, records, lost = overlapping_runs(running)
    pair = folders(cluster)
    if 2 not in order:
        cluster.up()
        archive(cluster, pair, run=2)
        cluster.down()
        numbers = {page.page for page in lost}
        lost = [page for page in blobs.stored_blobs(cluster) if page.page in numbers]
    assert_return_gives_records_back(cluster, pair, records, lost, order)


@pytest.mark.parametrize("apart", [False, True], ids=["among others", "in a file of their own"])
def test_so_do_those_from_before_a_roll_with_which_the_next_runs_volume_begins(running, apart):
    """If no page of the run before is left, they all pass for idle ones."""
    cluster = running(**SMALL)
    save(cluster, "lost", 12)
    cluster.pluck("run", "roll")
    eventually(lambda: cluster.objects("runs")[0]["phase"] == "stopped", "run 1 to stop")
    if apart:
        restart = cluster.kill("storage-0")
    last = max(blobs.pages(cluster))
    if apart:
        restart()  # Each process begins a file.
        cluster.wait_until_healthy()
    save(cluster, "late", 6)
    cluster.stop_run()
    records = {run: cluster.objects("get", "--run", run, "--from", 1) for run in (1, 2)}
    cluster.down()
    lost = [page for number, page in blobs.pages(cluster).items() if number <= last]
    # The volumes go on listing the runs' settings as lost.
    assert_return_gives_records_back(cluster, folders(cluster), records, lost, (2, 1), expect=None)


def test_a_run_is_archived_though_its_first_pages_were_given_up_with_the_run_before(running):
    cluster, _, lost = overlapping_runs(running)
    for page in lost:
        page.destroy()
    cluster.up()
    archive(cluster, pair := folders(cluster), "--accept-losses")
    time.sleep(SMALL["detector"].buffer_s + 2 + GOSSIP_S)  # Until then its pages are kept for retries.
    archive(cluster, pair, "--accept-losses", run=2)
    listed = cluster.objects("list", "--run", 2, "--archive", pair[0], expect=None)
    assert {f"late{n}" for n in range(6)} <= {record["key"] for record in listed}


def test_the_command_writes_nothing_of_a_run_that_is_the_archivers(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    cluster.stop_run()
    wait_until_archived(cluster)
    restart = cluster.kill("archiver-0")
    shutil.rmtree(pair[0])
    pair[0].mkdir()
    cluster.start_run()
    save(cluster, "first", 1)
    eventually(lambda: cluster.status()["archive"]["waiting_volumes"], "a cut")
    save(cluster, "second", 2)
    cluster.stop_run()
    assert "by itself" in archive(cluster, pair, "--new-folder", pair[0], run=2, expect=1).stderr
    assert not list(cluster.root.glob("[ab]/run-000002/*"))
    restart()
    wait_until_archived(cluster, 2)
    assert_each_has_all(cluster, pair, 2)
    assert sum(manifest(volume)["records"] for volume in volumes(pair[1], 2)) == 3
