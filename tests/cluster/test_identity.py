"""Nothing from another cluster, or from this one's past, is obeyed."""

import fcntl
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from harness import processes
from harness.client import decision
from harness.cluster import BINARY
from harness.disks import SmallDisk
from harness.edits import machine
from harness.exports import comparable, exported, manifest
from harness.folders import back_up, contents, put_in_place
from harness.histories import (
    GOSSIP_S,
    SMALL,
    STORAGE,
    alarms,
    assert_in_doubt,
    assert_refused,
    assert_takes_data,
    back_up_all,
    begin_anew,
    listed,
    release,
    release_arguments,
    restart_on,
    restart_with,
    restore,
    restore_on_new_hosts,
    salvage,
    save,
    start_in_doubt,
    take_run,
)
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually


def assert_whole(cluster, run, records):
    assert cluster.read_run(run).records == records
    assert cluster.verifies(run)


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
    eventually(lambda: cluster.status()["alarms"] == [], "the alarms to clear")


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
    restart_with(cluster, {"storage-2": own})
    assert_whole(cluster, 1, records)

    restore(cluster, {"storage-2": foreign}, "--from", "storage-0")
    for run in (2, 3):  # Once it has been given up, it is in no start's way.
        assert cluster.objects("get", "--run", 1, "1-12") == records
        assert cluster.start_run() == run
        assert_refused(cluster, "storage-2", foreign, "another cluster")
        restart_with(cluster, {})


def test_one_own_folder_against_one_foreign_one_is_not_called_the_foreign_one(small):
    other, cluster = small(), small()
    take_run(other, "other")
    other.down()
    take_run(cluster, "own")
    own = listed(cluster, 1)
    cluster.down()
    foreign = back_up(other, "storage-0")
    put_in_place(cluster, "storage-0", foreign)
    cluster.wipe("storage-1")
    start_in_doubt(cluster)
    assert all(words in alarms(cluster) for words in ("do not belong together", "storage-0", "storage-2"))
    assert "--from" in cluster.pluck("salvage", "--yes", expect=1).stderr
    assert_in_doubt(cluster)

    salvage(cluster, "--from", "storage-2")
    assert listed(cluster, 1) == own
    assert_takes_data(cluster)
    assert_refused(cluster, "storage-0", foreign, "another cluster")


def test_folders_that_have_changed_nodes_stop_the_start_with_the_cause(small):
    cluster = small()
    records = take_run(cluster, "own")
    cluster.down()
    backups = [back_up(cluster, name) for name in STORAGE]
    for n, name in enumerate(STORAGE):
        put_in_place(cluster, name, backups[(n + 1) % 3])

    errors = cluster.pluck("up", "--detach", "--timeout", 8, expect=1).stderr
    assert "the folder of storage-0 belongs to storage-1" in errors
    for options in ([], ["--from", "storage-0"], ["--empty"]):
        assert "belongs to" in cluster.pluck("salvage", *options, "--yes", expect=1).stdout
    for n, name in enumerate(STORAGE):
        assert contents(cluster.folder(name) / "blobs") == contents(backups[(n + 1) % 3])
    restart_with(cluster, dict(zip(STORAGE, backups)))
    assert_whole(cluster, 1, records)


@pytest.mark.parametrize("was_full", [False, True])
def test_a_foreign_folder_keeps_its_lent_files(configured, cleanup, was_full):
    other = configured(storage=2)
    disks = [cleanup.enter_context(SmallDisk(other.folder(name), 64)) for name in other.names("storage")]
    other.up()
    other.start_run()
    assert other.results(decision("k")) == ["saved"]
    for disk in disks if was_full else []:
        disk.fill()
    other.stop_run()
    other.down()
    other.up()
    other.down()
    foreign = back_up(other, "storage-0")

    cluster = configured()
    cluster.up()
    restore(cluster, {"storage-0": foreign}, "--from", "storage-1")
    eventually(lambda: cluster.alarms_of("storage-0"), "the folder to be refused")
    time.sleep(2)
    assert_refused(cluster, "storage-0", foreign, "another cluster")


