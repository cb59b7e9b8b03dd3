"""A file that cannot be read is not lost: nothing is deleted, given up or called missing for it."""

import fcntl
import json
import shutil
import signal

import pytest

from harness import blobs
from harness.archivers import ARCHIVE, await_freed
from harness.archives import archive, contents, faults, flip, folders, volumes
from harness.disks import FailingDisk
from harness.histories import SMALL, save
from harness.waiting import PATIENCE_S, eventually


@pytest.fixture
def freed(running):
    """A cluster whose run 1 is only in the two folders, with its log."""
    cluster = running(**SMALL)
    save(cluster, "key", 6)
    cluster.stop_run()
    archive(cluster, pair := folders(cluster))
    await_freed(cluster, pair[0], 1)
    return cluster, pair


def test_read_errors_delete_no_packs_of_a_volume_that_lists_a_loss(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.wait_for_two_copies()
    cluster.down()
    (lost := blobs.packs(cluster, 1)[0]).destroy()
    a, b = folders(cluster)
    cluster.reconfigure(settings=ARCHIVE)
    cluster.up()
    eventually(lambda: all(pack.name == lost.name for pack in blobs.packs(cluster, 1)), "the rest to go")
    cluster.kill("archiver-0")
    whole = contents(a)
    for sound_reads in range(8):
        shutil.rmtree(b / "run-000001")
        errors = faults(unreadable=f"{a}/*/@(manifest.json|packs-*)", readable=sound_reads)
        archive(cluster, (a, b), env=errors, expect=None)
        assert contents(a) == whole
    archive(cluster, (a, b), "--accept-losses")
    assert contents(a) == contents(b) == whole


def test_a_mending_that_fails_deletes_nothing(freed):
    cluster, (a, b) = freed
    whole = contents(a)
    for sound_reads in range(8):
        shutil.rmtree(b / "run-000001")
        archive(
            cluster, (a, b), env=faults(unreadable=f"{a}/*/manifest.json", readable=sound_reads), expect=None
        )
        assert contents(a) == whole
        (b / "run-000001").mkdir(exist_ok=True)

    shutil.rmtree(b / "run-000001")
    flip(volumes(a)[0] / "manifest.json", 100)
    archive(cluster, (a, b), expect=1)
    flip(volumes(a)[0] / "manifest.json", 100)
    archive(cluster, (a, b))
    assert contents(a) == contents(b) == whole


def test_readers_call_nothing_lost_that_they_cannot_read(freed):
    cluster, (a, _) = freed
    errors = faults(unreadable=f"{a}/*/packs-*")
    records = cluster.objects("get", "1-6")
    assert cluster.objects("get", "1-6", env=errors) == records
    done = cluster.pluck("get", "--archive", a, "1-6", "--json", env=errors, expect=1)
    assert "Input/output error" in done.stderr and "lost" not in done.stdout


def test_a_file_with_a_bad_block_is_mended_from_the_other_folder(freed):
    cluster, (a, b) = freed
    whole = contents(a)
    (volume,) = volumes(a)
    errors = faults(unreadable=f"{volume}/!(manifest.json)")
    assert json.loads(archive(cluster, (a, b), "--json", env=errors).stdout)["mended"] == len(whole) - 1
    assert contents(a) == whole


def test_a_manifest_with_a_bad_block_is_mended_from_the_other_folder(freed):
    cluster, (a, b) = freed
    whole = contents(a)
    done = archive(cluster, (a, b), env=faults(unreadable=f"{cluster.root}/*/manifest.json"), expect=1)
    assert "Input/output error" in done.stderr
    for folder in (a, b):
        errors = faults(unreadable=f"{folder}/*/manifest.json")
        assert json.loads(archive(cluster, (a, b), "--json", env=errors).stdout)["mended"] == 1
    assert contents(a) == contents(b) == whole


def test_a_folder_verifies_although_it_has_gone_read_only_or_a_file_is_leased(freed, cleanup):
    cluster, (a, _) = freed
    disk = FailingDisk(cluster.root)
    with disk.fault("aborted"):
        cluster.pluck("verify", "--archive", a, env=disk.env)

    cleanup.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
    with open(next(a.glob("*/*/packs-*"))) as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        verify = cluster.spawn("verify", "--archive", a)
        eventually(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the lease to be asked for")
    assert verify.wait(PATIENCE_S) == 0
