"""Accepted triggers keep their room on the disks through takeovers, repair and sudden fills."""

import random
import tomllib

from checker.detector import MS, Detector
from harness.client import window
from harness.disks import stored_bytes
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually, now

MIB = 1 << 20
# A second of all modules has 12.8 MB.
DETECTOR = Detector(modules=8, links_per_module=1, channels=16, sample_period_ns=20_000, buffer_s=4)


def stored(cluster, node=0):
    return stored_bytes(cluster.folder(f"storage-{node}"))


def start_with_a_record_that_waits(configured, running, tmp_path):
    """As large a one as is accepted. It lacks only link 7, and its samples do not compress."""
    noise = tmp_path / "noise.bin"
    noise.write_bytes(random.Random(1).randbytes(MIB))
    keys = tomllib.loads(configured().pluck("init", "--waveform", noise, "-").stdout)["simulation"]
    settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
    settings |= {"cluster.storage_quota_bytes": 32 * MIB, "detector.link_wait_s": 60}
    stall = {"kind": "stall", "link": 7, "start_s": 0.1, "length_s": 3600}
    cluster = running(restart=True, detector=DETECTOR, storage=2, settings=settings, faults=[stall])
    client = cluster.client(timeout=60)
    for count, length in enumerate(range(2400 * MS, 0, -200 * MS), 1):
        client.feed(window(f"k{count}", now(), now() + length, modules="all", send=0))
        eventually(lambda count=count: len(client.heard("accepted", "refused")) == count, "an answer")
        if client.heard("accepted"):
            break
    size = length * 7 * 2 * DETECTOR.channels // DETECTOR.sample_period_ns
    eventually(lambda: stored(cluster) >= size, "the other links to be stored")
    return cluster, client, size


def expect_it_saved(cluster, client):
    cluster.pluck("exclude", "--link", 7)
    eventually(lambda: client.heard("saved"), "the record", 10)


def test_a_new_leader_has_room_to_store_a_record_again(configured, running, tmp_path):
    cluster, client, _ = start_with_a_record_that_waits(configured, running, tmp_path)
    cluster.kill(cluster.leader())
    expect_it_saved(cluster, client)
    cluster.stop_run()
    assert cluster.verifies(1)


@open_bug(56, "a second takeover stores a record a third time")
def test_a_third_leader_has_room_to_store_a_record_again(configured, running, tmp_path):
    cluster, client, size = start_with_a_record_that_waits(configured, running, tmp_path)
    cluster.kill(cluster.leader())
    eventually(lambda: stored(cluster) >= 2 * size, "the second leader to store it")
    cluster.kill(cluster.leader())
    with known_bug():
        expect_it_saved(cluster, client)
