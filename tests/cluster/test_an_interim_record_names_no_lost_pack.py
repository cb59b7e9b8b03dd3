"""A new leader lets no samples go on the strength of an earlier leader's packs that it has not checked."""

import time

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.disks import segment_files, stored_bytes
from harness.waiting import eventually, now, sleep_until

MIB = 1 << 20
# The record has 25.6 MB, so a quota of 64 MiB is short and one of 256 MiB is not.
DETECTOR = Detector(modules=8, links_per_module=1, channels=16, sample_period_ns=20_000, buffer_s=4)


def missing_after_a_takeover(running, quota, loses_packs=True):
    """The record waits for readout-1's links. Returns what it lacks of readout-0's, which had no fault."""
    settings = {"cluster.storage_quota_bytes": quota, "detector.link_wait_s": 60, "detector.hold_s": 10}
    cluster = running(detector=DETECTOR, storage=2, settings=settings)
    folders = [cluster.folder(name) for name in cluster.names("storage")]
    victims = [cluster.leader(), *cluster.names("storage")]
    pids, link = cluster.pids(*victims), cluster.pids("link-1")
    end = now() + 3 * SECOND
    client = cluster.client([window("k", end - 2 * SECOND, end, modules="all", send=0)], timeout=60)
    client.wait_for("accepted")
    sleep_until(end - 100 * MS)
    cluster.fail("pause", pids=link)
    eventually(lambda: min(map(stored_bytes, folders)) > 4 * MIB, "readout-0's links to be stored")
    time.sleep(0.4)  # The first leader would log an interim record later than this.
    cluster.fail("kill", pids=pids)
    for segment in (file for folder in folders for file in segment_files(folder)):
        if loses_packs and segment.name.startswith("run"):
            segment.unlink()
    cluster.start(*victims)
    cluster.leader()
    time.sleep(8)  # Until the window has left the buffer.
    cluster.pluck("exclude", *(word for link in range(4, 8) for word in ("--link", link)))
    client.wait_for("saved")
    (record,) = cluster.objects("get", "--run", 1, 1, "--with-damaged", expect=None)
    return {gap["reason"] for each in record["fragments"] if each["link"] < 4 for gap in each["missing"]}


def test_a_new_leader_that_is_short_of_room_fetches_again_what_the_disks_have_lost(running):
    reasons = missing_after_a_takeover(running, 64 * MIB)
    assert reasons == set()


def test_one_that_has_room_does(running):
    assert missing_after_a_takeover(running, 256 * MIB) == set()


def test_nothing_is_missing_if_the_packs_are_there(running):
    assert missing_after_a_takeover(running, 64 * MIB, loses_packs=False) == set()
