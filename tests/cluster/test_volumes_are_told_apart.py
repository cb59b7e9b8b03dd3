"""No volume takes the place of another, wherever they are moved."""

import shutil

import pytest

from harness import stored_archive
from harness.archives import archive, contents, faults, flip, folders, manifest, volumes
from harness.histories import SMALL, save
from harness.stored_cluster import install


@pytest.fixture
def two_runs(running):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    cluster.stop_run()
    cluster.start_run()
    save(cluster, "second", 3)
    cluster.stop_run()
    for run in (1, 2):
        archive(cluster, folders(cluster), run=run)
    return cluster


def test_the_volumes_of_two_runs_can_be_moved_into_one_folder(two_runs):
    a, tape = folders(two_runs, "a", "tape")
    for volume in a.glob("run-*/*"):
        shutil.copytree(volume, tape / volume.name, dirs_exist_ok=True)
    for run, records in ((1, 2), (2, 3)):
        two_runs.pluck("verify", "--archive", tape, "--run", run)
        assert len(two_runs.objects("list", "--archive", tape, "--run", run)) == records
    assert [manifest(volume)["format_version"] for volume in tape.iterdir()] == [2, 2]


def test_a_volume_that_is_put_back_as_another_is_left_as_it_is(two_runs):
    a, b = folders(two_runs)
    (one,), (two,) = volumes(a, 1), volumes(a, 2)
    shutil.rmtree(one)
    two.rename(one)

    def refusal(**how):
        before = contents(a), contents(b)
        done = archive(two_runs, (a, b), expect=None, **how)
        assert (contents(a), contents(b)) == before
        assert done.returncode == 1
        return done.stderr

    assert f"belongs in {two.relative_to(a)}" in refusal()
    assert f"move {one} away" in refusal(env=faults(unreadable=one / "manifest.json"))
    flip(one / "manifest.json", 100)
    assert f"move {one} away" in refusal()

    one.rename(two)
    for run in (1, 2):
        archive(two_runs, (a, b), run=run)
    assert contents(a) == contents(b)


def test_volumes_of_format_1_are_mended_in_place_and_may_be_renamed(configured):
    cluster = configured(**stored_archive.LAYOUT)
    install(cluster, stored_archive.ARCHIVED_4)
    a, b = folders(cluster)
    for volume in volumes(b):
        kind, number, rest = volume.name.split("-", 2)
        volume.rename(volume.with_name(f"{kind}-{number}-run-000001-{rest}"))
    whole = {file: file.read_bytes() for file in cluster.root.glob("[ab]/run-000001/*/*")}
    for volume in (volumes(a)[0], volumes(b)[1]):
        flip(volume / "manifest.json", 100)
        next(volume.glob("packs-*")).unlink()
    (volumes(a)[2] / "manifest.json").unlink()

    cluster.up()
    archive(cluster, (a, b))
    assert {file: file.read_bytes() for file in cluster.root.glob("[ab]/run-000001/*/*")} == whole
    for folder in (a, b):
        cluster.pluck("verify", "--archive", folder, "--run", 1)
