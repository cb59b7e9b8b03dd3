"""`pluck archive` frees a stopped run only once two separate folders have all of it."""

import json
import os
import shutil
import signal
import subprocess

import h5py
import pytest

from harness import blobs
from harness.archives import (
    archive,
    arguments,
    assert_hold,
    blobs_in,
    contents,
    faults,
    flip,
    folders,
    held_before_rename,
    logged_packs,
    manifest,
    volumes,
)
from harness.client import decision
from harness.disks import FailingDisk, ImageDisk, SmallDisk, bind, keep_mounts_private
from harness.heavy import HEAVY, play
from harness.histories import SMALL, back_up_all, release, restore, restore_on_new_hosts, save
from harness.holes import cold_start_without
from harness.known_bugs import known_bug, open_bug
from harness.stored_cluster import LAYOUT, VERSIONS, answers, install
from harness.waiting import PATIENCE_S, eventually

SMALL_FILES = ("--file-size", "1MB")


def stopped_run(running, records=12):
    """A cluster whose run 1 fills a few small files, and that run's packs."""
    cluster = running(detector=HEAVY)
    assert set(play(cluster, records)) == {"saved"}
    cluster.stop_run()
    cluster.wait_for_two_copies()
    return cluster, logged_packs(cluster)


def assert_kept(cluster):
    assert cluster.status()["archived"] == 0 and cluster.verifies(1)


def assert_freed(cluster, run=1):
    eventually(lambda: not blobs.packs(cluster, run), "the packs to go")


def keys_in_index(volume):
    with h5py.File(volume / "index.hdf5") as index:
        return [key.decode() for key in index["records/key"]]


@pytest.mark.smoke
def test_a_run_moves_to_both_folders_and_a_retry_is_still_known(running):
    cluster = running(**SMALL)
    pair = folders(cluster)
    lines = [decision(f"key{n}", modules="all") for n in range(5)]
    first = cluster.submit(*lines)
    assert "still open" in archive(cluster, pair, expect=1).stderr
    cluster.pluck("run", "roll")
    save(cluster, "later", 2)
    packs = logged_packs(cluster)

    report = json.loads(archive(cluster, pair, "--json").stdout)
    assert (report["run"], report["records"], report["mended"]) == (1, 5, 0)
    assert_freed(cluster)
    assert_hold(pair, packs)
    assert contents(pair[0]) == contents(pair[1])
    (volume,) = volumes(pair[0])
    said = manifest(volume)
    pages = blobs.pages(cluster)
    assert said["pages"]["begin"] == 1 and said["configuration"] == cluster.config.read_text()
    assert_hold(pair, [pages[number] for number in range(1, said["pages"]["end"])])
    assert keys_in_index(volume) == [line["key"] for line in lines]
    assert cluster.status()["archived"] == 0 and cluster.verifies(2)

    cluster.stop_run()
    cluster.pluck("archive", "--same-filesystem", *pair)
    assert manifest(*volumes(pair[0], 2))["pages"]["begin"] <= said["pages"]["end"]
    cluster.down()
    cluster.up()
    assert cluster.status()["archived"] == 2
    before = contents(pair[0])
    assert "already freed" in archive(cluster, pair).stdout
    assert contents(pair[0]) == contents(pair[1]) == before
    cluster.start_run()
    assert [again.trigger for again in cluster.submit(*lines)] == [outcome.trigger for outcome in first]
    assert cluster.verifies(1)
    records = cluster.objects("get", "--run", 1, "1-5")
    assert cluster.objects("get", "--archive", pair[1], "--run", 1, "1-5") == records


def test_a_kill_at_any_step_costs_only_time(running):
    cluster, packs = stopped_run(running)
    pair = folders(cluster)
    # Each attempt names one to three files, so it is also killed between the two copies of one.
    kills = 0
    while process := held_before_rename(cluster, 2 + kills % 3, pair, *SMALL_FILES):
        process.kill()
        process.communicate()
        assert cluster.status()["archived"] == 0
        kills += 1
        assert kills < 40
    assert kills >= 4
    assert_freed(cluster)
    assert_hold(pair, packs)
    said = manifest(*volumes(pair[0]))
    assert sum(file.get("blobs", 0) for file in said["files"]) == len(blobs_in(pair[0]))
    assert max(file["size"] for file in said["files"]) <= 1_000_000


