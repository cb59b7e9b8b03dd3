"""A retired node is started for as long as it may have the only copies, and is in nobody's way after that."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import blobs
from harness.disks import RemovableDisk, SmallDisk
from harness.histories import GOSSIP_S, SMALL, save
from harness.waiting import eventually
from harness.web import Site


def retire(cluster):
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()


def start(cluster):
    return cluster.pluck("up", "--detach", "--no-restart", expect=None)


def with_removable_disk(configured, cleanup):
    cluster = configured(**SMALL)
    cleanup.enter_context(SmallDisk(cluster.root / "disk"))
    (cluster.root / "state").mkdir()
    disk = cleanup.enter_context(RemovableDisk(cluster.folder("storage-2"), cluster.root / "disk"))
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 4)
    return cluster, disk


def is_started(cluster):
    return cluster.nodes()["storage-2"]["pid"] is not None


@pytest.mark.parametrize("is_slow", [False, True])
def test_up_succeeds_without_the_disk_of_a_retired_node(configured, cleanup, is_slow):
    cluster, disk = with_removable_disk(configured, cleanup)
    disk.unmount()
    # A node that is retired before it knows of this is first asked to pass its data on.
    eventually(lambda: "not mounted" in str(cluster.alarms_of("storage-2")), "the alarm")
    retire(cluster)
    cluster.down()

    if is_slow:  # The host then has only the log to learn it from.
        (note,) = (cluster.root / "state").glob("*.note")
        note.unlink()
    with ThreadPoolExecutor() as pool:
        starting = pool.submit(start, cluster)
        if is_slow:
            resume = cluster.pause(*cluster.names("trigger"))
            time.sleep(3)
            resume()
    started = starting.result()
    assert started.returncode == 0, started.stderr
    assert cluster.verifies(1)


@pytest.mark.parametrize("shown_by", ["status", "monitor"])
def test_the_disk_may_go_as_soon_as_there_are_no_single_copies(configured, cleanup, shown_by):
    cluster, disk = with_removable_disk(configured, cleanup)
    site, node = Site(cluster), cluster.pids("storage-2")
    pids = [pid for pid in cluster.servers() if b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    resume = cluster.fail("pause", "supervisor", pids=pids)
    cluster.pluck("retire", "storage-2", "--yes")
    if shown_by == "status":
        cluster.wait_for_two_copies()
    else:
        time.sleep(cluster.allow(GOSSIP_S))  # For a poll that is newer than the retirement.
        eventually(lambda: site.get("overview")["single_copy_blobs"] == 0, "no single copies")
    cluster.fail("kill", "storage-2", pids=node)
    disk.unmount()
    resume()
    time.sleep(cluster.allow(GOSSIP_S))
    cluster.down()

    started = start(cluster)
    assert started.returncode == 0, started.stderr
    assert not is_started(cluster)


def test_a_host_that_was_down_when_its_node_was_reinstated_starts_it(running):
    cluster = running(**SMALL)
    retire(cluster)
    cluster.down()
    (note,) = cluster.root.glob("state/*.note")
    stale = note.read_bytes()
    cluster.up()
    assert not is_started(cluster)
    cluster.pluck("reinstate", "storage-2")
    eventually(lambda: is_started(cluster), "the supervisor to start it")
    cluster.down()
    note.write_bytes(stale)
    cluster.up()
    assert is_started(cluster) and cluster.status()["retired"] == []


@pytest.mark.parametrize(
    "markers", [["retired"], ["retired", "draining"], ["retired", "stale"]], ids="+".join
)
def test_the_markers_of_an_earlier_release_hold_until_the_log_has_what_they_say(running, markers):
    cluster = running(**SMALL)
    save(cluster, "kept", 4)
    if "stale" not in markers:  # Killed at once, it is retired and not drained, as that release logs it.
        cluster.pluck("retire", "storage-2", "--yes")
    cluster.kill_everything()
    cluster.lose_memory()
    for note in cluster.root.glob("state/*.note"):
        note.unlink()
    for kind in set(markers) - {"stale"}:
        (cluster.root / "state" / f"storage-2.{kind}").touch()
    cluster.up()
    eventually(lambda: not list(cluster.root.glob("state/storage-2.[dr]*")), "the markers to go")
    assert is_started(cluster) == (markers != ["retired"])
    cluster.wait_for_two_copies()
    cluster.down()
    cluster.up()
    assert is_started(cluster) == ("stale" in markers) and cluster.verifies(1)


@pytest.mark.parametrize("then", ["drop it", "begin anew"])
def test_a_node_that_hung_when_it_was_retired_is_not_needed_again(running, then):
    cluster = running(**SMALL)
    save(cluster, "kept", 4)
    pids = cluster.pids("storage-2")
    cluster.pause("storage-2")
    retire(cluster)
    cluster.fail("kill", "storage-2", pids=pids)
    cluster.down()
    if then == "drop it":
        cluster.reconfigure(storage=2)
    else:
        cluster.wipe("storage-0", "storage-1")
        assert "pluck salvage" in start(cluster).stderr
        cluster.pluck("salvage", "--empty", "--yes")

    started = start(cluster)
    assert started.returncode == 0, started.stderr
    assert cluster.start_run() == (2 if then == "drop it" else 1)


def test_a_node_that_falls_silent_later_may_still_have_the_only_copies(configured, cleanup):
    cluster = configured(**SMALL)
    in_service = ("storage-0", "storage-1")
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 64)) for name in in_service]
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 20)
    cluster.stop_run()
    for disk in disks:
        disk.fill()
    eventually(lambda: all(map(cluster.alarms_of, in_service)), "the disks to be full")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.kill("storage-2")
    for pack in blobs.packs(cluster, 1):
        if "storage-2" in pack.holders():
            pack.places = [each for each in pack.places if cluster.folder("storage-2") not in each[0].parents]
            pack.destroy()
    for disk in disks:
        disk.free()
    time.sleep(GOSSIP_S)
    eventually(lambda: not cluster.status()["single_copy_blobs"], "the others' repairs")
    time.sleep(4)  # For the leader to judge several times.
    assert cluster.status()["single_copy_blobs"] is None
    cluster.down()
    cluster.up()
    assert cluster.verifies(1)
