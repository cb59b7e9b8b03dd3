"""Readers, retries and commands answer rightly about what has left the storage nodes."""

import subprocess
import threading

from harness import blobs
from harness.archivers import (
    SHORT_VOLUMES,
    await_freed,
    wait_for_alarm,
    wait_until_archived,
    with_storage_down,
)
from harness.archives import archive, finished_volumes, folders
from harness.client import decision
from harness.folders import back_up
from harness.freeing import files_to_be_freed, wait_until_freed, wait_until_gone
from harness.histories import (
    SMALL,
    STORAGE,
    back_up_all,
    cut_power,
    put_all_in_place,
    salvage,
    save,
    start_in_doubt,
)
from harness.known_bugs import known_bug, open_bug
from harness.last_release import installed, release_2f0afab
from harness.waiting import PATIENCE_S, eventually


def test_a_reader_whose_run_was_freed_under_it_waits_for_a_leaders_word(running):
    cluster = running(**SMALL)

    def has_more_than_a_reader_fetches_ahead():
        cluster.pluck("pulse", "--hz", 3000, "--count", 10_000, expect=None)
        return cluster.status()["saved"] >= 30_000

    eventually(has_more_than_a_reader_fetches_ahead, "a long log")
    cluster.stop_run()
    saved = cluster.objects("runs")[0]["saved"]
    reader = cluster.spawn("list", "--run", 1, "--json", stdout=subprocess.PIPE)
    assert reader.stdout.readline()
    archive(cluster, pair := folders(cluster))
    await_freed(cluster, pair[0], 1)
    (thaw := threading.Timer(4, cluster.pause(*cluster.names("trigger")))).start()
    rest = reader.stdout.readlines()
    thaw.join()
    assert 1 + len(rest) == saved and reader.wait(PATIENCE_S) == 0


def test_a_pack_that_returns_is_kept_if_its_loss_was_accepted_before_the_upgrade(running):
    with installed(release_2f0afab()):
        cluster = running(**SMALL)
        save(cluster, "key", 3)
        cluster.stop_run()
        cluster.down()
        backup = {file: file.read_bytes() for file in cluster.root.glob("state/*/blobs/run1-*")}
        for file in backup:
            file.unlink()
        cluster.up()
        archive(cluster, pair := folders(cluster), "--accept-losses")
        cluster.down()
    cluster.up()
    with_storage_down(cluster, lambda file: file.write_bytes(backup[file]), backup)
    wait_for_alarm(cluster, "after an earlier version freed it")
    archive(cluster, pair, "--accept-losses")
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go, now that they are archived")
    assert cluster.verifies(1)


def test_a_page_that_returns_is_kept_if_its_loss_was_accepted_before_the_upgrade(running):
    with installed(release_2f0afab()):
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
        cluster.down()
    cluster.up()
    with_storage_down(cluster, lambda file: file.write_bytes(backup[file]), files)
    wait_for_alarm(cluster, "after an earlier version freed it")
    archive(cluster, pair, "--accept-losses")
    eventually(lambda: min(blobs.pages(cluster)) > lost.page, "the pages to go, now that they are archived")
    for source in ((), *(("--archive", folder) for folder in pair)):
        assert cluster.objects(*get, *source) == records


def test_what_an_earlier_release_freed_is_answered_for_while_a_storage_node_is_down(running):
    with installed(release_2f0afab()):
        cluster = running(**SMALL)
        assert cluster.results(line := decision("old", modules="all")) == ["saved"]
        cluster.stop_run()
        archive(cluster, folders(cluster))
        wait_until_freed(cluster, "old")
        cluster.down()
    cluster.up()
    cluster.kill("storage-0")
    (outcome,) = cluster.submit(line, timeout=PATIENCE_S)
    assert outcome.trigger == (1, 1) and cluster.record(outcome)["complete"]


def with_a_folder_away(configured):
    """From the start, so that no volume is archived. Also gives both folders, and where the second is."""
    cluster = configured(settings=SHORT_VOLUMES, **SMALL)
    pair = folders(cluster)
    away = pair[1].rename(cluster.root / "away")
    cluster.up()
    cluster.start_run()
    return cluster, pair, away