def test_a_second_command_waits_for_the_first(running):
    cluster, packs = stopped_run(running)
    pair = folders(cluster)
    first = held_before_rename(cluster, 5, pair, *SMALL_FILES)
    second = cluster.spawn(*arguments(pair[::-1]), stderr=subprocess.PIPE)
    assert b"Waiting for another" in second.stderr.readline()
    first.send_signal(signal.SIGCONT)
    assert first.wait(PATIENCE_S) == second.wait(PATIENCE_S) == 0
    assert_hold(pair, packs)


@pytest.mark.parametrize("last_step", [0, 1, 2, 3, 5])
def test_one_that_wakes_without_locks_spoils_nothing(running, last_step):
    cluster, packs = stopped_run(running, 4)
    pair = folders(cluster)
    # Both copies of the mark, the pages, the packs, the index and the manifest.
    frozen = held_before_rename(cluster, 10 - last_step, pair, no_locks=1)
    archive(cluster, pair[::-1], env=faults(no_locks=1))
    whole = [contents(folder) for folder in pair]
    frozen.send_signal(signal.SIGCONT)
    assert frozen.wait(PATIENCE_S) in (0, 1)
    assert [contents(folder) for folder in pair] == whole
    assert_hold(pair, packs)


def test_a_manifest_that_both_folders_lack_is_made_again_from_the_stored_log(running):
    cluster, _ = stopped_run(running)  # It stays unarchived, so the next run's log is not freed.
    cluster.start_run()
    save(cluster, "second", 12)
    cluster.stop_run()
    archive(cluster, pair := folders(cluster), *SMALL_FILES, run=2)
    assert_freed(cluster, 2)
    for folder in pair:
        (volumes(folder, 2)[0] / "manifest.json").unlink()
    archive(cluster, pair, run=2)
    assert blobs_in(pair[0], 2) == blobs_in(pair[1], 2) and len(keys_in_index(volumes(pair[1], 2)[0])) == 12


@open_bug(1341, "a file that has another file's blobs is not mended")
def test_a_file_with_the_blobs_of_another_is_mended(running):
    cluster, _ = stopped_run(running)
    archive(cluster, pair := folders(cluster), *SMALL_FILES)
    whole = contents(pair[0])
    (volume,) = volumes(pair[0])
    first, second = sorted(volume.glob("packs-*"))[:2]
    first.write_bytes(second.read_bytes())
    archive(cluster, pair, expect=None)
    with known_bug():
        assert contents(pair[0]) == whole


@open_bug(1342, "a run that was archived after the backup cannot be mended after the restore")
def test_a_run_of_an_abandoned_history_is_mended(running):
    cluster, _ = stopped_run(running, 1)
    backups = back_up_all(cluster)
    run = cluster.start_run()
    cluster.stop_run()
    archive(cluster, pair := folders(cluster), run=run)
    restore(cluster, backups)
    (file := volumes(pair[0], run)[0] / "manifest.json").unlink()
    archive(cluster, pair, run=run, expect=None)
    with known_bug():
        assert file.exists()


def test_mending_spares_the_last_copy_of_a_file_that_lies_under_another_name(running):
    cluster, _ = stopped_run(running)
    archive(cluster, pair := folders(cluster), *SMALL_FILES)
    first, second = sorted(volumes(pair[0])[0].glob("packs-*"))[:2]
    own, last_copy = first.read_bytes(), second.read_bytes()
    first.write_bytes(last_copy)
    second.write_bytes(own)
    (volumes(pair[1])[0] / second.name).unlink()
    archive(cluster, pair, expect=None)
    assert last_copy in [file.read_bytes() for file in pair[0].rglob("packs-*")]


