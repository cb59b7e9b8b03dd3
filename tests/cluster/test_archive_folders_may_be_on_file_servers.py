"""An archive's folders may be on file servers, and one that fails spoils nothing beside it."""

import errno
import signal
import subprocess
import sys

import h5py
import pytest

from harness import archives, blobs
from harness.archivers import SHORT_VOLUMES
from harness.client import decision
from harness.cluster import BINARY
from harness.file_server import FileServer, HidingServer, read_first
from harness.freeing import wait_until_freed
from harness.histories import SMALL, save
from harness.known_bugs import known_bug, open_bug
from harness.processes import is_alive
from harness.waiting import eventually, within


def with_a_stopped_run(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    return cluster


def test_a_reader_ends_beside_a_folder_that_hangs(running, cleanup):
    cluster = with_a_stopped_run(running)
    servers = [FileServer(cluster.root / name, cleanup) for name in "ab"]
    archives.archive(cluster, archives.folders(cluster))
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to be freed")
    with read_first(servers).hanging():
        reader = cluster.spawn("get", "--run", 1, "--json", 3)
        eventually(lambda: reader.poll() is not None, "`get` to end", cluster.allow(10))
    assert reader.returncode == 0


def test_a_python_reader_can_end_while_its_folder_hangs(running, cleanup):
    cluster = with_a_stopped_run(running)
    server = FileServer(cluster.root / "a", cleanup)
    archives.archive(cluster, pair := archives.folders(cluster))
    command = [sys.executable, "-c", "import pluck, sys; pluck.Archive(sys.argv[1]).runs()", pair[0]]
    with server.hanging():
        reader = subprocess.Popen(command, cwd=BINARY.with_name("python"), stdout=subprocess.PIPE)
        eventually(server.has_requests, "the reader to hang")
        reader.terminate()
        reader.communicate(timeout=cluster.allow(10))


@pytest.mark.parametrize(
    "finds_pluck", [True, pytest.param(False, marks=open_bug(1208, "without `pluck` it reads by itself"))]
)
def test_a_cpp_reader_can_end_while_its_folders_hang(running, cleanup, finds_pluck):
    cluster = with_a_stopped_run(running)
    servers = [FileServer(cluster.root / name, cleanup) for name in "ab"]
    archives.archive(cluster, archives.folders(cluster))
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to be freed")
    command = [BINARY.with_name("piped_status"), cluster.config]
    env = {"PATH": BINARY.parent if finds_pluck else cluster.root}
    with servers[0].hanging(), servers[1].hanging():
        reader = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        reader.stdin.write(b"\n" * 1000)
        reader.stdin.close()
        hangs = FileServer.has_requests if finds_pluck else lambda server: server.holds_up(reader.pid)
        eventually(lambda: any(map(hangs, servers)), "the reader to hang")
        reader.kill()
        has_ended = within(cluster.allow(10 if finds_pluck else 2), lambda: reader.poll() is not None)
    reader.wait()
    with known_bug():
        assert has_ended


def test_the_archive_command_can_end_in_a_folder_that_begins_to_hang(running, cleanup):
    cluster = with_a_stopped_run(running)
    server = FileServer(cluster.root / "a", cleanup)
    command = archives.held_before_rename(cluster, 3, pair := archives.folders(cluster))
    with server.hanging():
        command.send_signal(signal.SIGCONT)
        eventually(server.has_requests, "the command to hang")
        command.terminate()
        command.communicate(timeout=cluster.allow(10))
    archives.archive(cluster, pair)


def test_a_leader_that_has_looked_into_a_hanging_folder_can_end(configured, cleanup):
    cluster = configured(settings=SHORT_VOLUMES, **SMALL)
    servers = [FileServer(cluster.root / name, cleanup) for name in "ab"]
    cluster.up()
    cluster.start_run()
    line = decision("archived key")
    assert cluster.results(line) == ["saved"]
    cluster.pluck("run", "roll")
    wait_until_freed(cluster, line["key"])
    (leader,) = cluster.pids(cluster.leader())
    with read_first(servers).hanging():
        cluster.submit(line, timeout=20)
        cluster.spawn("down", "--force", "--timeout", 2)
        eventually(lambda: not is_alive(leader), "the leader to end", cluster.allow(12))


def test_a_wrong_write_in_one_folder_leaves_the_other_a_sound_index(running, cleanup):
    spoiled = []

    def spoil_one_chunk(path, data, offset):
        is_deflated = data.startswith(b"\x78")
        if "index.hdf5" in path.name and is_deflated and not spoiled:
            spoiled.append(path)
            return bytes(len(data))
        return data

    def assert_readable(name, item):
        try:
            if isinstance(item, h5py.Dataset):
                item[...]
        except OSError as error:
            raise AssertionError(f"{name} cannot be read") from error

    cluster = with_a_stopped_run(running)
    FileServer(cluster.root / "a", cleanup, spoil_one_chunk)
    pair = archives.folders(cluster)
    if archives.archive(cluster, pair, expect=None).returncode != 0:
        archives.archive(cluster, pair)
    with h5py.File(archives.volumes(pair[1])[0] / "index.hdf5") as index:
        index.visititems(assert_readable)


def test_a_folder_that_writes_files_only_in_order_takes_a_volume(running, cleanup):
    def in_order(path, data, offset):
        if offset != path.stat().st_size:
            raise OSError(errno.ESPIPE, "no seeks")
        return data

    cluster = with_a_stopped_run(running)
    FileServer(cluster.root / "a", cleanup, in_order)
    archives.archive(cluster, archives.folders(cluster))


def test_folders_that_hide_open_files_take_a_volume(running, cleanup):
    cluster = with_a_stopped_run(running)
    for name in "ab":
        HidingServer(cluster.root / name, cleanup)
    archives.archive(cluster, archives.folders(cluster))
