"""A saved record never goes without a word."""

import contextlib
import os
import re
import shutil
import time

from checker.detector import Detector
from harness import archives, processes
from harness.blobs import packs
from harness.client import decision
from harness.copies import racks_for, shape
from harness.histories import (
    SMALL,
    STORAGE,
    Machines,
    cut_power,
    salvage,
    save,
    start_hosts,
    start_in_doubt,
    verdict,
)
from harness.known_bugs import TRIES, known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, within

DETECTOR = Detector(modules=2)
WAIT_FOR_A_WITNESS_S = 0.4
ONE_HOST = {**SMALL, "detector": DETECTOR}


def copy_state(source, target, *left_out):
    shutil.copytree(
        source, target, symlinks=True, ignore=shutil.ignore_patterns("ballast-*", "*.sock", *left_out)
    )


def try_to_save(cluster, key, seconds=30):
    """The keys that were called saved. Waiting instead breaks no promise."""
    client = cluster.client([decision(key)])
    within(seconds, lambda: client.heard("saved"))
    client.process.kill()
    return {event["key"] for event in client.heard("saved")}


def readable(cluster):
    records = cluster.objects("get", "--run", 1, "--from", 0, expect=None)
    return {record["key"] for record in records if record["complete"]}


def assert_read_or_told(cluster, saved):
    def is_told():
        return {"data_lost", "other_history", "log_end_unknown"} & set(cluster.status()["alarm_kinds"])

    if verdict(cluster)["leader"]:
        with known_bug():
            assert saved <= readable(cluster) or within(5, is_told)


def lose_the_last_writes_of_two_hosts(configured, hosts, lagging):
    """Those nodes of the third are frozen meanwhile. Returns the cluster, what was saved, and how fast."""
    cluster = configured(hosts=hosts, detector=DETECTOR)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    save(cluster, "early", 2)
    nodes = cluster.objects("nodes", "-c", machines.files["c"])
    third = [node["pid"] for node in nodes if node["name"] in lagging and node["pid"]]
    third += {processes.parent_of(pid) for pid in third}  # The supervisor, and the node round etcd.
    cluster.fail("pause", "the third host", pids=third)
    resume = cluster.fail("pause", "the others", pids=list(set(cluster.servers()) - set(third)))
    for host in "ab":
        copy_state(machines.state(host), cluster.root / f"old-{host}", "etcd-?")
    resume()
    began = time.monotonic()
    saved = try_to_save(cluster, "last")
    took = time.monotonic() - began
    cut_power(cluster)
    for host in "ab":
        shutil.rmtree(machines.state(host))
        (cluster.root / f"old-{host}").rename(machines.state(host))
    machines.start()
    return cluster, saved, took


def test_two_disks_lose_their_last_writes_while_the_third_storage_node_lags(configured):
    for _ in range(TRIES):
        cluster, saved, took = lose_the_last_writes_of_two_hosts(configured, THREE_SERVERS, ["storage-2"])
        assert saved
        if not verdict(cluster)["leader"]:
            return
        # If this machine's disk has stalled for that long, all other hosts have lagged, as in the next test.
        assert took > WAIT_FOR_A_WITNESS_S
        cut_power(cluster)
    raise AssertionError("no start has noticed the loss")


@open_bug(1080, "with only two hosts left, a commit has no third witness")
def test_two_disks_lose_their_last_writes_while_the_third_host_lags(configured):
    hosts = {host: THREE_SERVERS[host] for host in "abc"} | {
        "a": THREE_SERVERS["a"] + THREE_SERVERS["detector"]
    }
    for _ in range(TRIES):
        cluster, saved, _ = lose_the_last_writes_of_two_hosts(configured, hosts, hosts["c"])
        assert_read_or_told(cluster, saved)
        cut_power(cluster)


