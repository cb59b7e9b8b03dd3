"""A cluster's folder is copied for a trial. Nothing that is done in the copy reaches the original."""

import contextlib
import shutil
import subprocess

import pytest

from checker.detector import SECOND
from harness import processes
from harness.client import decision
from harness.histories import SMALL, save
from harness.ports import port_block
from harness.waiting import now, sleep_until

COMMANDS = [
    ("run", "stop"),
    ("exclude", "--module", 0),
    ("submit", "-"),
    ("retire", "storage-0", "--yes"),
    ("down", "--force"),
    ("up", "--detach"),
    ("node", "storage-0"),
]


def copy_folder(cluster, name="trial"):
    copy = cluster.root / name
    copy.mkdir()
    subprocess.run(["cp", "-a", "state", "pluck.toml", ".pluck.toml.in-force", copy], cwd=cluster.root)
    return copy / "pluck.toml"


def give_other_ports(cluster, file, cleanup):
    port = cleanup.enter_context(port_block()).start
    file.write_text(file.read_text().replace(f"= {cluster.layout.base_port}", f"= {port}"))


def make_it_its_own(file):
    for name in ("in-force", "credentials"):
        shutil.rmtree(file.parent / "state" / name)


def assert_untouched(cluster, pids):
    assert cluster.pids(*cluster.nodes()) == pids
    save(cluster, "afterwards", 3)
    assert (cluster.status()["run"], cluster.status()["retired"]) == (1, [])
    cluster.check()


def test_a_copy_is_refused_until_it_is_a_cluster_of_its_own(running, cleanup, pluck):
    cluster = running(**SMALL)
    save(cluster, "before", 3)
    pids, file = cluster.pids(*cluster.nodes()), copy_folder(cluster)
    assert "is a copy of" in cluster.pluck("run", "stop", "-c", file, expect=2).stderr
    give_other_ports(cluster, file, cleanup)
    for command in COMMANDS:
        assert "is a copy of" in cluster.pluck(*command, "-c", file, expect=2).stderr
    with pytest.raises(Exception, match="is a copy of"):
        pluck.Cluster(file)

    make_it_its_own(file)
    cluster.pluck("up", "--detach", "-c", file)
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    assert len(cluster.objects("list", "--run", 1, "-c", file)) == 3
    cluster.pluck("down", "-c", file)
    assert_untouched(cluster, pids)


def test_a_copy_that_names_the_originals_folders_does_not_use_them(running, cleanup):
    cluster = running(**SMALL)
    pids, file = cluster.pids(*cluster.nodes()), copy_folder(cluster)
    give_other_ports(cluster, file, cleanup)
    make_it_its_own(file)
    shutil.rmtree(file.parent / "state" / "storage-0")
    (file.parent / "state" / "storage-0").symlink_to(cluster.folder("storage-0"))
    assert "another cluster runs in" in cluster.pluck("node", "storage-0", "-c", file, expect=2).stderr

    file = copy_folder(cluster, "absolute")
    give_other_ports(cluster, file, cleanup)
    file.write_text(file.read_text().replace('"state"', f'"{cluster.root / "state"}"'))
    for command in COMMANDS:
        assert "is in use by" in cluster.pluck(*command, "-c", file, expect=2).stderr
    renamed = shutil.copy(file, cluster.root / "trial.toml")
    for command in COMMANDS[-3:]:
        assert "is in use by" in cluster.pluck(*command, "-c", renamed, expect=2).stderr
    assert_untouched(cluster, pids)


def test_down_finds_the_credentials_after_the_folder_was_moved_under_it(running):
    cluster = running(**SMALL)
    moved = cluster.root / "with-another-name"
    moved.mkdir()
    for name in ("state", "pluck.toml"):
        (cluster.root / name).rename(moved / name)
    (cluster.root / "state" / "storage-0").mkdir(parents=True)
    assert "credentials" not in cluster.pluck("down", "-c", moved / "pluck.toml").stderr
    assert not cluster.servers()


def test_nothing_is_saved_while_the_folder_is_moved_under_its_nodes(running):
    cluster = running(**SMALL)
    save(cluster, "before", 2)
    client, state, moved = cluster.client(), cluster.root / "state", cluster.root / "moved"
    client.feed(decision("first"))
    client.wait_for("saved")
    due = now() + 3 * SECOND
    client.feed(decision("meanwhile", due, send=0))
    client.wait_for("accepted", 2)  # Later it could rightly be refused, since no disk has room for it.
    state.rename(moved)
    sleep_until(due + 3 * SECOND)
    assert len(client.heard("saved")) == 1 and not state.exists()
    there = cluster.other_file(settings={"cluster.dir": "moved"})
    assert "move it back" in cluster.pluck("status", "-c", there, expect=None).stdout

    moved.rename(state)
    assert [outcome.last["complete"] for outcome in client.finish()] == [True, True]
    cluster.down()
    cluster.up()
    assert len(cluster.objects("list", "--run", 1)) == 4 and cluster.verifies(1)


def copy_and_delete(state, moved):
    """As a move to another filesystem does. The nodes may write new files into it meanwhile."""
    subprocess.run(["cp", "-a", state, moved])
    shutil.rmtree(state, ignore_errors=True)


def move_one_by_one(state, moved):
    moved.mkdir()
    for entry in sorted(state.iterdir()):
        with contextlib.suppress(FileNotFoundError):
            entry.rename(moved / entry.name)


@pytest.mark.parametrize("move", [copy_and_delete, move_one_by_one])
def test_nothing_is_saved_at_the_path_that_the_folders_have_left(running, move):
    cluster = running(**SMALL)
    client = cluster.client()
    client.feed(decision("first"))
    client.wait_for("saved")
    due = now() + 3 * SECOND
    client.feed(decision("meanwhile", due, send=0))
    client.wait_for("accepted", 2)
    move(cluster.root / "state", cluster.root / "moved")
    sleep_until(due + 3 * SECOND)
    assert len(client.heard("saved")) == 1
