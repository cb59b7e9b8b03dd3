"""Folders come back empty or old, and files are damaged. Nothing saved is lost while one copy is left."""

import os
import time

import pytest

from checker.detector import SECOND
from checker.history import no_gap, overwritten_and_never_accepted
from checker.timing import Outage, not_taken_in
from harness import blobs
from harness.client import decision
from harness.disks import segment_files, stored_bytes
from harness.waiting import eventually, now

SHOWN_WITHIN_S = 5


def fill(cluster, seconds=1):
    with cluster.load() as load:
        load.run_for(seconds)


def assert_readable_without_each(cluster, *names):
    """Proves that two copies exist, whatever status says. The history check judges what was read."""
    count = cluster.status()["saved"]
    for name in names:
        recover = cluster.kill(name)
        assert cluster.try_read(cluster.runs[-1], range(1, count + 1)), f"unreadable without {name}"
        recover()
        cluster.wait_until_healthy()


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize(
    "victim", ["leader", "etcd-0", "builder-0", "storage-0", "readout-0", "link-0", "monitor-0"]
)
def test_a_node_comes_back_with_less(cluster, victim, disk):
    name = cluster.resolve(victim)
    with cluster.load() as load:
        lose = cluster.snapshot(name) if disk == "old" else lambda: cluster.wipe(name)
        load.run_for(1)
        killed = now()
        recover = cluster.kill(name)
        lose()
        recover()
        cluster.wait_until_healthy()
        outage = Outage("link", cluster.layout.links_of_readout(0), killed, now())
        load.run_for(1)
    cluster.wait_for_two_copies()
    if name == "storage-0":
        assert_readable_without_each(cluster, "storage-1", "storage-2")
    cluster.check(may_miss=not_taken_in(outage, cluster.detector) if name == "link-0" else no_gap)


def test_each_storage_disk_in_turn_is_wiped_and_restored(cluster):
    with cluster.load() as load:
        for name in cluster.names("storage"):
            recover = cluster.kill(name)
            cluster.wipe(name)
            recover()
            cluster.wait_until_healthy()
            time.sleep(SHOWN_WITHIN_S)
            cluster.wait_for_two_copies()
            load.flows()
    cluster.check()


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("storage_too", [False, True], ids=["storage whole", "one storage disk too"])
def test_all_runs_come_back_from_the_storage_disks_alone(cluster, disk, storage_too):
    names = cluster.names("trigger", "etcd") + (["storage-1"] if storage_too else [])
    fill(cluster)
    lose = cluster.snapshot(*names) if disk == "old" else lambda: cluster.wipe(*names)
    cluster.stop_run()
    cluster.start_run()
    with cluster.load() as load:
        load.run_for(1)
        recover = cluster.kill(*names)
        lose()
        recover()
        load.run_for(1)
    cluster.check(refusals=["busy", "too_late"], may_miss=overwritten_and_never_accepted)
    assert cluster.start_run() == 3


def test_a_cold_start_does_not_go_on_without_a_storage_node(cluster):
    """The absent node may be the only one that has the newest pages, since another was wiped."""
    fill(cluster)
    count = cluster.status()["saved"]
    cluster.down()
    cluster.wipe("storage-0", *cluster.names("trigger", "etcd"))
    cluster.start(*(name for name in cluster.nodes() if name != "storage-1"))
    starter = cluster.spawn("run", "start")
    time.sleep(6)
    assert starter.poll() != 0 and cluster.status()["saved"] in (None, 0, count)
    starter.kill()
    starter.wait()
    cluster.start("storage-1")
    cluster.wait_until_healthy()
    cluster.check()


def test_single_copy_blobs_shows_a_node_that_came_back_with_less(running):
    """It comes back with no room and there is no third node, so no repair can hide the loss."""
    cluster = running(storage=2)
    fill(cluster)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    cluster.kill("storage-0")
    cluster.wipe("storage-0")
    no_room = cluster.other_file(settings={"cluster.storage_quota_bytes": 1})
    cluster.start("storage-0", env={"PLUCK_CONFIG": str(no_room)})
    eventually(
        lambda: cluster.status()["single_copy_blobs"], "single copies to show", cluster.allow(SHOWN_WITHIN_S)
    )
    cluster.kill("storage-0")
    cluster.start("storage-0")
    cluster.check()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_single_copy_blobs_is_never_a_stale_zero(cluster, disk):
    """Once status says 0 after the node is back, another node can be lost at that very moment."""
    fill(cluster)
    lose = cluster.snapshot("storage-0") if disk == "old" else lambda: cluster.wipe("storage-0")
    fill(cluster, 2)
    cluster.wait_for_two_copies()
    recover = cluster.kill("storage-0")
    lose()
    recover()
    cluster.wait_for_two_copies()
    assert_readable_without_each(cluster, "storage-1", "storage-2")
    cluster.check()


