"""Emptied folders begin again at run 1 only on an operator's word, and retired nodes stay retired."""

import shutil
from pathlib import Path

import pytest

from harness.client import decision
from harness.copies import destroy, fill
from harness.disks import SmallDisk
from harness.histories import (
    BOOKMARKS,
    SMALL,
    SMALL_DETECTOR,
    STORAGE,
    TWO,
    Machines,
    assert_in_doubt,
    assert_takes_data,
    back_up_all,
    cut_power,
    forget,
    listed,
    put_all_in_place,
    retire_and_drain,
    salvage,
    save,
    start_hosts,
    start_in_doubt,
    stored,
    take_run,
)
from harness.layout import THREE_SERVERS
from harness.waiting import eventually

FIVE_SERVERS = {**THREE_SERVERS, "d": ["storage-3"], "e": ["storage-4"]}


def assert_begins_anew(cluster, retired):
    assert_in_doubt(cluster)
    salvage(cluster, "--empty")
    eventually(lambda: cluster.status()["retired"] == retired, "the retirements")
    assert assert_takes_data(cluster) == 1


def test_it_takes_a_word_and_then_plain_starts_do(cluster):
    assert cluster.results(decision("old")) == ["saved"]
    cluster.pluck("exclude", "--link", 1)
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.pluck("run", "roll")
    for option in (["--empty"], ["--from", "storage-0"]):
        cluster.pluck("salvage", *option, "--yes", expect=1)
    assert listed(cluster, 1) == [(1, "old")]
    cluster.down()
    cluster.wipe(*TWO)

    start_in_doubt(cluster)
    assert "run 2" in cluster.pluck("salvage", "--empty", expect=1).stdout
    assert_begins_anew(cluster, ["storage-2"])
    assert cluster.status()["alarms"] == []
    for run, stop in ((2, cluster.down), (3, cluster.kill_everything)):
        stop()
        cluster.up()
        assert assert_takes_data(cluster) == run
        assert cluster.objects("list", "--run", run)[0]["complete"]


def test_it_is_refused_while_too_few_folders_are_empty(running):
    cluster = running(**SMALL)
    backups = back_up_all(cluster)
    assert_takes_data(cluster)
    cluster.down()
    put_all_in_place(cluster, backups)
    cluster.wipe("storage-2")
    start_in_doubt(cluster)
    before = stored(cluster, TWO)
    assert "empty the folder" in cluster.pluck("salvage", "--empty", "--yes", expect=1).stderr
    assert_in_doubt(cluster)
    assert stored(cluster, TWO) == before


@pytest.mark.parametrize("retired_on", ["a", "c"])
def test_it_does_not_matter_where_a_node_was_retired(configured, retired_on):
    cluster = configured(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    save(cluster, "key", 2)
    cluster.pluck("retire", "storage-2", "--yes", "-c", machines.files[retired_on])
    cluster.wait_for_two_copies()
    cluster.stop_run()
    machines.down()
    machines.wipe(*TWO)
    machines.start()
    assert_begins_anew(cluster, ["storage-2"])
    machines.down()
    machines.up()
    assert cluster.start_run() == 2


@pytest.mark.parametrize("has_crashed", [False, True])
def test_two_retired_hosts_stay_retired(configured, has_crashed):
    cluster = configured(hosts=FIVE_SERVERS, detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    cluster.stop_run()
    for host in "de":
        retire_and_drain(cluster, FIVE_SERVERS[host][0], "-c", machines.files[host])
    if has_crashed:
        cut_power(cluster)
        forget(cluster, BOOKMARKS)
    machines.down()
    machines.wipe(*STORAGE)
    machines.start()
    assert_begins_anew(cluster, ["storage-3", "storage-4"])


def leave_a_node_draining(cluster, disks, *options):
    cluster.start_run()
    save(cluster, "old", 20)
    cluster.stop_run()
    for disk in disks:  # In place of a copy that takes hours.
        disk.fill()
    eventually(lambda: all(map(cluster.alarms_of, TWO)), "the disks to be full")
    cluster.pluck("retire", "storage-2", "--yes", *options)


@pytest.mark.parametrize("is_draining", [False, True])
def test_a_retired_node_with_the_old_log_is_left_out(configured, cleanup, is_draining):
    cluster = configured(**SMALL)
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 64)) for name in TWO]
    cluster.up()
    if is_draining:
        leave_a_node_draining(cluster, disks)
    else:
        take_run(cluster, "old")
        retire_and_drain(cluster, "storage-2")
    cluster.down()
    old = stored(cluster, ["storage-2"])
    for name, disk in zip(TWO, disks):
        shutil.rmtree(cluster.folder(name) / "blobs")
        if is_draining:
            disk.free()

    start_hosts(cluster)
    assert_begins_anew(cluster, ["storage-2"])
    assert stored(cluster, ["storage-2"]) == old


