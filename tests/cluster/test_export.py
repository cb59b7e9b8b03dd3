"""An export holds exactly the stored records, however it was interrupted."""

import json
import os
import shutil
import time

import h5py
import pytest

from checker.detector import MS, SECOND, US, Detector
from checker.records import check_record
from harness.client import decision, window
from harness.disks import SmallDisk
from harness.exports import comparable, exported, listed_files, manifest, manifest_file
from harness.users import NOBODY, as_user
from harness.waiting import PATIENCE_S, eventually, now


def export(cluster, folder, *options, **more):
    return cluster.pluck("export", "--run", 1, folder, *options, **more)


def stored(cluster, *filters):
    return comparable(cluster.objects("get", "--run", 1, *(filters or ["--from", 0])))


def fill_and_stop(cluster, count=60, length=50 * MS):
    """Each record has 160 kB of samples."""
    t = now()
    lines = (window(f"k{n}", t + n * MS, t + n * MS + length, modules="all") for n in range(count))
    assert set(cluster.results(*lines)) == {"saved"}
    cluster.stop_run()


@pytest.mark.smoke
def test_an_export_equals_the_stored_run(running):
    drops = {"kind": "drop", "link": 1, "start_s": 0, "length_s": 0.01, "every_s": 0.05}
    cluster = running(faults=[drops], settings={"selection.min_charge": 5})
    client = cluster.client()
    client.wait_for("start")  # The oldest window has only a second to spare.
    client.feed(
        decision("gaps", now(), 0, 200 * MS, modules=[0, 3], type="béam"),
        window("no sample", now() // MS * MS + 1, now() // MS * MS + 2),
        window("before the links started", now() - 9 * SECOND, now() - 9 * SECOND + 100 * MS),
        decision("a/b\0c ✓", modules="all"),
        *(decision(f"k{n}", after=(n + 1) * 7 * US, random={"count": 3}) for n in range(100)),
    )
    client.finish()
    cluster.stop_run()
    folder = cluster.root / "new" / "folder"
    (summary,) = cluster.objects("export", "--run", 1, "new/folder")
    records = exported(folder)
    assert records == stored(cluster) and not all(record["complete"] for record in records)
    assert (summary["records"], summary["finished"]) == (104, True)
    (livetime,) = cluster.objects("livetime", "--run", 1)
    with h5py.File(folder / "run000001_000000.hdf5") as file:
        assert json.loads(file.attrs["livetime"]) == manifest(folder)["livetime"] == livetime
        configuration = json.loads(file.attrs["configuration"])
        assert configuration["selection"]["min_charge"] == 5 and configuration["detector"]["channels"] == 2
        assert {dataset.shape[1] for group in file.values() for dataset in group.values()} == {2}


def test_selection(cluster):
    t = now()
    cluster.submit(*(decision(f"k{n}", t + n * MS, modules=[n % 8], type="ab"[n % 2]) for n in range(40)))
    cluster.stop_run()
    selections = [
        ["--from", t + 5 * MS, "--to", t + 9 * MS],
        ["--module", 3, "--module", 6],
        ["--type", "b", "--module", 1],
        ["3-5", "40"],
    ]
    for n, selection in enumerate(selections):
        for _ in range(2):
            export(cluster, n, *selection)
            records = exported(cluster.root / str(n))
            assert records == stored(cluster, *selection) and len(records) == [5, 10, 5, 4][n]
    export(cluster, "none", "--type", "c")
    assert exported(cluster.root / "none") == [] and manifest(cluster.root / "none")["finished"]
    assert "another selection" in export(cluster, 0, expect=2).stderr


def test_bad_input_writes_nothing(cluster):
    (cluster.root / "file").touch()
    for options in (["file"], [""], ["x", "--module", 8], ["x", "--jobs", 0]):
        export(cluster, *options, expect=2)
    for size in ("5", "0.9MB", "2PB", "1,5GB", "1.5.5GB", "4 gigs", "-4GB", "nan", ""):
        assert (
            f'"{size}" is not a size from 1MB' in export(cluster, "x", f"--file-size={size}", expect=2).stderr
        )
    assert "no run 2" in cluster.pluck("export", "--run", 2, "x", expect=1).stderr
    assert not (cluster.root / "x").exists()


def test_files_that_it_does_not_know_are_kept(running):
    cluster, other = running(), running()
    fill_and_stop(cluster, 2)
    folder = cluster.root / "out"
    export(cluster, folder)
    assert "another cluster" in export(other, folder, expect=2).stderr
    cluster.start_run()
    cluster.stop_run()
    cluster.pluck("export", "--run", 2, folder)
    assert exported(folder) == stored(cluster) and exported(folder, 2) == []
    manifest_file(folder).unlink()
    export(cluster, folder, expect=2)
    assert (folder / "run000001_000000.hdf5").exists()


def test_files_roll_over_beside_a_very_large_record(running):
    drops = {"kind": "drop", "link": 1, "start_s": 0, "length_s": 0.3, "every_s": 0.7}
    detector = Detector(modules=2, channels=64, sample_period_ns=10_000, buffer_s=3)
    cluster = running(detector=detector, faults=[drops])
    t = now()
    lengths = [10 * MS] * 9 + [2 * SECOND] + [10 * MS] * 9
    cluster.submit(*(window(f"k{n}", t, t + length, send=t + n * MS) for n, length in enumerate(lengths)))
    cluster.stop_run()
    export(cluster, "out", "--file-size", "1MB")
    records, files = exported(cluster.root / "out"), listed_files(cluster.root / "out")
    assert records == stored(cluster)
    check_record(records[9], detector)
    (large,) = [file for file in files if file["bytes"] > 1_000_000]
    assert (large["first_trigger"], large["last_trigger"]) == (10, 10) and len(files) == 7


def test_small_records_keep_to_the_file_size(cluster):
    t = now()
    cluster.submit(
        *(decision(f"{n:064}", t, type="t" * 64, random={"count": n % 8 + 1}) for n in range(1500))
    )
    cluster.stop_run()
    export(cluster, "out", "--file-size", "1MB")
    sizes = [file["bytes"] for file in listed_files(cluster.root / "out")]
    assert max(sizes) <= 1_000_000 and min(sizes[:-1]) > 600_000

    def cuts(size):
        export(cluster, size, "--file-size", size)
        return [file["last_trigger"] for file in listed_files(cluster.root / size)]

    assert cuts("1.5MB") == cuts("1500000") == cuts("0.0015 gb") != cuts("1.5MiB") == cuts("1536KiB")


def test_following_through_a_takeover_until_the_run_is_rolled(cluster):
    folder = cluster.root / "out"
    follower = cluster.spawn("export", "--run", 1, folder, "--follow", "--delay", 0.3)
    with cluster.load(rate_hz=100) as load:
        eventually(lambda: len(listed_files(folder)) >= 2, "files of the open run")
        assert "already running" in export(cluster, folder, expect=1).stderr
        cluster.kill(cluster.leader())
        load.flows()
        cluster.client([decision("ahead", now() + 2 * SECOND, send=0)]).wait_for("accepted")
        cluster.runs.append(int(cluster.pluck("run", "roll").stdout))
        assert follower.wait(PATIENCE_S) == 0
    assert manifest(folder)["finished"] and exported(folder) == stored(cluster)
    assert [manifest(folder)["livetime"]] == cluster.objects("livetime", "--run", 1)


def test_an_open_run_is_exported_so_far_and_continued(cluster):
    cluster.submit(decision("first"))
    export(cluster, "out")
    assert not manifest(cluster.root / "out")["finished"] and len(exported(cluster.root / "out")) == 1
    fill_and_stop(cluster, 3)
    export(cluster, "out")
    assert manifest(cluster.root / "out")["finished"] and exported(cluster.root / "out") == stored(cluster)


def test_resuming_after_kills(cluster):
    fill_and_stop(cluster, 300)
    folder, unfinished = cluster.root / "out", 0
    for attempt in range(6):
        done = len(listed_files(folder))
        process = cluster.spawn("export", "--run", 1, folder, "--file-size", "1MB", "--jobs", 2)
        while process.poll() is None and len(listed_files(folder)) == done:
            time.sleep(0.002)
        time.sleep(attempt * 0.004)
        process.kill()
        process.wait()
        unfinished += not manifest(folder)["finished"]
        for path in folder.glob("*.hdf5"):
            with h5py.File(path) as file:
                assert len(file) == file.attrs["records"]
    first = (folder / "run000001_000000.hdf5").stat()
    export(cluster, folder)
    assert unfinished > 0 and exported(folder) == stored(cluster)
    assert (folder / "run000001_000000.hdf5").stat().st_mtime_ns == first.st_mtime_ns


def test_resuming_after_a_full_disk(cluster, cleanup):
    fill_and_stop(cluster, 100)
    disk = cleanup.enter_context(SmallDisk(cluster.root / "disk", 32))
    folder = cluster.root / "disk" / "out"
    disk.fill()
    assert "No space left" in export(cluster, folder, expect=1).stderr
    filler = cluster.root / "disk" / "filler"
    os.truncate(filler, filler.stat().st_size - 8_000_000)
    assert "No space left" in export(cluster, folder, "--file-size", "2MB", "--jobs", 1, expect=1).stderr
    assert not manifest(folder)["finished"] and 0 < len(exported(folder)) < 100
    disk.free()
    export(cluster, folder)
    assert exported(folder) == stored(cluster)


def test_damaged_and_lost_files_are_written_again(cluster):
    fill_and_stop(cluster)
    folder = cluster.root / "out"
    export(cluster, folder, "--file-size", "1MB")
    lost, cut, changed = sorted(folder.glob("*.hdf5"))[1:4]
    lost.unlink()
    os.truncate(cut, 1000)
    with open(changed, "r+b") as file:
        file.seek(500_000)
        file.write(b"wrong")
    cluster.kill("storage-0")
    export(cluster, folder)
    assert exported(folder) == stored(cluster)


def test_files_that_are_spoilt_while_it_follows_are_written_again(cluster):
    folder = cluster.root / "out"
    follower = cluster.spawn("export", "--run", 1, folder, "--follow", "--delay", 0.1)
    with cluster.load(rate_hz=50, reader=False):
        eventually(lambda: len(listed_files(folder)) >= 4, "files of the open run")
    lost, cut, replaced, linked = (folder / file["name"] for file in listed_files(folder)[:4])
    lost.unlink()
    os.truncate(cut, 1000)
    replaced.write_bytes(bytes(replaced.stat().st_size))
    os.link(linked, cluster.root / "link")
    cluster.stop_run()
    assert follower.wait(PATIENCE_S) == 0
    assert manifest(folder)["finished"] and exported(folder) == stored(cluster)
    assert linked.samefile(cluster.root / "link"), "a sound file was written again"


def test_a_colleague_resumes_in_a_groups_folder(cluster):
    def options_of(user):
        home = cluster.root / f"home-{user}"
        shutil.copytree(cluster.folder("credentials"), home / "state" / "credentials")
        shutil.copy(cluster.config, home)
        for path in home.rglob("*"):
            os.chown(path, user, NOBODY)
        return {**as_user(cluster, user), "umask": 0o022, "env": {"PLUCK_CONFIG": str(home / "pluck.toml")}}

    as_user(cluster, NOBODY)
    first, second = options_of(NOBODY), options_of(NOBODY - 1)
    folder = cluster.root / "out"
    folder.mkdir()
    os.chown(folder, 0, NOBODY)
    folder.chmod(0o2775)
    cluster.submit(decision("first"))
    export(cluster, folder, **first)
    folder.joinpath(manifest_file(folder).name + ".partial").touch(0o644)  # As after a kill.

    cluster.submit(decision("second"))
    follower = cluster.spawn("export", "--run", 1, folder, "--follow", "--delay", 0.1, **second)
    eventually(lambda: len(listed_files(folder)) == 2, "the colleague's file")
    for rival in (first, second):
        assert "already running" in export(cluster, folder, expect=1, **rival).stderr
    cluster.stop_run()
    assert follower.wait(PATIENCE_S) == 0
    assert exported(folder) == stored(cluster)
