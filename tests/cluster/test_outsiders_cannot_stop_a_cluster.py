"""Neither a copy of the cluster's folder nor another user of its host can get in its way."""

import contextlib
import shutil
import subprocess
import sys

from harness import archives
from harness.cluster import BINARY
from harness.histories import NOTES, SMALL, SMALL_DETECTOR, save, witness_files
from harness.layout import THREE_SERVERS
from harness.users import NOBODY, as_user
from harness.waiting import PATIENCE_S, eventually

# It has another name and machine id, and nothing at the original's path.
STOP_ON_ANOTHER_MACHINE = """
hostname laptop
echo 0123456789abcdef0123456789abcdef > id
[ ! -f /etc/machine-id ] || mount --bind id /etc/machine-id
mount -t tmpfs tmpfs "$1"
"$0" run stop -c pluck.toml 2>&1 | grep "copy from another machine"
rm -r state/in-force
"$0" runs -c pluck.toml
"""
HOLD_A_READ_LOCK = """
import contextlib, fcntl, os, sys
with contextlib.suppress(PermissionError):
    getattr(fcntl, sys.argv[1])(os.open(sys.argv[2], os.O_RDONLY), fcntl.LOCK_SH)
print("tried", flush=True)
sys.stdin.read()
"""


def test_run_stop_in_a_copy_on_another_machine_leaves_the_run_going(running, tmp_path):
    cluster = running(detector=SMALL_DETECTOR, hosts=THREE_SERVERS, isolated=True)
    save(cluster, "key", 1)
    in_flux = shutil.ignore_patterns("storage-?", "etcd-?", "logs")
    with contextlib.suppress(shutil.Error):  # Sockets, and drafts that have gone meanwhile.
        shutil.copytree(cluster.root, tmp_path, ignore=in_flux, dirs_exist_ok=True)
    command = ["unshare", "--mount", "--uts", "sh", "-ec", STOP_ON_ANOTHER_MACHINE, BINARY, cluster.root]
    subprocess.run(cluster.network.enter(None) + command, cwd=tmp_path, check=True, timeout=PATIENCE_S)
    assert cluster.status()["phase"] == "running"


def up_with_the_usual_umask(configured):
    cluster = configured(**SMALL)
    cluster.pluck("up", "--detach", "--no-restart", umask=0o022)
    return cluster


def lock_as_another_user(cluster, cleanup, call, file):
    command = [sys.executable, "-c", HOLD_A_READ_LOCK, call, file.relative_to(cluster.root)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    holder = subprocess.Popen(command, cwd=cluster.root, **pipes, **as_user(cluster, NOBODY))
    assert cleanup.enter_context(holder).stdout.readline() == b"tried\n"


def test_another_user_cannot_freeze_a_hosts_note(configured, cleanup):
    cluster = up_with_the_usual_umask(configured)
    (note,) = eventually(lambda: witness_files(cluster, NOTES), "the note")
    lock_as_another_user(cluster, cleanup, "flock", note.with_suffix(".note.lock"))
    before = note.read_bytes()
    cluster.start_run()
    eventually(lambda: note.read_bytes() != before, "a newer note", cluster.allow(5))


def test_another_user_cannot_keep_a_node_from_starting(configured, cleanup):
    cluster = up_with_the_usual_umask(configured)
    restart = cluster.kill("builder-0")
    lock_as_another_user(cluster, cleanup, "lockf", cluster.root / "state" / "locks" / "builder-0.lock")
    restart()
    eventually(lambda: "builder-0" not in cluster.status()["not_answering"], "the node", cluster.allow(5))


def test_another_user_cannot_keep_a_host_from_going_down_and_coming_up(configured, cleanup):
    cluster = up_with_the_usual_umask(configured)
    for folder in ("state", "state/locks", "state/in-force"):
        lock_as_another_user(cluster, cleanup, "flock", cluster.root / folder)
    cluster.down()
    cluster.up()
    assert cluster.status()["leader"]


def test_another_user_cannot_keep_a_run_from_being_archived(configured, cleanup):
    cluster = up_with_the_usual_umask(configured)
    cluster.start_run()
    save(cluster, "key", 1)
    cluster.stop_run()
    pair = archives.folders(cluster)
    earlier = archives.held_before_rename(cluster, 3, pair)
    earlier.kill()
    earlier.wait()
    for path in [pair[0], *pair[0].rglob("*")]:
        lock_as_another_user(cluster, cleanup, "flock", path)
    command = cluster.spawn(*archives.arguments(pair))
    assert command.wait(cluster.allow(10)) == 0