def test_a_restored_run_is_not_archived_twice(configured):
    cluster, pair, away = with_a_folder_away(configured)
    save(cluster, "early", 1)
    eventually(lambda: cluster.status()["archive"]["waiting_volumes"], "a cut")
    save(cluster, "late", 1)
    backups = back_up_all(cluster)
    away.rename(pair[1])
    wait_until_archived(cluster)
    cluster.down()
    cluster.reconfigure(settings={})
    put_all_in_place(cluster, backups)
    start_in_doubt(cluster)
    salvage(cluster)
    archive(cluster, pair)
    (run,) = cluster.objects("runs", "--archive", pair[0])
    assert run["saved"] == 2 and cluster.verifies(1)


def restore_what_the_last_release_archived_as_a_single_volume(configured, settings):
    with installed(release_2f0afab()):
        cluster, pair, away = with_a_folder_away(configured)
        save(cluster, "early", 1)
        eventually(lambda: cluster.status()["archive"]["waiting_volumes"], "a cut")
        save(cluster, "late", 1)
        cluster.down()
        away.rename(pair[1])
        cluster.reconfigure(settings={})
        cluster.up()
        backups = back_up_all(cluster)
        archive(cluster, pair)
        assert len(finished_volumes(pair[0], 1)) == 1
        cluster.down()
    cluster.reconfigure(settings=settings)
    put_all_in_place(cluster, backups)
    start_in_doubt(cluster)
    salvage(cluster)
    return cluster, pair


def test_nor_is_one_that_the_last_release_archived_as_a_single_volume(configured):
    cluster, pair = restore_what_the_last_release_archived_as_a_single_volume(configured, {})
    archive(cluster, pair)
    (run,) = cluster.objects("runs", "--archive", pair[0])
    assert run["saved"] == 2 and cluster.verifies(1)


def test_nor_are_its_records_counted_twice_once_the_archivers_have_cut_it_up(configured):
    cluster, pair = restore_what_the_last_release_archived_as_a_single_volume(configured, SHORT_VOLUMES)
    wait_until_archived(cluster)
    (run,) = cluster.objects("runs", "--archive", pair[0])
    assert run["saved"] == 2


def test_a_run_is_not_freed_against_a_namesake_volume_of_an_abandoned_history(archiving):
    with installed(release_2f0afab()):  # Its command takes all of a run that waits for volume 1.
        cluster, pair = archiving(SHORT_VOLUMES)
        cluster.stop_run()
        (obstacle := pair[0] / "run-000002").touch()
        cluster.start_run()
        save(cluster, "key", 1)
        log = cluster.folder("logs") / "archiver-0.log"
        eventually(lambda: "volume 1 of run 2 is not" in log.read_text(), "a try at the closed volume")
        cluster.kill("archiver-0")
        obstacle.unlink()
        backups = {name: back_up(cluster, name) for name in STORAGE}
        cluster.stop_run()
        archive(cluster, pair, "-c", cluster.other_file(settings={}), run=2, expect=1)
        assert finished_volumes(pair[0], 2)
        cluster.down()
    cluster.reconfigure(settings={})
    put_all_in_place(cluster, backups)
    start_in_doubt(cluster)
    salvage(cluster)
    assert "a history that was given up" in archive(cluster, pair, "--accept-losses", run=2, expect=1).stderr
    for folder in pair:
        (folder / "run-000002").rename(cluster.root / f"abandoned-{folder.name}")
    archive(cluster, pair, "--accept-losses", run=2)
    eventually(lambda: not blobs.packs(cluster, 2), "the packs to go")
    assert [record["complete"] for record in cluster.objects("get", "--run", 2, 1)] == [True]


def retry_after_a_restart(cluster, line):
    cut_power(cluster)
    cluster.up()
    (outcome,) = cluster.submit(line, timeout=PATIENCE_S)
    return outcome.result


@open_bug(1243, "a dump's retry needs its run's ordinary volumes")
def test_a_dumps_retry_needs_only_its_own_volume(archiving):
    cluster, pair = archiving()
    dump = decision("supernova", modules="all", dump=True)
    assert cluster.results(dump) == ["saved"]
    cluster.pluck("run", "roll")
    wait_until_archived(cluster)
    cluster.stop_run()
    wait_until_freed(cluster, dump["key"])
    for folder in pair:
        for volume in finished_volumes(folder):
            volume.rename(cluster.root / f"{folder.name}-{volume.name}")
    result = retry_after_a_restart(cluster, dump)
    with known_bug():
        assert result == "saved"
