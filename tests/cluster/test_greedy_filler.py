"""Neither a program that goes on writing to the full disks nor a restart takes accepted triggers' room."""

import contextlib
import itertools
import os
import threading
import time
import tomllib

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision, window
from harness.disks import ImageDisk, keep_mounts_private
from harness.waiting import now, sleep_until
from test_reserved_blocks import MEGABYTES, ROOTS_RESERVE, fill_under_accepted_triggers

pytestmark = [pytest.mark.heavy, pytest.mark.skipif(os.geteuid() != 0, reason="mounting a disk needs root")]

DETECTOR = Detector(modules=25, links_per_module=1, channels=16, buffer_s=6)
RECORDS, RECORD_BYTES = 24, 8_000_000


@pytest.fixture
def start(configured, cleanup, tmp_path):
    """Two storage nodes on ext4 disks of their own. The samples are random, so they do not compress."""

    def make(**options):
        keep_mounts_private()
        (waveform := tmp_path / "waveform").write_bytes(os.urandom(96 * 2 * 65_536))
        keys = tomllib.loads(configured().pluck("init", "--waveform", waveform, "-").stdout)["simulation"]
        settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
        settings |= {"detector.hold_s": 10, "detector.link_wait_s": 60}
        cluster = configured(detector=DETECTOR, readouts=1, storage=2, settings=settings, **options)
        folders = map(cluster.folder, cluster.names("storage"))
        disks = [cleanup.enter_context(ImageDisk(folder, 1400)) for folder in folders]
        cluster.up()
        cluster.start_run()
        client = cluster.client()
        client.feed(decision("small", modules=[1]))
        client.wait_for("saved")
        return cluster, client, disks

    return make


def send(client, also=(), in_turn=False):
    """Returns when their windows end. In turn, the last one only just fits the room that is allocated."""
    end = now() + 9 * SECOND
    for module in range(1, RECORDS + 1):
        client.feed(window(f"k{module}", end - 5 * SECOND, end, modules=[module], send=0))
        if in_turn:
            client.wait_for("accepted", 1 + module, every=0.01)
            time.sleep(0.03)
    return end


def all_are_saved(client, seconds=6):
    deadline = now() + seconds * SECOND
    while len(client.heard("saved", "refused")) <= RECORDS and now() < deadline:
        time.sleep(0.1)
    return len(client.heard("saved")) == len(client.heard("accepted"))


def write_on(file, done):
    """As a copying program that tries again after a failed write."""
    with open(file, "ab", buffering=0) as output:
        while not done.wait(0.001):
            with contextlib.suppress(OSError):
                while output.write(bytes(1 << 20)):
                    pass


def test_beside_a_program_that_goes_on_writing(start, cleanup):
    cluster, client, disks = start()
    end = send(client, in_turn=True)
    for disk in disks:
        disk.fill()
    done = threading.Event()
    for name in cluster.names("storage"):
        threading.Thread(target=write_on, args=(cluster.folder(name) / "filler", done)).start()
        cleanup.callback(done.set)
    sleep_until(end)
    assert all_are_saved(client, cluster.allow(6))


def test_across_restarts_of_a_node_that_has_begun_to_use_the_room(start):
    cluster, client, disks = start()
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


def test_many_starts_on_filled_disks_leave_the_log_its_room(start):
    cluster, _, disks = start()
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


def test_a_folder_on_a_filled_disk_can_grow_by_a_name(start):
    cluster, _, disks = start()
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
