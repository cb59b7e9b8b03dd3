"""A folder that has another path is still known, and one that only has the path does not pass for it."""

import shutil

import pytest

from harness import disks
from harness.archivers import wait_until_archived
from harness.histories import SMALL, save, take_run
from harness.waiting import eventually


@pytest.mark.parametrize("new_folder", ["empty", "stale"])
def test_a_start_that_would_leave_records_behind_is_refused(running, new_folder):
    cluster = running(**SMALL)
    save(cluster, "first", 1)
    cluster.down()
    old, new = cluster.root / "state", cluster.root / "new"
    if new_folder == "stale":
        shutil.copytree(old, new, symlinks=True)
        cluster.up()
        take_run(cluster, "second")
        cluster.down()
    else:
        old.rename(cluster.root / "misspelt")
    cluster.reconfigure(settings={**cluster.layout.settings, "cluster.dir": str(new)})
    assert str(old) in cluster.pluck("up", "--detach", "--no-restart", expect=2).stderr

    shutil.rmtree(new, ignore_errors=True)
    shutil.copytree(old if new_folder == "stale" else cluster.root / "misspelt", new, symlinks=True)
    cluster.up()
    assert len(cluster.objects("runs")) == (2 if new_folder == "stale" else 1)


def test_a_changed_dir_is_refused_if_the_files_folder_cannot_be_written(configured, cleanup, monkeypatch):
    cluster = configured(**SMALL)
    monkeypatch.setenv("HOME", str(cluster.root / "home"))
    old, editable, etc = (cluster.root / name for name in ("state", "editable", "etc"))
    cluster.reconfigure(settings={"cluster.dir": str(old)})
    editable.mkdir(), etc.mkdir()
    disks.bind(cleanup, editable, etc, "-o", "ro")
    file = cluster.config.rename(editable / "pluck.toml")
    cluster.config = etc / "pluck.toml"
    cluster.up()
    cluster.down()
    file.write_text(file.read_text().replace(str(old), str(cluster.root / "new")))
    assert str(old) in cluster.pluck("up", "--detach", "--no-restart", expect=2).stderr


def test_the_archive_goes_on_after_its_folders_have_exchanged_their_paths(archiving):
    cluster, (a, b) = archiving()
    save(cluster, "first", 1)
    cluster.stop_run()
    wait_until_archived(cluster)
    cluster.down()
    between = a.rename(cluster.root / "between")
    b.rename(a)
    between.rename(b)
    cluster.up()
    take_run(cluster, "second")
    eventually(lambda: cluster.objects("runs")[1]["samples"] == "archived", "run 2", cluster.allow(15))
