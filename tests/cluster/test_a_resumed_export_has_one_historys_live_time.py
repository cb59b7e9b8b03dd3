"""After a restore, no file of a resumed export calls the abandoned history's live time final."""

import json

import h5py
import pytest

from harness.exports import listed_files, manifest
from harness.histories import SMALL, back_up_all, restart_with, restore, restore_on_new_hosts, save


@pytest.mark.parametrize("restored", ["no", "by a salvage", "on new hosts"])
def test_files_and_manifest_agree_on_the_final_live_time(running, restored):
    cluster = running(**SMALL)
    save(cluster, "early", 3)
    backups = back_up_all(cluster, "--keep-run")
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, "a")
    if restored == "no":
        restart_with(cluster, {})
    elif restored == "by a salvage":
        restore(cluster, backups)
    else:
        restore_on_new_hosts(cluster, backups)
        save(cluster, "late", 3)
    cluster.stop_run()

    if cluster.pluck("export", "--run", 1, "a", expect=None).returncode != 0:
        assert restored != "no"  # A refusal keeps the promise too.
        return
    folder = cluster.root / "a"
    for listed in listed_files(folder):
        with h5py.File(folder / listed["name"]) as file:
            livetime = json.loads(file.attrs["livetime"])
        assert livetime["open"] or livetime == manifest(folder)["livetime"]
