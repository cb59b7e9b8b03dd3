"""Nothing from another cluster, or from this one's past, is obeyed."""

import fcntl
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from checker.detector import Detector
from harness.client import decision
from harness.cluster import BINARY
from harness.exports import comparable, exported, manifest
from harness.folders import back_up, contents, put_in_place
from harness.waiting import PATIENCE_S, eventually

SMALL = {"detector": Detector(modules=2, buffer_s=2), "readouts": 1, "builders": 1}
STORAGE = ("storage-0", "storage-1", "storage-2")
# Longer than it takes storage nodes to compare what they hold, and to delete what they are told to.
GOSSIP_S = 3


def save(cluster, prefix, count=12):
    for n in range(count):
        assert cluster.results(decision(f"{prefix}{n}", modules="all")) == ["saved"]


def take_run(cluster, prefix):
    """Returns its records."""
    run = cluster.start_run()
    save(cluster, prefix)
    cluster.stop_run()
    return cluster.read_run(run).records


def release_arguments(cluster, run, folder):
    cluster.pluck("export", "--run", run, folder)
    shutil.copytree(cluster.root / folder, cluster.root / f"{folder}-copy")
    # The released version has no such option, and these tests must fail there for their own reasons.
    option = [
        word for word in cluster.pluck("release", "--help").stdout.split() if word == "--same-filesystem"
    ]
    return "release", "--run", run, *option[:1], folder, f"{folder}-copy"


def release(cluster, run, folder="export"):
    cluster.pluck(*release_arguments(cluster, run, folder))


def start_afresh(cluster, *down_options):
    cluster.pluck("down", *down_options)
    cluster.wipe(*STORAGE)
    cluster.up()


def restore(cluster, backups, *down_options):
    cluster.pluck("down", *down_options)
    for name, backup in backups.items():
        put_in_place(cluster, name, backup)
    cluster.up()


def back_up_all(cluster, *down_options):
    cluster.pluck("down", *down_options)
    backups = {name: back_up(cluster, name) for name in STORAGE}
    cluster.up()
    return backups


def restart_on(cluster, name, folder):
    restart = cluster.kill(name)
    put_in_place(cluster, name, folder)
    restart()


def assert_whole(cluster, run, records):
    assert cluster.read_run(run).records == records
    assert cluster.verifies(run)


def assert_refused(cluster, name, folder, cause):
    assert any(cause in alarm for alarm in cluster.alarms_of(name)), cluster.status()["alarms"]
    assert contents(cluster.folder(name) / "blobs") == contents(folder)


def refuse_to_start(cluster):
    """Returns what `up` says."""
    return cluster.pluck("up", "--detach", "--timeout", 8, expect=1).stderr


@pytest.fixture
def small(configured):
    def make():
        cluster = configured(**SMALL)
        cluster.up()
        return cluster

    return make


def test_the_folder_of_a_cluster_that_has_released_a_run_deletes_nothing(small):
    other, cluster = small(), small()
    take_run(other, "other")
    release(other, 1)
    take_run(other, "later")
    other.down()
    foreign = back_up(other, "storage-2")
    records = take_run(cluster, "own")

    restart_on(cluster, "storage-2", foreign)
    time.sleep(GOSSIP_S)
    assert cluster.objects("get", "--run", 1, "1-12") == records
    assert take_run(cluster, "meanwhile")
    assert_refused(cluster, "storage-2", foreign, "another cluster")

    restart = cluster.kill("storage-2")
    cluster.wipe("storage-2")
    restart()
    cluster.wait_until_healthy()
    cluster.wait_for_two_copies()
    assert_whole(cluster, 1, records)
    assert cluster.alarms_of("storage-2") == []


def test_the_folder_of_a_cluster_with_more_leaders_does_not_pass_for_the_end_of_the_log(small):
    other, cluster = small(), small()
    for _ in range(3):
        other.kill(other.leader())()
        other.wait_until_healthy()
    take_run(other, "other")
    other.down()
    foreign = back_up(other, "storage-2")
    records = take_run(cluster, "own")
    own = back_up(cluster, "storage-2")

    restart_on(cluster, "storage-2", foreign)
    time.sleep(GOSSIP_S)
    restore(cluster, {"storage-2": own})
    assert_whole(cluster, 1, records)

    restore(cluster, {"storage-2": foreign})
    assert cluster.objects("get", "--run", 1, "1-12") == records
    assert cluster.start_run() == 2
    assert_refused(cluster, "storage-2", foreign, "another cluster")


def test_one_own_folder_against_one_foreign_one_is_not_called_the_foreign_one(small):
    other, cluster = small(), small()
    take_run(other, "other")
    other.down()
    take_run(cluster, "own")
    cluster.down()
    put_in_place(cluster, "storage-0", back_up(other, "storage-0"))
    cluster.wipe("storage-1")
    errors = refuse_to_start(cluster)
    assert "cannot tell which" in errors and "storage-0" in errors and "storage-2" in errors


