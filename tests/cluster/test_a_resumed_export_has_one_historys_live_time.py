"""After a restore, no file of a resumed export calls the abandoned history's live time final."""

import json

import h5py
import pytest

from harness.exports import listed_files, manifest
from harness.folders import back_up, put_in_place
from test_identity import SMALL, STORAGE, save


@pytest.mark.parametrize("is_restored", [False, True])
def test_files_and_manifest_agree_on_the_final_live_time(running, is_restored):
    cluster = running(**SMALL)
    save(cluster, "early", 3)
    cluster.pluck("down", "--keep-run")
    backups = {name: back_up(cluster, name) for name in STORAGE}
    cluster.up()
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, "a")
    cluster.down()
    if is_restored:
        for name, backup in backups.items():
            put_in_place(cluster, name, backup)
    cluster.up()
    if is_restored:  # The run is open again.
        save(cluster, "late", 3)
        cluster.stop_run()

    if cluster.pluck("export", "--run", 1, "a", expect=None).returncode != 0:
        assert is_restored  # A refusal keeps the promise too.
        return
    folder = cluster.root / "a"
    for listed in listed_files(folder):
        with h5py.File(folder / listed["name"]) as file:
            livetime = json.loads(file.attrs["livetime"])
        assert livetime["open"] or livetime == manifest(folder)["livetime"]