def test_a_damaged_or_missing_copy_is_mended_from_the_other(running):
    cluster, _ = stopped_run(running)
    a, b, c, d = folders(cluster, *"abcd")
    archive(cluster, (a, b), *SMALL_FILES)
    assert_freed(cluster)
    whole = contents(a)
    (in_a,), (in_b,) = volumes(a), volumes(b)
    first, second, third = sorted(file.name for file in in_a.glob("packs-*"))[:3]

    flip(in_a / first, 100)
    flip(in_b / first, -20)
    os.truncate(in_a / second, 5000)
    (in_b / third).unlink()
    flip(in_a / "index.hdf5", 500)
    (in_b / "manifest.json").write_text(
        (in_b / "manifest.json").read_text().replace('"records": 12', '"records": 13')
    )
    done = archive(cluster, (a, b), "--json")
    assert json.loads(done.stdout)["mended"] == 6
    assert f"{in_b / third} is missing" in done.stderr and f"{in_a / first} is damaged" in done.stderr
    assert contents(a) == contents(b) == whole

    shutil.rmtree(b)
    assert "mount its disk" in archive(cluster, (a, b), expect=1).stderr and not b.exists()
    b.mkdir()
    for options in ((), ("--new-folder", a)):  # It may be a bare mount point.
        assert f"--new-folder {b}" in archive(cluster, (a, b), *options, expect=1).stderr
    assert not list(b.iterdir())
    archive(cluster, (a, b), "--new-folder", "b")
    marks = {(mark := folder / "pluck-archive.json"): mark.read_bytes() for folder in (a, b)}
    (a / "pluck-archive.json").unlink()
    flip(b / "pluck-archive.json", 40)
    assert f"--new-folder {a}" in archive(cluster, (a, b), expect=1).stderr
    archive(cluster, (a, b), "--new-folder", a)
    assert {mark: mark.read_bytes() for mark in marks} == marks
    assert blobs_in(a) == blobs_in(b) and len(keys_in_index(in_b)) == 12

    assert str(a) in archive(cluster, (c, d), expect=1).stderr
    archive(cluster, (c, a))
    assert contents(c) == contents(a)
    (volumes(c)[0] / second).unlink()
    for folder in (a, c):
        flip(volumes(folder)[0] / first, 100)
    assert "no folder has a good copy" in archive(cluster, (a, c), expect=1).stderr
    assert (volumes(c)[0] / second).read_bytes() == (in_a / second).read_bytes()


def test_folders_that_fail_cost_nothing(running, cleanup):
    cluster, packs = stopped_run(running)
    a, b = folders(cluster)

    def assert_refused(pair, cause, **how):
        assert cause in archive(cluster, pair, expect=1, **how).stderr
        assert not list(cluster.root.glob("*/run-*/*/*.partial"))
        assert_kept(cluster)

    assert "same filesystem" in cluster.pluck("archive", a, b, expect=1).stderr
    (cluster.root / "alias").symlink_to(a)
    assert_refused((a, "alias"), "same folder")
    assert_refused((a, *folders(cluster, "a/inner")), "lies in the other")
    assert_refused((a, "nowhere"), "No such file")
    assert not (a / "pluck-archive.json").exists()
    assert_refused((a, b), "is not mended", env=faults(spoil=b))
    assert not list(b.rglob("manifest.json"))
    disk = FailingDisk(cluster.root)
    with disk.fault("sync-fails"):
        assert_refused((a, b), "cannot sync", env=disk.env)
    shutil.copytree(a, cluster.root / "copy")
    assert_refused((a, "copy"), "same mark")
    shutil.rmtree(volumes(b)[0])
    volumes(a)[0].with_name("kept").symlink_to(volumes(a)[0])
    (a / "run-000001" / "kept").rename(b / volumes(a)[1].relative_to(a))
    assert_refused((a, b), "same folder")
    volumes(b)[0].unlink()

    if os.geteuid() != 0:
        pytest.skip("mounting needs root")
    keep_mounts_private()
    bind(cleanup, b, *folders(cluster, "locked"), "-o", "ro")
    assert_refused((a, "locked"), "Read-only file system")
    small = cleanup.enter_context(ImageDisk(cluster.root / "small", 32))
    small.fill(leaving=1 << 20)
    assert_refused(("small", *folders(cluster, "c")), "No space left")
    small.free()
    archive(cluster, pair := (cluster.root / "small", cluster.root / "c"))
    assert_freed(cluster)
    small.cut_power()
    small.restore_power()
    assert_hold(pair, packs)


