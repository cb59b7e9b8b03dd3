"""`down` ends an idle cluster whose `cluster.dir` has been deleted, whatever the file says by now."""

import shutil

import pytest

from harness.client import decision
from harness.known_bugs import known_bug, open_bug


@pytest.mark.parametrize(
    "readouts", [2, pytest.param(1, marks=open_bug(151, "down refuses an idle cluster"))]
)
def test_down_ends_an_idle_cluster_after_a_deletion_and_an_edit(cluster, readouts):
    cluster.submit(decision("saved"))
    cluster.stop_run()
    shutil.rmtree(cluster.root / "state", ignore_errors=True)
    cluster.reconfigure(readouts=readouts)
    down = cluster.pluck("down", "--timeout", 2, expect=None)
    with known_bug():
        assert down.returncode == 0, down.stderr
