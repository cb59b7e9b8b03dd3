"""Repeating an export keeps what only the export has, and takes in what the cluster has got back."""

import time

import h5py
import pytest

from harness import blobs
from harness.disks import compiled, preloading
from harness.exports import comparable, exported, manifest
from harness.histories import SMALL, save
from harness.holes import cold_start_without, release

FIRST_FILE = "run000001_000000.hdf5"


@pytest.fixture
def cluster(running):
    return running(**SMALL)


def export(cluster, **options):
    return cluster.pluck("export", "--run", 1, "a", **options)


def end_run(cluster):
    cluster.stop_run()
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)


def test_the_live_time_outlasts_the_page_with_a_pause(cluster):
    save(cluster, "key", 2)
    export(cluster)  # Its file says "open", so the manifest alone has the live time.
    earlier = set(blobs.pages(cluster))
    cluster.pluck("run", "pause")
    with_pause = set(blobs.pages(cluster)) - earlier
    time.sleep(1)
    cluster.pluck("run", "resume")
    end_run(cluster)
    export(cluster)
    right = manifest(cluster.root / "a")["livetime"]
    assert right["types"][0]["dead"]["paused"] > 10**9

    pages = blobs.pages(cluster)
    cold_start_without(cluster, *(pages[number] for number in with_pause))
    cluster.pluck("livetime", "--run", 1, expect=1)
    for _ in range(2):
        export(cluster, expect=None)
        assert manifest(cluster.root / "a")["livetime"] == right


def test_a_damaged_file_with_the_last_copy_of_lost_samples_is_kept(cluster):
    save(cluster, "key", 6)
    end_run(cluster)
    export(cluster)
    cold_start_without(cluster, *blobs.packs(cluster, 1))
    file = cluster.root / "a" / FIRST_FILE
    last_copy = file.read_bytes() + b"\0"  # Every record can still be read.
    file.write_bytes(last_copy)

    assert "is kept as run000001_000000.replaced-1" in export(cluster, expect=1).stderr
    export(cluster, expect=1)
    assert [kept.read_bytes() for kept in file.parent.glob("*.replaced-*")] == [last_copy]


def test_a_missing_file_with_a_lost_record_does_not_end_the_export_for_good(cluster):
    save(cluster, "key", 6)
    export(cluster)
    save(cluster, "later", 3)
    end_run(cluster)
    cold_start_without(cluster, blobs.page_with(cluster, "key3"))
    (cluster.root / "a" / FIRST_FILE).unlink()

    export(cluster, expect=1)
    listed = manifest(cluster.root / "a")
    assert listed["finished"] and listed["lost"]["records"] == [[4, 4]]
    assert [record["trigger"] for record in exported(cluster.root / "a")] == [1, 2, 3, 5, 6, 7, 8, 9]
    release(cluster, "--accept-losses")


@pytest.mark.parametrize("lost", ["packs", "key0", "key2", "key4"])
def test_gaps_are_filled_when_the_data_is_back(cluster, lost):
    save(cluster, "key", 5)
    end_run(cluster)
    gone = blobs.packs(cluster, 1) if lost == "packs" else [blobs.page_with(cluster, lost)]
    cold_start_without(cluster, *gone)
    export(cluster, expect=1)
    cluster.down()
    for blob in gone:
        blob.mend()
    cluster.up()
    assert cluster.verifies(1)

    export(cluster)
    assert exported(cluster.root / "a") == comparable(cluster.read_run(1).records)
    release(cluster)


def test_tables_no_longer_say_that_pages_lack_once_those_are_back(cluster):
    def lacks_pages(**options):
        cluster.pluck("export", "--run", 1, "--layout", "tables", "a", "1-2", **options)
        with h5py.File(cluster.root / "a" / FIRST_FILE) as file:
            return file.attrs["livetime_lacks_pages"]

    save(cluster, "key", 2)
    earlier = set(blobs.pages(cluster))
    cluster.pluck("include", "--link", 0)  # An event that changes no live time.
    with_event = set(blobs.pages(cluster)) - earlier
    save(cluster, "later", 1)
    end_run(cluster)
    gone = [page for number, page in blobs.pages(cluster).items() if number in with_event]
    cold_start_without(cluster, *gone)
    assert lacks_pages(expect=1)
    cluster.down()
    for page in gone:
        page.mend()
    cluster.up()
    assert not lacks_pages()


def test_a_failed_repeat_leaves_a_finished_export_finished(cluster):
    save(cluster, "key", 2)
    cluster.stop_run()
    export(cluster)
    file = cluster.root / "a" / FIRST_FILE
    file.rename(cluster.root / "tape")
    (file.with_suffix(".hdf5.partial") / "obstacle").mkdir(parents=True)
    export(cluster, expect=1)
    assert manifest(cluster.root / "a")["finished"]


def test_a_filesystem_without_locks_is_named(cluster):
    assert "No locks available" in export(cluster, env=preloading(compiled("no_locks")), expect=1).stderr
