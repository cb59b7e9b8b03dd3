"""Storage folders and exports of earlier format versions open whole."""

import os
import shutil

import pytest

from checker.records import check_record
from harness import blobs, stored_archive
from harness.archives import archive, folders
from harness.archives import contents as archived_files
from harness.client import decision
from harness.exports import comparable, exported, manifest
from harness.folders import back_up, contents, put_in_place
from harness.histories import STORAGE, put_all_in_place, salvage, start_in_doubt
from harness.last_release import installed, last_release
from harness.stored_cluster import GOLDEN, LAYOUT, VERSION_1, VERSIONS, answers, install
from harness.waiting import eventually

FOREIGN = GOLDEN / "cluster.1" / "disk"


@pytest.fixture
def upgraded(configured):
    cluster = configured(**LAYOUT)
    install(cluster)
    return cluster


def files_of(cluster, pattern):
    return [
        file for name in cluster.names("storage") for file in (cluster.folder(name) / "blobs").glob(pattern)
    ]


def cut_down(got, earlier):
    """Without the keys that later versions have added."""
    if isinstance(earlier, dict):
        return {key: cut_down(got[key], value) for key, value in earlier.items()}
    if isinstance(earlier, list):
        return [cut_down(*pair) for pair in zip(got, earlier, strict=True)]
    return got


def assert_has(got, earlier):
    assert cut_down(got, earlier) == earlier


def assert_has_earlier_records(cluster, stored=VERSION_1):
    for run, lines in answers(stored)["list"].items():
        assert_has(cluster.objects("list", "--run", run)[: len(lines)], lines)
    for run, records in answers(stored)["get"].items():
        assert_has(cluster.objects("get", "--run", run, f"1-{len(records)}"), records)


@pytest.mark.parametrize("stored", VERSIONS, ids=lambda stored: stored.suffix[1:])
def test_every_command_works_on_the_runs_of_an_earlier_version(configured, stored):
    cluster = configured(**LAYOUT)
    install(cluster, stored)
    cluster.up()
    assert_has_earlier_records(cluster, stored)
    assert [record["complete"] for record in cluster.read_run(2).records] == [True, False, True]
    assert "released" in cluster.pluck("get", "--run", 1, 1, expect=1).stderr
    for run, lines in answers(stored)["livetime"].items():
        assert_has(cluster.objects("livetime", "--run", run), lines)

    (outcome,) = cluster.submit(decision("into the open run", modules="all"))
    assert outcome.trigger == (3, 3)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert cluster.verifies(2) and cluster.verifies(3)

    # The export of run 3 is resumed. That of run 2 must equal a new one, and counts as a copy.
    for run in (2, 3):
        records = comparable(cluster.read_run(run).records)
        for folder in ("export", "new"):
            cluster.pluck("export", "--run", run, folder)
            assert exported(cluster.root / folder, run) == records
    assert manifest(cluster.root / "export", 3)["files"][0] == manifest(stored / "export", 3)["files"][0]
    shutil.copytree(stored / "export", cluster.root / "untouched")
    cluster.pluck("release", "--run", 2, "--same-filesystem", "untouched", "new")
    cluster.pluck("release", "--run", 3, "--same-filesystem", "export", "new")
    eventually(lambda: not files_of(cluster, "run*") + files_of(cluster, "orders-*"), "the old files to go")

    cluster.down()
    cluster.up()
    assert cluster.start_run() == 4
    check_record(cluster.record(*cluster.submit(decision("new", modules="all"))), cluster.detector)
    assert cluster.verifies(4)


