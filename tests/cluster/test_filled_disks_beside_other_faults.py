"""If something else fills the disks, accepted triggers are saved in the room that was allocated for them."""

import os
import time

import pytest

from checker.detector import SECOND
from harness.client import window
from harness.disks import stored_bytes
from harness.fillers import RECORDS, RECORD_BYTES, all_are_saved
from harness.waiting import eventually, now, sleep_until

pytestmark = [pytest.mark.heavy, pytest.mark.skipif(os.geteuid() != 0, reason="mounting a disk needs root")]


def send(client, also=()):
    """Returns when their windows end."""
    end = now() + 7 * SECOND
    for module in range(1, RECORDS + 1):
        client.feed(window(f"k{module}", end - 5 * SECOND, end, modules=[*also, module], send=0))
    return end


def test_if_they_come_while_etcd_stalls(on_ext4):
    """The storage nodes answer throughout, and the disks are filled 0.6 s after the triggers have come."""
    cluster, client, disks = on_ext4()
    thaw = cluster.pause(*cluster.names("etcd"))
    time.sleep(0.7)
    end = send(client)
    time.sleep(0.6)
    for disk in disks:
        disk.fill()
    thaw()
    eventually(lambda: len(client.heard("accepted", "refused")) > RECORDS, "the answers")
    sleep_until(end)
    assert all_are_saved(client, cluster.allow(6))


def test_through_one_takeover(on_ext4):
    """The records wait for link 0, so that the leader dies after it has stored the rest."""
    cluster, client, disks = on_ext4(faults=[{"kind": "stall", "link": 0, "start_s": 0.1, "length_s": 3600}])
    send(client, also=[0])
    client.wait_for("accepted", 1 + RECORDS)
    for disk in disks:
        disk.fill()
    eventually(lambda: stored_bytes(cluster.folder("storage-0")) >= RECORDS * RECORD_BYTES, "the samples")
    cluster.kill(cluster.leader())
    cluster.pluck("exclude", "--link", 0)
    assert all_are_saved(client, cluster.allow(6))