def test_two_new_disks_are_two_copies(configured, cleanup):
    cluster = configured(**SMALL)
    pair = cluster.root / "a", cluster.root / "b"
    for folder in (*pair, *map(cluster.folder, ("storage-0", "storage-1", "storage-2"))):
        cleanup.enter_context(SmallDisk(folder))
    cluster.up()
    cluster.start_run()
    save(cluster, "key", 3)
    cluster.stop_run()
    cluster.pluck("archive", *pair)
    assert_freed(cluster)


def test_the_loss_of_a_node_or_the_leader_only_delays_it(running):
    cluster, packs = stopped_run(running)
    pair = folders(cluster)
    process = held_before_rename(cluster, 3, pair, *SMALL_FILES)
    restart = cluster.kill(cluster.leader(), "storage-1")
    process.send_signal(signal.SIGCONT)
    assert process.wait(PATIENCE_S) == 0
    restart()
    assert_freed(cluster)
    assert_hold(pair, packs)


def test_data_taking_goes_on_beside_it(cluster):
    pair = folders(cluster)
    with cluster.load() as load:
        load.run_for(1)
        cluster.runs.append(int(cluster.pluck("run", "roll").stdout))
        load.run_for(0.5)
        archive(cluster, pair)
        assert_freed(cluster)
        load.run_for(1)
    cluster.check()


@pytest.mark.parametrize("what", ["pack", "page"])
@pytest.mark.parametrize("returns", ["before", "during the last steps", "never"])
def test_what_is_lost_is_given_up_only_by_an_operator(running, what, returns):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)
    lost = blobs.packs(cluster, 1)[0] if what == "pack" else blobs.page_with(cluster, "key1")
    cold_start_without(cluster, lost)
    pair = folders(cluster)

    def bring_back():
        restart = cluster.kill(*cluster.names("storage"))
        lost.mend()
        restart()
        cluster.wait_until_healthy()
        eventually(lambda: cluster.verifies(1), "the run to be whole")

    if returns == "during the last steps":
        process = held_before_rename(cluster, 10, pair, "--accept-losses")
        bring_back()
        process.send_signal(signal.SIGCONT)
        assert process.wait(PATIENCE_S) == 0
    else:
        assert "--accept-losses" in archive(cluster, pair, expect=1).stderr
        assert cluster.status()["archived"] == 0 and blobs.packs(cluster, 1)
    listed = manifest(volumes(pair[0])[0])["lost"]
    assert listed["samples_of_records" if what == "pack" else "records"]
    if returns == "never":
        assert json.loads(archive(cluster, pair, "--accept-losses", "--json").stdout)["lost"] == listed
        assert "Lost: " in archive(cluster, pair).stdout
    else:
        if returns == "before":
            bring_back()
        assert "lost" not in json.loads(archive(cluster, pair, "--json").stdout)
        assert_hold(pair, [lost])
        assert keys_in_index(volumes(pair[1])[1]) == ["key0", "key1", "key2"]
    assert_freed(cluster)


