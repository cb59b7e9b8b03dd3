"""`pluck archive` makes a manifest that both folders lack from the volume's own files, or changes nothing."""

import pytest

from harness.archivers import SHORT_VOLUMES, wait_until_archived
from harness.archives import archive, contents, finished_volumes, flip, folders, manifest, volumes
from harness.dumps import dump
from harness.freeing import wait_until_freed
from harness.histories import SMALL, back_up_all, restore, save
from harness.last_release import installed, release_2f0afab
from harness.waiting import eventually


def essentials(volume):
    """The order of the files means nothing, and the configuration may have gone with another run's pages."""
    found = manifest(volume)
    return {**found, "files": sorted(found["files"], key=str), "crc64": None, "configuration": None}


def but_manifests(pair):
    return [{k: v for k, v in contents(folder).items() if k.name != "manifest.json"} for folder in pair]


def assert_made_again(cluster, pair):
    all_volumes = [volume for folder in pair for volume in volumes(folder)]
    before, files = list(map(essentials, all_volumes)), but_manifests(pair)
    for volume in all_volumes:
        (volume / "manifest.json").unlink()
    archive(cluster, pair)
    assert list(map(essentials, all_volumes)) == before and but_manifests(pair) == files
    assert cluster.verifies(1)


def freed_run(running):
    cluster = running(**SMALL)
    save(cluster, "freed key", 3)
    assert cluster.results(dump("dump", 0)) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    archive(cluster, pair := folders(cluster))
    wait_until_freed(cluster, "freed key")
    return cluster, pair


def test_of_a_run_and_its_dump(running):
    assert_made_again(*freed_run(running))


def test_of_a_run_that_a_salvage_has_ended(running):
    cluster = running(**SMALL)
    save(cluster, "freed key", 3)
    backups = back_up_all(cluster, "--keep-run")
    save(cluster, "lost key", 1)
    restore(cluster, backups)
    archive(cluster, pair := folders(cluster), "--accept-losses")
    wait_until_freed(cluster, "freed key")
    assert manifest(volumes(pair[0])[0])["lost"]["records"]
    assert_made_again(cluster, pair)


def test_of_a_run_that_the_log_has_cut(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    for count in (1, 2):
        save(cluster, f"key {count}", 2)
        eventually(lambda: len(finished_volumes(pair[1])) >= count, "a volume")
    assert cluster.results(dump("dump", 0)) == ["saved"]
    cluster.stop_run()
    wait_until_archived(cluster)
    cluster.kill("archiver-0")
    assert_made_again(cluster, pair)


def test_of_a_cut_run_that_an_earlier_release_wrote_as_one_volume(configured):
    with installed(release_2f0afab()):
        cluster = configured(settings=SHORT_VOLUMES, **SMALL)
        pair = folders(cluster)
        cluster.up()
        eventually((pair[1] / "pluck-archive.json").exists, "the marks")
        cluster.kill("archiver-0")
        cluster.start_run()
        save(cluster, "early", 1)
        eventually(lambda: cluster.status()["archive"]["waiting_volumes"], "a cut")
        save(cluster, "late", 1)
        cluster.down()
        cluster.reconfigure(settings={})
        cluster.up()
        archive(cluster, pair)
        cluster.down()
    cluster.up()
    assert [manifest(volume)["records"] for volume in volumes(pair[0])] == [2]
    assert_made_again(cluster, pair)


@pytest.mark.parametrize("harm", ["packs-*", "index.hdf5"])
def test_not_if_the_files_leave_a_doubt(running, harm):
    cluster, pair = freed_run(running)
    first, second = (finished_volumes(folder)[0] for folder in pair)
    texts = {volume: (volume / "manifest.json").read_bytes() for volume in (first, second)}
    for volume in texts:
        (volume / "manifest.json").unlink()
    if harm == "index.hdf5":
        flip(first / harm, -1)
    else:
        for volume in texts:
            next(volume.glob(harm)).unlink()
    before = list(map(contents, pair))
    done = archive(cluster, pair, expect=1)
    assert "cannot be made from its files" in done.stdout + done.stderr
    assert list(map(contents, pair)) == before