def test_a_foreign_folder_that_is_swapped_in_gets_no_files(running):
    other, cluster = running(**SMALL), running(**SMALL, storage=2)
    save(other, "other", 1)
    other.down()
    foreign, own = back_up(other, "storage-0"), cluster.folder("storage-0") / "blobs"
    before = contents(foreign)
    client = cluster.client(timeout=4)
    resume = cluster.pause("storage-0")
    own.rename(own.with_name("aside"))
    foreign.rename(own)
    client.feed(decision("first"))
    time.sleep(0.05)
    resume()
    time.sleep(GOSSIP_S)
    assert contents(own) == before


def test_a_blank_folder_does_not_go_to_a_cluster_that_names_its_host_by_mistake(configured):
    rest = [name for names in THREE_SERVERS.values() for name in names if name != "storage-2"]
    hosts = {"server": rest, "store": ["storage-2"]}
    owner, copy = configured(hosts=hosts), configured(hosts=hosts)
    owner.pluck("credentials")
    shutil.copytree(owner.root / "state" / "credentials", copy.root / "state" / "credentials")
    copy.config.write_text(owner.config.read_text().replace(owner.layout.addresses()["server"], "127.0.0.9"))
    owner.pluck("up", "--detach", "--no-restart", "--host", "store")

    copy.pluck("up", "--detach", "--no-restart", "--host", "server", expect=None)
    copy.shared_memory |= processes.shared_memory_folders(copy.processes())

    def taken():
        return [
            file for kind in ("stamp", "pages") for file in owner.folder("storage-2").glob(f"blobs/{kind}-*")
        ]

    eventually(lambda: taken() or "is kept from" in " ".join(copy.alarms_of("storage-2")), "the alarm")
    time.sleep(GOSSIP_S)
    assert not taken()


def test_a_blank_folder_goes_to_its_own_cluster_though_the_files_differ_in_an_address(configured):
    rest = [name for names in THREE_SERVERS.values() for name in names if name != "storage-2"]
    rest.remove("monitor-0")
    cluster = configured(hosts={"server": rest, "store": ["storage-2"], "screen": ["monitor-0"]})
    files = {host: machine(cluster, host) for host in ("server", "store")}
    address = cluster.layout.addresses()["screen"]
    files["store"].write_text(files["store"].read_text().replace(address, "127.0.0.19"))
    # By hand, since a supervisor would take up the leader's addresses.
    cluster.spawn("node", "storage-2", "-c", files["store"])
    cluster.pluck("up", "--detach", "--host", "server", "-c", files["server"])
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    eventually(lambda: list(files["store"].parent.glob("**/blobs/stamp-*")), "a stamp")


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
            processes.pause([reader.pid])  # Or it would end at the wait for the salvage.
            begin_anew(cluster, "--keep-run")
            reader.send_signal(signal.SIGCONT)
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


@pytest.mark.parametrize("replacement", ["emptied", "restored", "restored on new hosts"])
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
            begin_anew(cluster)
            cluster.start_run()
        elif replacement == "restored":
            restore(cluster, backups)
            cluster.start_run()
        else:
            restore_on_new_hosts(cluster, backups)
        save(cluster, "new")
        cluster.stop_run()
    errors = slow.communicate(timeout=PATIENCE_S)[1]
    assert slow.returncode == 1 and "emptied or restored" in errors
    run = cluster.runs[-1]
    assert len(cluster.read_run(run).records) == 12 and cluster.verifies(run)
    assert "released" not in cluster.pluck("verify", "--run", 1, expect=None).stderr


def test_an_export_is_resumed_after_a_restore_only_if_the_run_still_has_its_records(small):
    cluster = small()
    cluster.start_run()
    save(cluster, "common", 3)
    backups = back_up_all(cluster, "--keep-run")
    cluster.pluck("export", "--run", 1, "common")
    save(cluster, "abandoned", 3)
    cluster.pluck("export", "--run", 1, "abandoned")
    before = contents(cluster.root / "abandoned")
    restore_on_new_hosts(cluster, backups)
    save(cluster, "kept", 6)
    cluster.stop_run()

    assert "restored" in cluster.pluck("export", "--run", 1, "abandoned", expect=1).stderr
    assert contents(cluster.root / "abandoned") == before
    cluster.pluck("export", "--run", 1, "common")
    assert exported(cluster.root / "common") == comparable(cluster.read_run(1).records)
    assert len(manifest(cluster.root / "common")["run_id"]) == 16
