"""Accepted triggers are saved when another program fills the disks, whatever the filesystem."""

import time

import pytest

from harness.fillers import MEGABYTES, NOISY, ROOTS_RESERVE, fill_under_accepted_triggers

NO_FALLOCATE = ["-m", "0", "-O", "^extent,^64bit"], 160  # It is really written.


@pytest.mark.parametrize("runs", [1, 2])
def test_root_fills_the_disks_and_its_own_reserve(configured, cleanup, runs):
    cluster, client = fill_under_accepted_triggers(configured, cleanup, *ROOTS_RESERVE, runs)
    assert [outcome.result for outcome in client.finish()] == ["saved"] * MEGABYTES
    cluster.stop_run()
    # The segments end in zeros, which only the processes that wrote them know of.
    cluster.kill(*cluster.names("storage"))()
    cluster.wait_until_healthy()
    assert all(cluster.verifies(run + 1) for run in range(runs))


@pytest.mark.parametrize(
    "disk, runs", [(ROOTS_RESERVE, 4), (NO_FALLOCATE, 1)], ids=["many runs", "no fallocate"]
)
def test_triggers_without_allocated_room_wait_whole_until_there_is_some(configured, cleanup, disk, runs):
    cluster, client = fill_under_accepted_triggers(configured, cleanup, *disk, runs, timeout=None)
    time.sleep(NOISY.buffer_s + 1)
    for name in cluster.names("storage"):
        (cluster.folder(name) / "filler").unlink()
    assert [outcome.last.get("complete") for outcome in client.finish()] == [True] * MEGABYTES
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert all(cluster.verifies(run + 1) for run in range(runs))
