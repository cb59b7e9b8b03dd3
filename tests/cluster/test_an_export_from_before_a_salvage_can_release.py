"""A file that was written before a loss may have more than the cluster, also if the loss is the log's end."""

import shutil

import pytest

from harness import blobs
from test_identity import SMALL, save
from test_salvage import start_in_doubt


@pytest.mark.parametrize("lost_records", [0, 3])
def test_accepted_losses_allow_the_fuller_export(running, lost_records):
    cluster = running(**SMALL)
    save(cluster, "kept", 3)
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    save(cluster, "tail", lost_records)
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, "a")
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    cluster.kill_everything()
    cluster.wipe("storage-0", "storage-1")
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")

    done = cluster.pluck("release", "--run", 1, "a", "b", "--same-filesystem", "--accept-losses", expect=None)
    assert done.returncode == 0, done.stderr