@pytest.mark.parametrize("stored", stored_archive.VERSIONS, ids=lambda stored: stored.suffix[1:])
def test_an_archive_a_freed_log_and_dumps_of_an_earlier_version(configured, stored):
    cluster, said = configured(**stored_archive.LAYOUT), answers(stored)
    install(cluster, stored)
    pair = folders(cluster)
    cluster.up()
    assert [outcome.trigger for outcome in cluster.submit(*said["unsaved"][2])] == [(2, 3)]
    assert [outcome.trigger for outcome in cluster.submit(decision("new"))] == [(2, 4)]
    history = cluster.objects("history")
    for entry in (entry for entry in said["history"][0] if entry["kind"] == "command"):
        assert entry in [cut_down(each, entry) for each in history]

    def assert_reads_all(*source):
        for run, lines in said["list"].items():
            assert_has(cluster.objects("list", "--run", run, "--decisions", *source)[: len(lines)], lines)
            assert_has(cluster.objects("get", "--run", run, f"1-{len(lines)}", *source), said["get"][run])
            cluster.pluck("verify", "--run", run, *source)
        assert_has(cluster.objects("livetime", "--run", 1, *source), said["livetime"][1])
        (drained,) = cluster.objects("get", "--run", 2, 3, *source)
        check_record(drained, cluster.detector)
        assert drained["complete"] and drained["dump"]

    cluster.wait_for_two_copies()
    assert_reads_all()
    cluster.stop_run()
    eventually(lambda: not blobs.packs(cluster, 2), "run 2 to be freed")
    eventually(lambda: cluster.objects("runs")[1]["samples"] == "archived", "all of it to be archived")
    for source in ((), *(("--archive", folder) for folder in pair)):
        assert_reads_all(*source)
    retried = cluster.submit(*(line["decision"] for line in said["list"][1]))
    assert [outcome.trigger for outcome in retried] == [(1, 1), (1, 2), (1, 3)]

    # A folder that has lost the run gets the same files again.
    shutil.rmtree(pair[1] / "run-000001")
    archive(cluster, pair)
    for folder in pair:
        assert archived_files(stored / "a").items() <= archived_files(folder).items()


def test_the_last_release_uses_no_run_number_twice_after_going_back_by_the_backup(running):
    with installed(last_release()):
        cluster = running(**LAYOUT)
        cluster.down()
    backups = {name: back_up(cluster, name) for name in STORAGE}
    cluster.up()
    used = cluster.start_run()
    cluster.down()
    put_all_in_place(cluster, backups)
    with installed(last_release()):
        start_in_doubt(cluster)
        salvage(cluster)
        assert cluster.start_run() > used


def test_the_pages_of_version_1_get_a_third_copy(upgraded):
    cluster = upgraded
    cluster.up()
    cluster.down()
    cluster.wipe("storage-0", "storage-1")
    cluster.up()
    # Otherwise `list` may hear of the samples that those disks took with them, also from a trigger node.
    cluster.kill("monitor-0")
    cluster.kill(*cluster.names("trigger"))()
    for run, lines in answers()["list"].items():
        assert_has(cluster.objects("list", "--run", run)[: len(lines)], lines)


def test_a_foreign_folder_of_version_1_stops_the_upgrade_and_nothing_changes(upgraded):
    cluster = upgraded
    put_in_place(cluster, "storage-2", FOREIGN)
    folders = [cluster.folder(name) / "blobs" for name in cluster.names("storage")]
    before = list(map(contents, folders))
    errors = cluster.pluck("up", "--detach", "--timeout", 8, expect=1).stderr
    assert "do not belong together: the log on storage-2 is not part of" in errors
    assert list(map(contents, folders)) == before

    cluster.down()
    cluster.wipe("storage-2")
    cluster.up()
    assert_has_earlier_records(cluster)


def test_after_the_upgrade_its_own_old_folder_is_taken_back_and_a_foreign_one_is_not(upgraded):
    cluster = upgraded
    cluster.up()
    restart = cluster.kill("storage-2")
    put_in_place(cluster, "storage-2", FOREIGN)
    restart()
    eventually(lambda: any("is refused" in alarm for alarm in cluster.alarms_of("storage-2")), "an alarm")
    assert contents(cluster.folder("storage-2") / "blobs") == contents(FOREIGN)

    restart = cluster.kill("storage-2")
    put_in_place(cluster, "storage-2", VERSION_1 / "storage-2")
    restart()
    eventually(lambda: list((cluster.folder("storage-2") / "blobs").glob("stamp-*")), "a stamp")
    cluster.wait_for_two_copies()
    assert_has_earlier_records(cluster)
    assert cluster.verifies(2)


@pytest.mark.parametrize("keeps_opening_page", [False, True])
@pytest.mark.parametrize("whose", ["own", "foreign"])
def test_a_folder_with_packs_and_no_page_is_adopted_if_the_log_names_their_builder(
    upgraded, whose, keeps_opening_page
):
    cluster = upgraded
    if whose == "foreign":
        put_in_place(cluster, "storage-2", FOREIGN)
    folder = cluster.folder("storage-2") / "blobs"
    for file in folder.glob("pages-*"):
        if keeps_opening_page:
            os.truncate(file, 4096)
        else:
            file.unlink()
    before = contents(folder)
    assert list(folder.glob("run*"))
    cluster.up()

    def refusals():
        return [alarm for alarm in cluster.alarms_of("storage-2") if "is refused" in alarm]

    eventually(lambda: refusals() or list(folder.glob("stamp-*")), "a leader's verdict")
    assert bool(refusals()) == (contents(folder) == before) == (whose == "foreign")
    assert_has_earlier_records(cluster)
