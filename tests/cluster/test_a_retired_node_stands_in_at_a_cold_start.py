"""`reinstate` works when one of the last two storage nodes has died, also if that was in a power cut."""

import contextlib
import subprocess

import pytest

from harness.waiting import eventually
from test_identity import SMALL, save


@pytest.mark.parametrize("is_cold", [False, True])
def test_saving_goes_on(running, is_cold):
    cluster = running(**SMALL)
    save(cluster, "before", 3)
    cluster.pluck("retire", "storage-2", "--yes")
    eventually(lambda: not (cluster.root / "state" / "storage-2.draining").exists(), "it to be drained")
    if is_cold:
        names = list(cluster.nodes())
        cluster.kill_everything()
        cluster.lose_memory()
        cluster.start(*(name for name in names if name != "storage-1"))

        def waits_for_the_dead_node():
            return "waiting for storage-1)" in cluster.pluck("status", expect=None).stdout

        eventually(waits_for_the_dead_node, "the start to wait")
    else:
        cluster.kill("storage-1")

    reinstate = cluster.spawn("reinstate", "storage-2", *(["--without", "storage-1"] if is_cold else []))
    with contextlib.suppress(subprocess.TimeoutExpired):  # It would fail after 30 s.
        reinstate.wait(cluster.allow(12))
    assert reinstate.returncode == 0
    save(cluster, "after", 1)
