"""An export holds one history, and names what a salvage cut off."""

import shutil

from harness import blobs
from harness.exports import comparable, exported, manifest
from harness.folders import back_up, contents
from harness.histories import SMALL, STORAGE, back_up_all, restore_on_new_hosts, save
from harness.holes import release

FIRST_FILE = "run000001_000000.hdf5"


def assert_refused_as_it_is(cluster):
    before = contents(cluster.root / "a")
    assert "restored" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
    assert contents(cluster.root / "a") == before


def go_on(cluster):
    save(cluster, "kept", 6)
    cluster.stop_run()


def test_a_file_that_was_away_at_one_try_is_still_compared(running):
    cluster = running(**SMALL)
    save(cluster, "common", 3)
    backups = back_up_all(cluster, "--keep-run")
    save(cluster, "abandoned", 3)
    cluster.pluck("export", "--run", 1, "a")
    restore_on_new_hosts(cluster, backups, "--keep-run")

    file, elsewhere = cluster.root / "a" / FIRST_FILE, cluster.root / "tape"
    shutil.copy(file, file.with_name("run000001_000001.hdf5"))  # Whole, and not listed yet.
    file.rename(elsewhere)
    assert_refused_as_it_is(cluster)
    shutil.copy(elsewhere, file)
    go_on(cluster)
    assert_refused_as_it_is(cluster)

    # Now the run has as many records for the file, which is written again.
    file.unlink()
    cluster.pluck("export", "--run", 1, "a")
    assert exported(cluster.root / "a") == comparable(cluster.read_run(1).records)


def test_an_export_from_while_the_end_of_the_log_was_unknown_is_compared(running):
    cluster = running(**SMALL)
    save(cluster, "common", 3)
    resume = cluster.pause(*STORAGE)  # A snapshot of the host's disks.
    backups = {name: back_up(cluster, name) for name in STORAGE}
    resume()
    save(cluster, "abandoned", 3)
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    disks = {name: back_up(cluster, name) for name in STORAGE[:2]}
    cluster.wipe(*disks)
    assert "salvage" in cluster.pluck("up", "--detach", "--no-restart", expect=1).stderr
    cluster.pluck("export", "--run", 1, "a", expect=None)
    assert len(exported(cluster.root / "a")) == 6

    cluster.kill_everything()
    cluster.wipe(*disks)
    for name, disk in disks.items():
        shutil.copytree(disk, cluster.folder(name) / "blobs")
    cluster.up()
    restore_on_new_hosts(cluster, backups, "--keep-run")
    go_on(cluster)
    assert_refused_as_it_is(cluster)


def test_the_export_of_a_run_that_a_salvage_cut_short_names_the_loss(running):
    cluster = running(**SMALL)
    restart = cluster.kill("storage-1")  # So that storage-2 has every pack of the first three.
    save(cluster, "kept", 3)
    restart()
    cluster.wait_until_healthy()
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    save(cluster, "later", 3)
    cluster.kill_everything()
    cluster.wipe("storage-0", "storage-1")
    cluster.pluck("up", "--detach", "--no-restart", expect=1)
    cluster.pluck("salvage", "--yes")
    cluster.stop_run()

    for _ in range(2):
        assert "records 4 onwards" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
        assert manifest(cluster.root / "a")["lost"]["records"][0][0] == 4
    cluster.pluck("export", "--run", 1, "part", "1-2")
    assert "records 4 onwards" in release(cluster, expect=1).stderr
    release(cluster, "--accept-losses")
