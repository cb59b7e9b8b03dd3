"""`down` ends an idle cluster whose `cluster.dir` has been deleted, whatever the file says by now."""

import shutil

import pytest

from harness.client import decision


@pytest.mark.parametrize("readouts", [2, 1])
def test_down_ends_an_idle_cluster_after_a_deletion_and_an_edit(cluster, readouts):
    cluster.submit(decision("saved"))
    cluster.stop_run()
    shutil.rmtree(cluster.root / "state", ignore_errors=True)
    cluster.reconfigure(readouts=readouts)
    cluster.pluck("down", "--timeout", 2)
