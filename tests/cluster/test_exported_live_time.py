"""An export that names no loss has the right live time in every file that calls it final."""

import json
import time

import h5py

from harness import blobs
from harness.exports import listed_files, manifest
from harness.histories import SMALL, save
from harness.holes import cold_start_without


def test_the_files_have_the_pause_once_its_page_is_back(running):
    cluster = running(**SMALL)
    save(cluster, "key", 2)
    earlier = set(blobs.pages(cluster))
    cluster.pluck("run", "pause")
    with_pause = set(blobs.pages(cluster)) - earlier
    time.sleep(1)
    cluster.pluck("run", "resume")
    cluster.stop_run()
    cluster.wait_for_two_copies()
    blobs.wait_for_third_copies(cluster)
    pages = blobs.pages(cluster)
    cold_start_without(cluster, *(pages[number] for number in with_pause))
    assert "repeat the command" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
    cluster.down()
    for number in with_pause:
        pages[number].mend()
    cluster.up()

    for folder in (cluster.root / "a", cluster.root / "new"):
        cluster.pluck("export", "--run", 1, folder)
        listed = manifest(folder)
        assert "lost" not in listed and listed["livetime"]["types"][0]["dead"]["paused"] > 10**9
        (only,) = listed_files(folder)
        with h5py.File(folder / only["name"]) as file:
            livetime = json.loads(file.attrs["livetime"])
        assert livetime["open"] or livetime == listed["livetime"]
