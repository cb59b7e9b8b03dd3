"""`reinstate` at a cold start waits for a silent node, whose disk may be the only one with the log's end."""

import contextlib
import subprocess

import pytest

from harness.waiting import PATIENCE_S, eventually
from test_identity import SMALL, save


@pytest.mark.parametrize("is_reinstating", [False, True])
def test_saved_records_come_back_with_the_silent_node(running, is_reinstating):
    cluster = running(**SMALL)
    state = cluster.root / "state"
    save(cluster, "first", 2)
    cluster.pluck("retire", "storage-2", "--yes")
    eventually(lambda: not (state / "storage-2.draining").exists(), "it to be drained")
    save(cluster, "second", 4)
    bookmarks = {file: file.read_bytes() for file in state.glob("storage-0*.bookmark")}
    roll_back = cluster.snapshot("storage-0")
    cluster.wait_until_healthy()
    save(cluster, "victim", 2)
    saved = cluster.objects("list", "--run", 1)
    names = list(cluster.nodes())
    cluster.kill_everything()
    cluster.lose_memory()

    roll_back()
    for file, old in bookmarks.items():  # They lie on the same disk by default.
        file.write_bytes(old)
    cluster.start(*(name for name in names if name != "storage-1"))
    eventually(lambda: "waiting for storage-1)" in cluster.pluck("status", expect=None).stdout, "the wait")
    if is_reinstating:
        reinstate = cluster.spawn("reinstate", "storage-2")
        with contextlib.suppress(subprocess.TimeoutExpired):
            reinstate.wait(cluster.allow(6))
    cluster.start("storage-1")
    if is_reinstating:
        assert reinstate.wait(PATIENCE_S) == 0
    cluster.leader()
    assert cluster.objects("list", "--run", 1) == saved
