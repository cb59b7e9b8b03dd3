"""A Python reader of a run that a salvage cut short is told so, and not in the middle of its own output."""

import subprocess
import sys

import pytest

from harness import blobs
from harness.client import decision
from harness.cluster import BINARY
from harness.waiting import PATIENCE_S


SCRIPT = "import pluck\nfor record in pluck.Cluster().records(1): print(record.key)"


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_python_tells_of_a_lost_tail_off_standard_output(cluster, is_cut_short):
    assert cluster.results(decision("kept")) == ["saved"]
    blobs.wait_for_third_copies(cluster)
    if is_cut_short:
        cluster.kill("storage-2")
        assert cluster.results(decision("lost")) == ["saved"]
        cluster.kill_everything()
        cluster.wipe("storage-0", "storage-1")
        cluster.pluck("up", "--detach", "--no-restart", expect=1)
        cluster.pluck("salvage", "--yes")
        cluster.wait_until_healthy()
    environment = {"PYTHONPATH": BINARY.parent / "python", "PLUCK_CONFIG": cluster.config}
    done = subprocess.run(
        [sys.executable, "-c", SCRIPT], env=environment, capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert "kept" in done.stdout.splitlines()
    assert (done.stdout, bool(done.stderr)) == ("kept\n", is_cut_short)
    assert ("PluckError" in done.stderr) == is_cut_short
