"""A storage node can be added as the manual says, also under the number of one that was dropped."""

import pytest

from harness.waiting import eventually
from test_identity import SMALL, save


@pytest.mark.parametrize("has_note", [False, True])
def test_the_cluster_starts(running, has_note):
    cluster = running(**SMALL, storage=4)
    save(cluster, "kept", 3)
    cluster.pluck("retire", "storage-3", "--yes")
    eventually(lambda: not (cluster.root / "state" / "storage-3.draining").exists(), "it to be drained")
    cluster.down()
    cluster.reconfigure(storage=3)
    cluster.wipe("storage-3")
    cluster.up()
    cluster.down()
    if not has_note:
        (cluster.root / "state" / "storage-3.retired").unlink(missing_ok=True)

    cluster.reconfigure(storage=4)
    started = cluster.pluck("up", "--detach", "--timeout", 12, expect=None)
    assert "waiting for storage-3" not in started.stderr
    assert started.returncode == 0