def test_folders_that_have_changed_nodes_stop_the_start_with_the_cause(small):
    cluster = small()
    records = take_run(cluster, "own")
    cluster.down()
    backups = [back_up(cluster, name) for name in STORAGE]
    for n, name in enumerate(STORAGE):
        put_in_place(cluster, name, backups[(n + 1) % 3])

    assert "the folder of storage-0 belongs to storage-1" in refuse_to_start(cluster)
    for n, name in enumerate(STORAGE):
        assert contents(cluster.folder(name) / "blobs") == contents(backups[(n + 1) % 3])
    restore(cluster, dict(zip(STORAGE, backups)))
    assert_whole(cluster, 1, records)


def test_a_reader_from_before_a_reset_deletes_nothing_and_is_told(small):
    cluster = small()
    take_run(cluster, "released")
    release(cluster, 1)
    cluster.start_run()
    save(cluster, "followed")
    script = (
        "import pluck\nfor record in pluck.Cluster().records(2, follow=True): print(record.key, flush=True)"
    )
    environment = {"PYTHONPATH": BINARY.parent / "python", "PLUCK_CONFIG": cluster.config}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", script], env=environment, **pipes) as reader:
        try:
            assert [reader.stdout.readline() for _ in range(12)] == [f"followed{n}\n" for n in range(12)]
            start_afresh(cluster, "--keep-run")
            assert cluster.start_run() == 1
            save(cluster, "new")
            time.sleep(GOSSIP_S)
            assert cluster.verifies(1)
            output, errors = reader.communicate(timeout=PATIENCE_S)
            assert (output, reader.returncode) == ("", 1) and "emptied or restored" in errors
        finally:
            reader.kill()


class HeldFile:
    """Whoever opens the file waits until this is left."""

    def __init__(self, path):
        self._file = os.open(path, os.O_RDONLY)
        fcntl.fcntl(self._file, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored
        fcntl.fcntl(self._file, fcntl.F_SETLEASE, fcntl.F_WRLCK)

    def __enter__(self):
        return self

    def __exit__(self, *error):
        os.close(self._file)

    def is_awaited(self):
        return fcntl.fcntl(self._file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


@pytest.mark.parametrize("replacement", ["emptied", "restored"])
def test_a_slow_release_does_not_reach_into_the_next_history(small, replacement):
    cluster = small()
    cluster.start_run()
    backups = back_up_all(cluster, "--keep-run")
    save(cluster, "old")
    cluster.stop_run()
    arguments = release_arguments(cluster, 1, "export")

    with HeldFile(cluster.root / "export-copy" / "run000001_000000.hdf5") as last_file:
        slow = cluster.spawn(*arguments, "--jobs", 1, stderr=subprocess.PIPE, text=True)
        eventually(last_file.is_awaited, "the release to reach its last file")
        if replacement == "emptied":
            start_afresh(cluster)
            cluster.start_run()
        else:
            restore(cluster, backups)
        save(cluster, "new")
        cluster.stop_run()
    errors = slow.communicate(timeout=PATIENCE_S)[1]
    assert slow.returncode == 1 and "emptied or restored" in errors
    assert len(cluster.read_run(1).records) == 12 and cluster.verifies(1)


def test_a_folder_from_before_a_restore_deletes_nothing(small):
    cluster = small()
    first = take_run(cluster, "first")
    backups = back_up_all(cluster)
    take_run(cluster, "abandoned")
    cluster.kill(cluster.leader())()
    release(cluster, 1, "one")
    release(cluster, 2, "two")
    take_run(cluster, "abandoned too")
    later = back_up(cluster, "storage-2")
    restore(cluster, backups)
    second = take_run(cluster, "second")

    restart_on(cluster, "storage-2", later)
    time.sleep(GOSSIP_S)
    for _ in ("now", "and after a restart"):
        assert cluster.objects("get", "--run", 2, "1-12") == second
        assert cluster.objects("get", "--run", 1, "1-12") == first
        assert_refused(cluster, "storage-2", later, "another history")
        restore(cluster, {})
    assert cluster.start_run() == 3


def test_an_export_is_resumed_after_a_restore_only_if_the_run_still_has_its_records(small):
    cluster = small()
    cluster.start_run()
    save(cluster, "common", 3)
    backups = back_up_all(cluster, "--keep-run")
    cluster.pluck("export", "--run", 1, "common")
    save(cluster, "abandoned", 3)
    cluster.pluck("export", "--run", 1, "abandoned")
    before = contents(cluster.root / "abandoned")
    restore(cluster, backups)
    save(cluster, "kept", 6)
    cluster.stop_run()

    assert "restored" in cluster.pluck("export", "--run", 1, "abandoned", expect=1).stderr
    assert contents(cluster.root / "abandoned") == before
    cluster.pluck("export", "--run", 1, "common")
    assert exported(cluster.root / "common") == comparable(cluster.read_run(1).records)
    assert len(manifest(cluster.root / "common")["run_id"]) == 16
