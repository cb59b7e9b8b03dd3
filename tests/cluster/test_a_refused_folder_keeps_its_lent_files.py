"""A folder of another cluster is left as it is, also if its disk was once full."""

import time

from harness.client import decision
from harness.disks import SmallDisk
from harness.folders import back_up, contents, put_in_place
from harness.waiting import eventually


def changed_files(configured, cleanup, was_full):
    other = configured(storage=2)
    disks = [cleanup.enter_context(SmallDisk(other.folder(name), 64)) for name in other.names("storage")]
    other.up()
    other.start_run()
    assert other.results(decision("k")) == ["saved"]
    for disk in disks if was_full else []:
        disk.fill()
    other.stop_run()
    other.down()
    other.up()
    other.down()
    foreign = back_up(other, "storage-0")

    cluster = configured()
    cluster.up()
    cluster.down()
    put_in_place(cluster, "storage-0", foreign)
    cluster.pluck("up", "--detach", expect=None)
    eventually(lambda: cluster.alarms_of("storage-0"), "the folder to be refused")
    time.sleep(2)
    before, after = contents(foreign), contents(cluster.folder("storage-0") / "blobs")
    return [name for name in before if after.get(name) != before[name]]


def test_a_folder_from_a_full_disk(configured, cleanup):
    assert changed_files(configured, cleanup, was_full=True) == []


def test_a_folder_from_a_disk_with_room(configured, cleanup):
    assert changed_files(configured, cleanup, was_full=False) == []