def test_a_supplement_that_is_moved_away_is_missed_and_not_replaced(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)
    lost = [blobs.packs(cluster, 1)[0], blobs.page_with(cluster, "key2")]
    cold_start_without(cluster, *lost)
    pair = folders(cluster)
    archive(cluster, pair, expect=1)
    cluster.down()
    for blob in lost:
        blob.mend()
    cluster.up()
    archive(cluster, pair)
    assert_freed(cluster)

    shutil.move(volumes(pair[0])[1], cluster.root / "tape")
    done = cluster.pluck("verify", "--run", 1, expect=1)
    assert "supplement 1 of volume 1 is missing" in done.stdout + done.stderr
    for file in volumes(pair[1])[1].iterdir():
        file.unlink()
    assert "Lost: " in archive(cluster, pair).stdout
    assert [len(list(folder.glob("*/*/manifest.json"))) for folder in pair] == [1, 1]
    assert "supplement" in archive(cluster, folders(cluster, pair[0].name, "new"), expect=1).stderr


def test_a_storage_nodes_folder_is_no_place_for_a_copy(running):
    cluster, packs = stopped_run(running, 1)
    inside = cluster.folder("storage-0") / "blobs"
    assert "folder of storage-0" in archive(cluster, [folders(cluster)[0], inside], expect=1).stderr
    assert blobs.packs(cluster, 1) and not (inside / "pluck-archive.json").exists()


def test_other_histories_of_a_run_get_volumes_of_their_own(running):
    cluster, other = running(**SMALL), running(**SMALL)
    pair = folders(cluster)
    save(cluster, "common", 1)
    backups = back_up_all(cluster, "--keep-run")
    save(cluster, "abandoned", 1)
    cluster.stop_run()
    archive(cluster, pair)
    restore_on_new_hosts(cluster, backups)
    for each, key in ((cluster, "kept"), (other, "foreign")):
        save(each, key, 1)
        each.stop_run()
        archive(each, pair)
    assert sorted(map(keys_in_index, volumes(pair[1]))) == [
        ["common0", "abandoned0"],
        ["common0", "kept0"],
        ["foreign0"],
    ]


def test_runs_without_samples(running):
    cluster = running(**SMALL)
    pair = folders(cluster)
    save(cluster, "key", 2)
    cluster.stop_run()
    release(cluster, 1)
    assert "only in its exports" in archive(cluster, pair).stdout
    assert not manifest(*volumes(pair[0]))["has_samples"] and keys_in_index(*volumes(pair[0])) == [
        "key0",
        "key1",
    ]
    assert "released" in cluster.pluck("get", "--run", 1, 1, expect=1).stderr
    cluster.start_run()
    cluster.stop_run()
    assert "0 records" in archive(cluster, pair, run=2).stdout
    assert "no run 3" in archive(cluster, pair, run=3, expect=1).stderr


def test_samples_that_a_restore_brings_back_to_a_released_run_are_read_from_each_folder(running):
    cluster = running(**SMALL)
    pair = folders(cluster)
    save(cluster, "key", 2)
    cluster.stop_run()
    records = cluster.objects("get", "--run", 1, "1-2")
    backups = back_up_all(cluster)
    release(cluster, 1)
    archive(cluster, pair)
    restore(cluster, backups)
    archive(cluster, pair)
    assert_freed(cluster, 1)
    for folder in pair:
        assert cluster.objects("get", "--archive", folder, "--run", 1, "1-2") == records
        assert [run["samples"] for run in cluster.objects("runs", "--archive", folder)] == ["archived"]


@pytest.mark.parametrize("stored", VERSIONS, ids=lambda stored: stored.suffix[1:])
def test_the_runs_of_an_earlier_version(configured, stored):
    cluster = configured(**LAYOUT)
    install(cluster, stored)
    cluster.up()
    cluster.stop_run()
    pair = folders(cluster)
    packs = {run: logged_packs(cluster, run) for run in (2, 3)}
    for run, lines in answers(stored)["list"].items():
        archive(cluster, pair, run=run)
        (volume,) = volumes(pair[1], run)
        assert keys_in_index(volume) == [line["key"] for line in lines]
        assert manifest(volume)["has_samples"] == (run != 1)
    assert manifest(*volumes(pair[0], 2))["incomplete"] == 1
    for run in (2, 3):
        assert_freed(cluster, run)
        assert_hold(pair, packs[run], run)
