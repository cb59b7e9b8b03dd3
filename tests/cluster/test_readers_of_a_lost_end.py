"""Where the end of the log is lost, readers say so. They neither wait in vain nor deny a decision."""

import subprocess
import sys

from harness import blobs
from harness.cluster import BINARY
from harness.exports import manifest
from harness.waiting import PATIENCE_S
from test_identity import SMALL, save
from test_salvage import TWO, start_in_doubt

FOLLOWER = """
import pluck
for record in pluck.Cluster().records(1, follow=True):
    print(record.trigger, flush=True)
"""


def in_doubt(running):
    """Run 1 has the record of `kept0`, and had that of `lost0`."""
    cluster = running(**SMALL)
    save(cluster, "kept", 1)
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    save(cluster, "lost", 1)
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    return cluster


def test_followers_give_what_is_left_and_fail(running):
    cluster = in_doubt(running)
    environment = {"PYTHONPATH": BINARY.parent / "python", "PLUCK_CONFIG": cluster.config}
    command = [sys.executable, "-c", FOLLOWER]
    done = subprocess.run(command, env=environment, timeout=PATIENCE_S, capture_output=True, text=True)
    assert done.stdout == "1\n" and "cannot be followed" in done.stderr
    assert "cannot be followed" in cluster.pluck("export", "--run", 1, "--follow", "a", expect=1).stderr
    assert [file["records"] for file in manifest(cluster.root / "a", 1)["files"]] == [1]


def test_explain_does_not_call_a_lost_decision_refused(running):
    cluster = in_doubt(running)
    assert "may have been lost" in cluster.pluck("explain", "--key", "lost0", expect=1).stderr
    cluster.pluck("salvage", "--yes")
    for asked in (["--key", "lost0"], [2]):
        assert "may have been lost" in cluster.pluck("explain", "--run", 1, *asked, expect=1).stderr
