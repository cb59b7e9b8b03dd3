"""The room of accepted triggers belongs to the storage nodes, and status says when their chores end."""

import contextlib
import re

import pytest

from harness.client import window
from harness.copies import fill
from harness.disks import stored_bytes
from harness.releases import release, two_copies
from harness.room import NOISY, NOISY_LINKS, kept_full, on_disks, send_noise
from harness.waiting import eventually

MEGABYTES = 12


@pytest.mark.parametrize("keeps_filling", [False, True])
def test_accepted_triggers_are_saved_and_released_whatever_takes_the_free_room(
    configured, cleanup, keeps_filling
):
    cluster, disks = on_disks(configured, cleanup, [{}] * 3, detector=NOISY, readouts=1, settings=NOISY_LINKS)
    begin = send_noise(cluster, 500)
    resume = cluster.pause(*cluster.names("builder"))
    length = 10**6 // (2 * NOISY.channels) * NOISY.sample_period_ns
    client = cluster.client(timeout=40)
    client.feed(*(window(f"k{n}", begin + n * length, begin + (n + 1) * length) for n in range(MEGABYTES)))
    client.wait_for("accepted", MEGABYTES)
    eventually(lambda: all(allocated(cluster, n) > 2 * MEGABYTES * 10**6 for n in range(3)), "room", 10)
    for disk in disks:
        disk.fill()

    with kept_full(disks) if keeps_filling else contextlib.nullcontext():
        assert client.heard("saved") == []
        resume()
        assert [outcome.result for outcome in client.finish()] == ["saved"] * MEGABYTES
        assert sum(stored_bytes(cluster.folder(name)) for name in cluster.names("storage")) > 20 * 10**6
        cluster.stop_run()
        release(cluster, *two_copies(cluster))


def allocated(cluster, node):
    return sum(file.stat().st_size for file in cluster.folder(f"storage-{node}").glob("blobs/ballast-*"))


def test_a_stopped_run_leaves_no_room_allocated(cluster):
    fill(cluster)
    eventually(lambda: allocated(cluster, 0) > 8 << 20, "room to be allocated")
    cluster.stop_run()
    eventually(lambda: allocated(cluster, 0) < 4 << 20, "the room to be given back")


def test_status_says_when_repair_and_the_scrub_will_finish(cluster):
    fill(cluster)
    eventually(lambda: cluster.status()["repair_left_s"] == 0, "nothing to repair")
    eventually(lambda: cluster.status()["scrub_left_s"] is not None, "a forecast")
    eventually(
        lambda: re.search(r"Scrub +this round ends in about \d+ s", cluster.pluck("status").stdout), "it"
    )
    cluster.kill("storage-0", "storage-1")
    eventually(lambda: cluster.status()["single_copy_blobs"], "single copies")
    assert cluster.status()["repair_left_s"] is None, "no node can take them"
