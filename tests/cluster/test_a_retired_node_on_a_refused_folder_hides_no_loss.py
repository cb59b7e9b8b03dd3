"""A retired node that puts every read off does not keep a run with a lost pack from being exported."""

import subprocess
import time

from harness import blobs
from harness.folders import back_up, put_in_place
from harness.histories import SMALL, save
from harness.holes import cold_start_without

# A read waits that long for the retired node, which may have a copy.
READ_PATIENCE_S = 30


def test_the_rest_is_exported(running):
    other = running(**SMALL, storage=4)
    other.down()
    cluster = running(**SMALL, storage=4)
    save(cluster, "key", 3)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    cold_start_without(cluster, blobs.packs(cluster, 1)[0])
    cluster.pluck("retire", "storage-3", "--yes")
    cluster.wait_for_two_copies()
    restart = cluster.kill("storage-3")
    put_in_place(cluster, "storage-3", back_up(other, "storage-3"))
    restart()
    time.sleep(3)  # `status` says nothing of a retired node's start.

    export = cluster.spawn("export", "--run", 1, "rest", stderr=subprocess.PIPE)
    errors = export.communicate(timeout=cluster.allow(3 * READ_PATIENCE_S))[1].decode()
    assert "run 1 has lost data" in errors
