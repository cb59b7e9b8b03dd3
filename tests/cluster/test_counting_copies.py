"""A copy counts only if it can be read, is on another host, and is not known to be damaged."""

import time

import pytest

from checker.detector import MS, Detector
from harness.blobs import packs, stored_blobs
from harness.copies import metric, save
from harness.mounts import findings
from harness.room import on_a_failing_disk
from harness.waiting import eventually
from harness.web import Site

OTHER_NODES = [f"{role}-{n}" for role in ("trigger", "etcd") for n in range(3)]
OTHER_NODES += ["builder-0", "readout-0", "monitor-0"]


def hosts_with_storage(**numbers):
    return {"rest": OTHER_NODES, **{host: [f"storage-{n}" for n in ns] for host, ns in numbers.items()}}


def on_one_host(cluster):
    return [
        blob for blob in stored_blobs(cluster) if len(set(map(cluster.layout.host_of, blob.holders()))) < 2
    ]


def assert_spread_when_counted_so(cluster):
    cluster.wait_for_two_copies()
    assert len(on_one_host(cluster)) == 0
    assert cluster.verifies(1)


@pytest.mark.parametrize("change", ["a host is added", "a node moves", "a node is reinstated"])
def test_copies_that_come_to_share_a_host_are_spread_again(running, change):
    first, final = {
        "a host is added": (dict(s=[0, 1, 2]), dict(s=[0, 1, 2], t=[3])),
        "a node moves": (dict(s=[0], t=[1, 2], u=[3]), dict(s=[0, 1], t=[2], u=[3])),
        "a node is reinstated": (dict(s=[0, 1], t=[2]), dict(s=[0, 1], t=[2])),
    }[change]
    cluster = running(hosts=hosts_with_storage(**first))
    if first == final:
        cluster.pluck("retire", "storage-2", "--yes")
    save(cluster, "k")
    cluster.stop_run()
    if first == final:
        assert on_one_host(cluster)
        cluster.pluck("reinstate", "storage-2")
        time.sleep(1)  # The storage nodes hear of it after the command's client.
    else:
        cluster.down()
        cluster.reconfigure(hosts=hosts_with_storage(**final))
        assert on_one_host(cluster)
        cluster.up()
    assert_spread_when_counted_so(cluster)


def test_every_tool_tells_of_copies_on_one_host(running):
    cluster = running(hosts=hosts_with_storage(s=[0, 1], t=[2], u=[3]))
    for name in ("storage-2", "storage-3"):
        cluster.pluck("retire", name, "--yes")
    save(cluster, "k", 5)
    cluster.stop_run()
    cluster.kill("storage-2", "storage-3")
    cluster.pluck("reinstate", "storage-2", expect=None)
    eventually(lambda: "storage-2" not in cluster.status()["retired"], "the node to be reinstated")
    verify = cluster.pluck("verify", "--run", 1, expect=1)
    assert "good copies on one host only, on storage-0 and storage-1" in verify.stdout + verify.stderr
    assert cluster.status()["single_copy_blobs"] >= 2 * len(packs(cluster, 1))
    assert findings(cluster, "stored", "fault")


def test_retiring_a_dead_node_does_not_hide_what_it_shared_with_a_silent_one(running):
    cluster = running(hosts=hosts_with_storage(s=[0], t=[1], u=[2], v=[3]))
    save(cluster, "k", 80)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert any(pack.holders() == {"storage-0", "storage-1"} for pack in packs(cluster, 1))
    time.sleep(1)  # For each node to tell the others that they have all that it expects.
    cluster.kill("storage-0", "storage-1")
    cluster.wipe("storage-0")
    cluster.pluck("retire", "storage-0", "--yes")
    eventually(lambda: not cluster.status()["single_copy_blobs"], "the other two to repair all that they can")
    time.sleep(2)
    assert cluster.status()["single_copy_blobs"] is None
    cluster.start("storage-1")
    assert_spread_when_counted_so(cluster)


def without(name, cluster):
    """The packs that have fewer than two copies on the other nodes."""
    return [pack for pack in packs(cluster, 1) if len(pack.holders() - {name}) < 2]


def test_a_disk_that_takes_writes_and_reads_nothing_holds_no_copy(running):
    cluster, disk = on_a_failing_disk(running)
    # In a stall all triggers share a pack, which may get a third copy.
    assert any(save(cluster, f"before{n}") or without("storage-0", cluster) for n in range(5))
    with disk.fault("reads-fail"):
        eventually(lambda: "reads from the disk fail" in str(cluster.alarms_of("storage-0")), "an alarm")
        time.sleep(3)
        old = {pack.name for pack in packs(cluster, 1)}
        save(cluster, "after")
        assert {pack.name for pack in without("storage-0", cluster)} <= old
        eventually(lambda: cluster.status()["single_copy_blobs"] == 0, "every blob to have two copies")
        assert len(without("storage-0", cluster)) == 0
    cluster.check()


def test_damage_that_a_node_has_found_is_still_known_after_a_restart(running):
    cluster = running(storage=2)
    site = Site(cluster)
    save(cluster, "k", 5)
    cluster.stop_run()
    cluster.kill("storage-0")()  # It finishes its segments, and will trust their footers.
    cluster.wait_until_healthy()
    cluster.wait_for_two_copies()
    cluster.kill("storage-1")
    pack = packs(cluster, 1)[-1]
    pack.places = [place for place in pack.places if "storage-0" in place[0].parts]
    pack.destroy()
    eventually(lambda: metric(site, "storage-0", "damaged_blobs_total"), "the scrub to find it")
    # With no leader there is no scrub to find it again.
    cluster.kill(*cluster.names("trigger"))
    started = metric(site, "storage-0", "start_time_seconds")
    cluster.kill("storage-0")()
    eventually(lambda: metric(site, "storage-0", "start_time_seconds") not in (None, started), "its start")
    eventually(lambda: metric(site, "storage-0", "writable"), "it to read its folder")
    on_its_disk = sum(
        any("storage-0" in file.parts for file, _ in blob.places) for blob in stored_blobs(cluster)
    )
    assert metric(site, "storage-0", "stored_blobs") == on_its_disk - 1
    cluster.start("storage-1", *cluster.names("trigger"))
    cluster.wait_until_healthy()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)


@pytest.mark.parametrize("fault", ["sync-hangs", "large-writes-fail"])
def test_repair_gives_up_on_a_node_that_does_not_store(running, fault):
    cluster, disk = on_a_failing_disk(running, storage=4, detector=Detector(channels=32))
    save(cluster, "k", before=10 * MS)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    with disk.fault(fault):
        cluster.kill("storage-1")
        cluster.wipe("storage-1")
        cluster.pluck("retire", "storage-1", "--yes")

        def is_repaired():
            return all(len(pack.holders()) >= 2 for pack in packs(cluster, 1))

        eventually(is_repaired, "every pack to be copied again", every=1)
        cluster.wait_for_two_copies()
    assert cluster.verifies(1)
