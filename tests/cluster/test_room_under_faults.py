"""Accepted triggers keep their room on the disks through takeovers, repair and sudden fills."""

import os
import time

from checker.detector import MS, SECOND
from checker.records import gaps
from harness.client import decision, window
from harness.disks import segment_files
from harness.heavy import HEAVY
from harness.releases import release, two_copies
from harness.room import DETECTOR, MIB, on_disks, replace_the_leader, start_with_a_record_that_waits, stored
from harness.waiting import eventually, now


def expect_it_saved(cluster, client):
    cluster.pluck("exclude", "--link", 7)
    eventually(lambda: client.heard("saved"), "the record", 10)


def test_a_new_leader_has_room_to_store_a_record_again(configured, running, tmp_path):
    cluster, client, _ = start_with_a_record_that_waits(configured, running, tmp_path)
    cluster.kill(cluster.leader())
    expect_it_saved(cluster, client)
    cluster.stop_run()
    assert cluster.verifies(1)


def test_any_number_of_leaders_store_a_record_once(configured, running, tmp_path):
    cluster, client, size = start_with_a_record_that_waits(configured, running, tmp_path)
    for _ in range(4):
        replace_the_leader(cluster)
    expect_it_saved(cluster, client)
    assert stored(cluster) < 2 * size
    cluster.stop_run()
    assert cluster.verifies(1)


def test_a_new_leader_stores_again_what_the_disks_have_lost(configured, running, tmp_path):
    """The builders still remember the packs."""
    cluster, client, _ = start_with_a_record_that_waits(configured, running, tmp_path)
    time.sleep(1)
    pids = cluster.pids(*cluster.names("storage"), *cluster.names("trigger"))
    cluster.fail("pause", pids=pids)
    for segment in (file for n in (0, 1) for file in segment_files(cluster.folder(f"storage-{n}"))):
        if segment.name.startswith("run"):
            with open(segment, "r+b") as file:
                for offset in range(8192, segment.stat().st_size - 8192, 65_536):
                    os.pwrite(file.fileno(), bytes(16), offset)
    cluster.fail("kill", pids=pids)
    expect_it_saved(cluster, client)
    cluster.stop_run()
    assert cluster.verifies(1)


def store_it_twice_more(cluster):
    """Builders that restart forget their packs, and room is set aside for storing a record only twice."""
    for _ in range(2):
        for builder in cluster.names("builder"):
            cluster.kill(builder)
        replace_the_leader(cluster)
        cluster.wait_until_healthy()
    cluster.pluck("exclude", "--link", 7)


def test_a_record_that_is_stored_a_third_time_waits_for_room_with_its_samples(configured, running, tmp_path):
    cluster, client, _ = start_with_a_record_that_waits(configured, running, tmp_path)
    store_it_twice_more(cluster)
    assert "samples" in cluster.pluck("down", "--timeout", 10, expect=1).stderr
    status = cluster.status()
    assert (status["accepted"], status["saved"]) == (1, 0) and not client.heard("saved")
    assert any("the disk is full" in alarm for alarm in status["alarms"]), status["alarms"]


def test_it_is_saved_with_its_samples_once_an_earlier_run_is_released(configured, running, tmp_path):
    def take_a_run(cluster):
        assert cluster.results(window("early", now(), now() + 600 * MS, modules=list(range(7)))) == ["saved"]
        cluster.pluck("exclude", "--link", 7)  # Or the stop would wait for it.
        cluster.stop_run()
        cluster.pluck("include", "--link", 7)
        cluster.start_run()

    cluster, client, _ = start_with_a_record_that_waits(configured, running, tmp_path, take_a_run)
    store_it_twice_more(cluster)
    time.sleep(DETECTOR.buffer_s)
    assert not client.heard("saved")
    release(cluster, *two_copies(cluster))
    eventually(lambda: client.heard("saved"), "the record")
    (record,) = cluster.objects("get", "--run", 2, 1)
    assert {gap.link for gap in gaps(record)} == {7}
    cluster.stop_run()
    assert cluster.verifies(2)


def store_without(cluster, absent, megabytes):
    """Adds so much to each of the two other storage nodes. Returns the function that brings that one back."""
    bring_back, other = cluster.kill(f"storage-{absent}"), (absent + 1) % 3
    goal = stored(cluster, other) + megabytes * MIB
    while stored(cluster, other) < goal:
        begin = now()
        cluster.submit(window(str(begin), begin, begin + 100 * MS, modules="all"))
    return bring_back


def test_repair_leaves_accepted_triggers_their_room(running):
    cluster = running(detector=HEAVY, settings={"cluster.storage_quota_bytes": 32 * MIB})
    for absent in (0, 1):
        store_without(cluster, absent, 10)()
        cluster.wait_until_healthy()
    store_without(cluster, 2, 10)
    t = now() + 6 * SECOND
    client = cluster.client([window("ahead", t, t + 120 * MS, modules="all", send=0)], timeout=15)
    client.wait_for("accepted")
    cluster.pluck("retire", "storage-2", "--yes")
    assert [outcome.result for outcome in client.finish()] == ["saved"]
    cluster.stop_run()
    eventually(lambda: stored(cluster) > 26 * MIB, "repair to take the room that is free again")


def test_a_trigger_that_comes_as_the_disks_are_filled_is_busy(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{"megabytes": 160}] * 3, detector=HEAVY)
    client = cluster.client(timeout=10)
    client.feed(decision("small"))
    client.wait_for("saved")
    time.sleep(2)
    resume = cluster.pause(*cluster.names("storage"))  # So that the leader cannot hear of it in time.
    client.feed(window("large", now() - 1900 * MS, now() - 20 * MS, modules="all"))
    for disk in disks:
        disk.fill()
    resume()
    assert [outcome.result for outcome in client.finish()] == ["saved", "busy"]
    cluster.stop_run()