def overwrite(file, start, data):
    with open(file, "r+b") as opened:
        opened.seek(start)
        opened.write(data)


def flip_bits(file):
    data = bytearray(file.read_bytes())
    data[100::3001] = bytes(byte ^ 0x10 for byte in data[100::3001])
    overwrite(file, 0, data)


def zero(file, start, end):
    size = file.stat().st_size
    overwrite(file, int(size * start), bytes(int(size * end) - int(size * start)))


DAMAGE = {
    "flipped bits": flip_bits,
    "cut tail": lambda file: os.truncate(file, file.stat().st_size * 2 // 5),
    "zeroed tail": lambda file: zero(file, 0.4, 1),
    "zeroed head": lambda file: zero(file, 0, 0.3),
    "deleted": os.remove,
}


def damage_files(cluster, name, damage):
    files = segment_files(cluster.folder(name))
    assert files
    cluster.note(f"damage {files}")
    for file in files:
        damage(file)


@pytest.mark.parametrize("node", ["down", "running"])
@pytest.mark.parametrize("kind", DAMAGE)
def test_damaged_files_are_found_and_restored(running, kind, node):
    """With two storage nodes, so the damaged one must end up with a good copy of everything."""
    cluster = running(storage=2)
    fill(cluster)
    count = len(cluster.check().records())
    if node == "down":
        cluster.kill("storage-0")
    damage_files(cluster, "storage-0", DAMAGE[kind])
    if node == "down":
        cluster.start("storage-0")
    assert cluster.try_read(1, range(1, count + 1))
    eventually(lambda: all(map(cluster.verifies, cluster.runs)), "verify to pass")
    cluster.start_run()
    assert cluster.results(decision("goes on")) == ["saved"]
    damage_files(cluster, "storage-1", flip_bits)
    assert cluster.try_read(1, range(1, count + 1))
    eventually(lambda: all(map(cluster.verifies, cluster.runs)), "verify to pass")
    cluster.check()


def test_the_scrub_finds_damage_that_no_reader_has_touched(running):
    cluster = running(storage=2)
    fill(cluster)
    cluster.check()
    damage_files(cluster, "storage-0", flip_bits)
    eventually(lambda: cluster.alarms_of("storage-0"), "the damage to be found")

    def is_at_rest():
        before = stored_bytes(cluster.folder("storage-0"))
        time.sleep(3)
        return stored_bytes(cluster.folder("storage-0")) == before

    eventually(is_at_rest, "the repair to end")
    cluster.check()


def test_verify_fails_while_a_copy_is_missing(running):
    cluster = running(storage=2)
    cluster.submit(decision("k"))
    cluster.check()
    cluster.kill("storage-0")
    cluster.pluck("verify", "--run", 1, expect=1)
    assert any(
        cluster.pluck("verify", "--run", 1, "--part", f"{k}/2", expect=None).returncode for k in (1, 2)
    )


def test_a_record_whose_copies_are_all_bad_is_an_error_and_never_wrong_samples(running):
    cluster = running(storage=2)
    (outcome,) = cluster.submit(decision("k", now() + SECOND, before=SECOND // 2, modules="all"))
    cluster.record(outcome)
    cluster.check()
    resume = cluster.pause("storage-0", "storage-1")
    # Nearly all of a large pack is samples, however they are encoded.
    packs = blobs.packs(cluster, 1)
    for pack in packs:
        if len(pack.data) > max(len(other.data) for other in packs) // 2:
            pack.destroy()
    resume()
    assert cluster.pluck("get", "--run", 1, "--json", 1, expect=1).stdout == ""
    cluster.pluck("verify", "--run", 1, expect=1)


def test_a_folder_that_vanishes_under_a_running_storage_node_is_restored(cluster):
    with cluster.load() as load:
        load.run_for(1)
        resume = cluster.pause("storage-0")
        cluster.wipe("storage-0")
        resume()
        load.run_for(SHOWN_WITHIN_S)
    cluster.wait_for_two_copies()
    assert_readable_without_each(cluster, "storage-1", "storage-2")
    cluster.check()