def test_the_trigger_nodes_may_see_a_draining_node_before_its_supervisor_does(configured, cleanup):
    cluster = configured(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    disks = [cleanup.enter_context(SmallDisk(machines.folder(name), 64)) for name in TWO]
    machines.up()
    leave_a_node_draining(cluster, disks, "-c", machines.files["c"])
    machines.down("--timeout", 1)
    for name, disk in zip(TWO, disks):
        disk.free()
        shutil.rmtree(machines.folder(name) / "blobs")

    machines.start(["c"])
    pids = [pid for pid in cluster.servers() if b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    resume = cluster.fail("pause", "supervisor", pids=pids)
    machines.start(["a", "b", "detector"])
    assert_in_doubt(cluster)
    resume()
    assert_begins_anew(cluster, ["storage-2"])


def test_a_retired_node_that_is_gone_is_not_awaited(cluster):
    fill(cluster)
    cluster.kill("storage-1")
    cluster.pluck("retire", "storage-1", "--yes")
    cluster.down()
    destroy(cluster, "storage-1")
    cluster.wipe("storage-0", "storage-2")
    start_in_doubt(cluster)
    assert_begins_anew(cluster, ["storage-1"])
    cluster.down()
    cluster.pluck("up", "--detach", "--timeout", 20)
    assert cluster.status()["retired"] == ["storage-1"]
    assert assert_takes_data(cluster) == 2


def test_two_new_hosts_beside_a_retired_node_do_not_begin_again_unasked(configured):
    cluster = configured(hosts=THREE_SERVERS)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    save(cluster, "old", 2)
    retire_and_drain(cluster, "storage-2", "-c", machines.files["c"])
    machines.down()
    machines.wipe(*TWO)
    forget(cluster, "storage-[01]*.bookmark", "[ab].note", "detector.note")
    machines.start()
    assert_in_doubt(cluster)
    cluster.pluck("retire", "storage-2", "--yes", expect=1)
    assert "run 1" in cluster.pluck("salvage", "--empty", expect=1).stdout
    assert_begins_anew(cluster, ["storage-2"])


def test_a_readout_host_that_missed_down_acknowledges_the_claims_of_the_new_history(running):
    server = [f"{role}-{n}" for role in ("trigger", "etcd", "builder", "storage") for n in range(3)]
    cluster = running(hosts={"server": [*server, "monitor-0"], "detector": ["readout-0", "readout-1"]})
    for _ in range(3):  # So that its epoch is one that the new history does not soon reach.
        cluster.kill(cluster.leader())()
        cluster.wait_until_healthy()
    assert cluster.results(decision("old")) == ["saved"]
    cluster.pluck("down", "--host", "server")
    cluster.wipe(*STORAGE)
    forget(cluster, BOOKMARKS, "server.note")
    start_in_doubt(cluster)
    assert "host detector" in cluster.pluck("salvage", "--empty", expect=1).stdout
    salvage(cluster, "--empty")
    cluster.wait_until_healthy()
    assert cluster.start_run() == 1

    recover = cluster.kill(*cluster.names("builder"))
    client = cluster.client([decision("new")])
    eventually(lambda: client.heard("accepted"), "the claim to be acknowledged", cluster.allow(10))
    recover()
    assert cluster.record(*client.finish())["complete"]


@pytest.mark.parametrize("nodes", [4, 5])
def test_a_cluster_that_began_anew_without_some_nodes_grows_again(running, nodes):
    cluster = running(**SMALL, storage=nodes)
    save(cluster, "old", 20)
    cluster.stop_run()
    dropped = [f"storage-{n}" for n in range(2, nodes)]
    for name in reversed(dropped):
        retire_and_drain(cluster, name)
    cluster.kill_everything()  # So the retired nodes may be off, and hear of no `down`.
    cluster.up()
    cluster.down()
    cluster.wipe(*TWO, *dropped)
    cluster.reconfigure(storage=2)
    start_in_doubt(cluster)
    salvage(cluster, "--empty")
    assert cluster.start_run() == 1
    save(cluster, "new", 1)
    cluster.down()

    cluster.reconfigure(storage=nodes)
    cluster.up()
    assert listed(cluster, 1) == [(1, "new0")]
