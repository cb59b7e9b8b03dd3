"""Readers, retries and commands answer rightly about what has left the storage nodes."""

import subprocess
import threading

from harness.archives import archive, finished_volumes, folders
from harness.client import decision
from harness.freeing import wait_until_freed
from harness.histories import SMALL, back_up_all, cut_power, put_all_in_place, salvage, save, start_in_doubt
from harness.known_bugs import known_bug, open_bug
from harness.last_release import installed, last_release
from harness.waiting import PATIENCE_S, eventually
from test_archivers import SHORT_VOLUMES, archiving, wait_until_archived  # noqa: F401
from test_freed_log import await_freed
from test_only_verified_data_is_freed import with_storage_down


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


@open_bug(1241, "packs that return are deleted if an earlier release accepted their loss")
def test_a_pack_that_returns_is_kept_if_its_loss_was_accepted_before_the_upgrade(running):
    with installed(last_release()):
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
    archive(cluster, pair, "--accept-losses")
    with known_bug():
        assert cluster.verifies(1)


@open_bug(1242, "after a restore, `pluck archive` writes a run's records a second time")
def test_a_restored_run_is_not_archived_twice(archiving):  # noqa: F811
    cluster, pair = archiving(SHORT_VOLUMES)
    away = pair[1].rename(cluster.root / "away")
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
    with known_bug():
        assert run["saved"] == 2


def retry_after_a_restart(cluster, line):
    cut_power(cluster)
    cluster.up()
    (outcome,) = cluster.submit(line, timeout=PATIENCE_S)
    return outcome.result


@open_bug(1243, "a dump's retry needs its run's ordinary volumes")
def test_a_dumps_retry_needs_only_its_own_volume(archiving):  # noqa: F811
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
