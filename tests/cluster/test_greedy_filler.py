"""Neither a program that goes on writing to the full disks nor a restart takes accepted triggers' room."""

import contextlib
import itertools
import os
import threading
import time

import pytest

from checker.detector import SECOND
from harness.client import window
from harness.fillers import MEGABYTES, RECORDS, ROOTS_RESERVE, all_are_saved, fill_under_accepted_triggers
from harness.waiting import now, sleep_until

pytestmark = [pytest.mark.heavy, pytest.mark.skipif(os.geteuid() != 0, reason="mounting a disk needs root")]


def send(client, also=(), in_turn=False):
    """Returns when their windows end. In turn, the last one only just fits the room that is allocated."""
    end = now() + 9 * SECOND
    for module in range(1, RECORDS + 1):
        client.feed(window(f"k{module}", end - 5 * SECOND, end, modules=[module], send=0))
        if in_turn:
            client.wait_for("accepted", 1 + module, every=0.01)
            time.sleep(0.03)
    return end


def write_on(file, done):
    """As a copying program that tries again after a failed write."""
    with open(file, "ab", buffering=0) as output:
        while not done.wait(0.001):
            with contextlib.suppress(OSError):
                while output.write(bytes(1 << 20)):
                    pass


def test_beside_a_program_that_goes_on_writing(on_ext4, cleanup):
    cluster, client, disks = on_ext4()
    end = send(client, in_turn=True)
    for disk in disks:
        disk.fill()
    done = threading.Event()
    for name in cluster.names("storage"):
        threading.Thread(target=write_on, args=(cluster.folder(name) / "filler", done)).start()
        cleanup.callback(done.set)
    sleep_until(end)
    assert all_are_saved(client, cluster.allow(6))


def test_across_restarts_of_a_node_that_has_begun_to_use_the_room(on_ext4):
    cluster, client, disks = on_ext4()
    first = now() + 2 * SECOND
    ends = [first, first + 3 * SECOND, first + 6 * SECOND]
    for module, end in enumerate(ends, 1):
        client.feed(window(f"k{module}", end - 5 * SECOND, end, modules=[module], send=0))
    client.wait_for("accepted", 1 + len(ends))
    for disk in disks:
        disk.fill()
    for saved in range(2, 1 + len(ends)):
        client.wait_for("saved", saved)
        cluster.kill("storage-0")()
    client.wait_for("saved", 1 + len(ends))
    cluster.stop_run()
    assert cluster.verifies(1)


def test_many_starts_on_filled_disks_leave_the_log_its_room(on_ext4):
    cluster, _, disks = on_ext4()
    cluster.stop_run()
    time.sleep(1)  # Until no room is promised any more.
    for disk in disks:
        disk.fill()
    for _ in range(22):
        cluster.down()
        cluster.up()
    assert cluster.verifies(1)


def use_up_names(folder):
    """On a filled disk, until the node's folder would have to grow for one more."""
    (other := folder / "blobs" / "other").touch()
    with pytest.raises(OSError, match="No space"):
        for number in itertools.count():
            os.link(other, other.with_name(str(number)))


def test_a_folder_on_a_filled_disk_can_grow_by_a_name(on_ext4):
    cluster, _, disks = on_ext4()
    cluster.down()
    for name, disk in zip(cluster.names("storage"), disks):
        for spare in cluster.folder(name).glob("blobs/ballast-name-*"):  # An earlier release has none.
            spare.unlink()
        disk.fill()
        use_up_names(cluster.folder(name))
    cluster.up()
    assert cluster.verifies(1)


def test_a_folder_that_cannot_grow_into_roots_reserve_takes_accepted_triggers(configured, cleanup):
    def crowd(cluster, name):
        resume = cluster.pause(name)  # Or the links could take room that the node has just made.
        use_up_names(cluster.folder(name))
        resume()

    cluster, client = fill_under_accepted_triggers(configured, cleanup, *ROOTS_RESERVE, then=crowd)
    assert [outcome.result for outcome in client.finish()] == ["saved"] * MEGABYTES
    cluster.stop_run()
    assert cluster.verifies(1)
