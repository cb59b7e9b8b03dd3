"""A run that `salvage` cut short can be exported and released, wherever its log has holes."""

import shutil

import pytest

from harness import blobs
from harness.exports import manifest
from test_identity import SMALL, save
from test_salvage import start_in_doubt


@pytest.mark.parametrize("lost", ["key2", "key4"])
def test_what_is_left_is_exported_and_released(running, lost):
    cluster = running(**SMALL)
    save(cluster, "key", 5)
    for command in ("pause", "resume"):  # So that the hole is not the log's end.
        cluster.pluck("run", command)
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    blobs.page_with(cluster, lost).destroy()  # As if its third copy had not been made yet.
    cluster.wipe("storage-0", "storage-1")
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")

    for _ in range(2):
        cluster.pluck("export", "--run", 1, "a", expect=1)
    assert manifest(cluster.root / "a")["finished"]
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    cluster.pluck("release", "--run", 1, "a", "b", "--same-filesystem", "--accept-losses")