def test_a_record_that_is_saved_in_a_stall_of_other_racks_reads_without_its_own(running):
    cluster = running(**{**shape(6), "detector": Detector(modules=6)}, racks=racks_for(6))
    saved = try_to_save(cluster, "before")
    resume = cluster.pause(*(f"storage-{n}" for n in range(2, 6)))
    for n in range(2):
        saved |= try_to_save(cluster, f"in the stall {n}")
    assert len(saved) == 3
    own_rack = "storage-0", "storage-1", "storage-6"
    restart = cluster.kill(*own_rack, "builder-0", "builder-1", "readout-0", "readout-1")
    cluster.wipe(*own_rack)
    resume()
    restart()
    cluster.wait_until_healthy()
    assert saved <= readable(cluster)


def test_the_folder_of_a_running_cluster_is_copied_and_then_deleted(running):
    for _ in range(TRIES):
        cluster = running(**ONE_HOST)
        save(cluster, "early", 2)
        resume = cluster.fail("pause", "everything", pids=cluster.servers())
        copy_state(cluster.root / "state", cluster.root / "moved")
        resume()
        saved = try_to_save(cluster, "during the move")
        resume = cluster.fail("pause", "everything", pids=cluster.servers())
        shutil.rmtree(cluster.root / "state")
        resume()
        saved |= try_to_save(cluster, "after the move", 1)
        cluster.kill_everything()
        cluster.reconfigure(settings={"cluster.dir": "moved"})
        start_hosts(cluster)
        if cluster.servers():  # A start that is refused tells of it too.
            assert_read_or_told(cluster, saved)
        cut_power(cluster)


def test_a_salvage_goes_on_after_such_a_move(running):
    cluster = running(**ONE_HOST)
    save(cluster, "early", 2)
    resume = cluster.fail("pause", "everything", pids=cluster.servers())
    copy_state(cluster.root / "state", cluster.root / "moved")
    resume()
    assert try_to_save(cluster, "during the move")
    resume = cluster.fail("pause", "everything", pids=cluster.servers())
    with contextlib.ExitStack() as stack:
        logs = [stack.enter_context(open(cluster.root / f"state/logs/{name}.log")) for name in STORAGE]
        shutil.rmtree(cluster.root / "state")
        resume()
        farewells = [
            eventually(lambda log=log: re.search(r"is noted in (\S+)", log.read()), "a farewell")[1]
            for log in logs
        ]
    cluster.kill_everything()
    cluster.reconfigure(settings={"cluster.dir": "moved"})
    start_in_doubt(cluster)
    salvage(cluster)
    assert {"early0", "early1"} <= readable(cluster)
    cluster.down()
    cluster.up()
    for farewell in farewells:
        os.remove(farewell)


def archive_a_run(configured):
    """Returns the cluster, one of the packs of its 4 records, and each folder's file with that pack."""
    settings = {"archive.dirs": ["a", "b"], "archive.same_filesystem": True, "archive.volume_s": 600}
    cluster = configured(**ONE_HOST, settings=settings)
    pair = archives.folders(cluster)
    cluster.up()
    cluster.start_run()
    save(cluster, "k", 4)
    pack = archives.logged_packs(cluster)[0].data
    cluster.stop_run()
    eventually(lambda: not packs(cluster, 1), "the run to be archived and freed")
    files = [next(file for file in folder.glob("run-*/*/*") if pack in file.read_bytes()) for folder in pair]
    return cluster, pack, files


def test_rot_in_one_archive_folder_is_mended_or_told(configured):
    cluster, pack, (file, _) = archive_a_run(configured)
    cluster.down()
    archives.flip(file, file.read_bytes().index(pack) + len(pack) // 2)
    cluster.up()

    def is_mended_or_told():
        alarms = str(cluster.status()["alarms"])
        return pack in file.read_bytes() or file.parent.name in alarms or "damaged" in alarms

    eventually(is_mended_or_told, "a repair or an alarm", 8)


def test_the_last_copy_of_a_file_gives_its_packs_without_its_index(configured):
    cluster, _, (lost, cut) = archive_a_run(configured)
    (entry,) = (file for file in archives.manifest(cut.parent)["files"] if file["name"] == cut.name)
    lost.unlink()
    os.truncate(cut, entry["size"] - 16 - entry["blobs"] * archives.ENTRY.size)
    assert len(readable(cluster)) == 4
