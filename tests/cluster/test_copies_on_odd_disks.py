"""Copies on disks that are full, slow, smaller than the others, or all the same one."""

import time

from harness.blobs import packs, page_with, wait_for_third_copies
from harness.client import decision
from harness.disks import FailingDisk, SmallDisk, segment_files
from harness.known_bugs import known_bug, open_bug
from harness.layout import HOST_FOR_EACH_NODE
from harness.waiting import eventually
from test_counting_copies import save
from test_failing_disks import on_small_disks
from test_mounts import ONE_SERVER, findings


@open_bug(8, "full disks leave a page with one copy")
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

    with known_bug():
        eventually(has_two_copies, "the page to be repaired", cluster.allow(10))


@open_bug(9, "the scrub begins again at each start")
def test_the_scrub_reaches_the_last_file_of_a_node_that_keeps_restarting(running):
    cluster = running(storage=2)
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
        time.sleep(5)
        is_found = "found damaged" in str(cluster.alarms_of("storage-0"))
        cluster.kill("storage-0")
        return is_found

    with disk.fault("reads-are-slow"):
        is_found = any(is_found_in_a_short_life() for _ in range(5))
    with known_bug():
        assert is_found


@open_bug(10, "a smaller disk gets no packs")
def test_an_empty_disk_gets_packs_although_it_is_smaller(configured, cleanup):
    cluster = configured(hosts=HOST_FOR_EACH_NODE)
    for name, megabytes in {"storage-0": 16384, "storage-1": 16384, "storage-2": 3072}.items():
        cleanup.enter_context(SmallDisk(cluster.folder(name), megabytes))
    cluster.up()
    cluster.start_run()
    time.sleep(1)
    save(cluster, "k", 80)
    stored = packs(cluster, 1)
    with known_bug():
        assert sum("storage-2" in pack.holders() for pack in stored) > 0.3 * len(stored)


@open_bug(11, "records are saved on one disk")
def test_storage_dirs_that_are_all_on_one_disk_are_a_fault(configured):
    cluster = configured(hosts=ONE_SERVER)
    with open(cluster.config, "a") as config:
        config.write('storage_dirs = ["mnt0", "mnt1", "mnt2"]\n')
    faults = findings(cluster, "disks", "fault")
    up = cluster.pluck("up", "--detach", "--no-restart", expect=None)
    with known_bug():
        assert faults and up.returncode == 1 and "disk" in up.stderr
