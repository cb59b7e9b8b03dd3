"""Copies on disks that are full, slow, or smaller than the others."""

import time

from harness.blobs import packs, page_with, wait_for_third_copies
from harness.client import decision
from harness.copies import metric, save
from harness.disks import FailingDisk, SmallDisk, segment_files
from harness.layout import HOST_FOR_EACH_NODE
from harness.room import on_small_disks
from harness.waiting import eventually
from harness.web import Site


def test_a_damaged_page_is_repaired_on_full_disks(configured, cleanup):
    cluster, disks = on_small_disks(configured, cleanup, "storage-0", "storage-1", "storage-2")
    assert cluster.results(decision("the key")) == ["saved"]
    cluster.stop_run()
    wait_for_third_copies(cluster)
    for disk in 2 * disks:
        disk.fill()
        time.sleep(0.5)
    page = page_with(cluster, "the key")
    good = page.data
    page.places = page.places[:2]
    page.destroy()
    eventually(lambda: "found damaged" in str(cluster.status()["alarms"]), "the scrub to find it")

    def has_two_copies():
        folders = map(cluster.folder, cluster.names("storage"))
        return sum(any(good in file.read_bytes() for file in segment_files(each)) for each in folders) >= 2

    eventually(has_two_copies, "the page to be repaired", cluster.allow(10))


def test_the_scrub_reaches_the_last_file_of_a_node_that_keeps_restarting(running):
    cluster = running(storage=2)
    site = Site(cluster)
    for run in range(1, 9):
        assert cluster.results(decision(f"k{run}")) == ["saved"]
        cluster.stop_run()
        cluster.start_run()
    cluster.kill("storage-0")()  # It finishes its segments, and will trust their footers.
    cluster.wait_until_healthy()
    cluster.wait_for_two_copies()
    cluster.kill("storage-0")
    pack = packs(cluster, 8)[0]
    pack.places = [place for place in pack.places if "storage-0" in place[0].parts]
    pack.destroy()
    disk = FailingDisk(cluster.root)

    def is_found_in_a_short_life():
        cluster.start("storage-0", env=disk.env)
        began = time.time()
        eventually(lambda: (metric(site, "storage-0", "start_time_seconds") or 0) > began - 1, "its report")
        eventually(lambda: metric(site, "storage-0", "scrubbed_bytes_total"), "its scrub to begin")
        time.sleep(2.5)  # For about half of its segments.
        is_found = "found damaged" in str(cluster.alarms_of("storage-0"))
        cluster.kill("storage-0")
        return is_found

    with disk.fault("reads-are-slow"):
        assert any(is_found_in_a_short_life() for _ in range(5))


def test_an_empty_disk_gets_packs_although_it_is_smaller(configured, cleanup):
    cluster = configured(hosts=HOST_FOR_EACH_NODE)
    for name, megabytes in {"storage-0": 16384, "storage-1": 16384, "storage-2": 3072}.items():
        cleanup.enter_context(SmallDisk(cluster.folder(name), megabytes))
    cluster.up()
    cluster.start_run()
    time.sleep(1)
    save(cluster, "k", 80)
    stored = packs(cluster, 1)
    assert sum("storage-2" in pack.holders() for pack in stored) > 0.3 * len(stored)
