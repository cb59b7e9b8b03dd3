"""Intact data is never called lost: not in a shortage, not by an old answer, and not once it is back."""

import shutil
import subprocess
import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness import blobs, descriptors
from harness.client import decision
from harness.disks import segment_files
from harness.histories import TWO, back_up_all, put_all_in_place, salvage, start_in_doubt
from harness.holes import take_run
from harness.layout import THREE_SERVERS
from harness.network import CLIENTS
from harness.waiting import PATIENCE_S, eventually, now
from harness.web import Site

RECORDS = 20


def reads_whole(cluster):
    return cluster.try_read(1, range(1, RECORDS + 1))


def test_nodes_without_descriptors_give_up_no_copy(cluster):
    take_run(cluster, RECORDS)
    site = Site(cluster)
    with descriptors.limited(cluster.pids(*cluster.names("storage")), 3):
        eventually(lambda: "Too many open files" in str(site.alarms()), "an alarm with the cause")
        time.sleep(8)  # A round of the scrub begins every 5 s.
    cluster.wait_until_healthy()
    assert reads_whole(cluster)
    assert not [alarm for alarm in cluster.status()["alarms"] if "damaged or gone" in alarm]


def test_a_standby_looks_at_a_hole_again_before_it_leads(running):
    cluster = running(detector=Detector(buffer_s=30))
    leader, client = cluster.leader(), cluster.client()
    resume_builders = cluster.pause(*cluster.names("builder"))
    client.feed(decision("in the hole", now() + SECOND))
    client.wait_for("accepted")
    client.feed(decision("after the hole", now() + SECOND))
    client.wait_for("accepted", 2)
    cluster.pluck("run", "pause")
    blobs.wait_for_third_copies(cluster)

    page = blobs.page_with(cluster, "in the hole")
    page.destroy()
    standbys = set(cluster.names("trigger")) - {leader}
    cluster.kill(*standbys)()
    for log in (cluster.root / f"{name}.by-hand.log" for name in standbys):
        eventually(lambda: "are lost" in log.read_text(), "a standby to meet the hole")
    page.mend()
    eventually(
        lambda: cluster.pluck("replay", "--run", 1, expect=None).returncode == 0, "the page to be back"
    )

    cluster.kill(leader)
    resume_builders()
    assert [outcome.result for outcome in client.finish()] == ["saved", "saved"]


def test_a_reader_believes_no_answer_from_before_a_repair(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    take_run(cluster, RECORDS)
    first, second = cluster.pids("storage-0", "storage-1")

    def is_repaired():
        (status,) = cluster.objects("status", host="c")
        return status["single_copy_blobs"] == 0 and not status["not_answering"] and not status["not_ready"]

    # The reader hears storage-0 while that is still empty, and storage-1 only once that is.
    cluster.fail("kill", "storage-0", pids=[first])
    cluster.wipe("storage-0")
    cluster.network.split([CLIENTS], ["b"])
    with open(cluster.root / "got", "w") as got:
        reader = cluster.spawn(
            "get", "--run", 1, "--json", f"1-{RECORDS}", stdout=got, stderr=subprocess.PIPE
        )
    time.sleep(2)
    cluster.start("storage-0")
    time.sleep(1)
    eventually(is_repaired, "repair")
    cluster.fail("kill", "storage-1", pids=[second])
    cluster.wipe("storage-1")
    cluster.network.heal()
    time.sleep(1)
    cluster.start("storage-1")
    assert b"lost" not in reader.communicate(timeout=PATIENCE_S)[1]
    assert reads_whole(cluster)


def lose_two_disks(cluster):
    """Returns the old files with packs of one of them."""
    take_run(cluster, RECORDS)
    cluster.down()
    old = shutil.copytree(cluster.folder("storage-0"), cluster.root / "old")
    cluster.wipe("storage-0", "storage-1")
    cluster.up()
    assert not reads_whole(cluster)
    return [file for file in segment_files(old) if file.name.startswith("run")]


def test_files_that_are_copied_back_slowly_are_read_to_their_end(cluster):
    for file in lose_two_disks(cluster):
        data = file.read_bytes()
        with open(cluster.folder("storage-0") / "blobs" / file.name, "wb", buffering=0) as copy:
            copy.write(data[:4096])
            time.sleep(2)  # The node lists its folder twice a second.
            copy.write(data[4096:])
    eventually(lambda: reads_whole(cluster), "the records to be whole", cluster.allow(20))


def test_the_alarm_of_lost_data_ends_when_the_files_are_back(cluster):
    files, site = lose_two_disks(cluster), Site(cluster)
    eventually(lambda: "data_lost" in site.alarms(), "the alarm")
    time.sleep(3)  # For the audits that the start has caused.
    for file in files:
        file.rename(cluster.folder("storage-0") / "blobs" / file.name)
    eventually(lambda: "data_lost" not in site.alarms(), "the alarm to end", cluster.allow(30))


def test_a_history_that_is_given_up_is_not_called_lost(cluster):
    take_run(cluster, 3, "kept")
    backups = back_up_all(cluster)
    cluster.start_run()
    take_run(cluster, RECORDS)
    cluster.down()
    put_all_in_place(cluster, {name: backups[name] for name in TWO})
    start_in_doubt(cluster)
    time.sleep(3)  # The monitor audits the later history, of which two disks are gone.
    salvage(cluster, "--from", "storage-0")
    assert "data_lost" not in cluster.status()["alarm_kinds"]
    assert cluster.verifies(1)
    assert "data_lost" not in cluster.status()["alarm_kinds"]


def write_old_decisions(file, first, count, t):
    line = '{"key":"%064d","type":"' + "x" * 64 + '","t":%d,"before":1000,"after":1000,"modules":[0]}\n'
    with open(file, "w") as lines:
        lines.writelines(line % (first + n, t + n * 500) for n in range(count))
    return file


@pytest.mark.heavy
def test_a_flood_of_old_decisions_in_a_storage_stall_makes_no_retry_unknown(running):
    cluster, each = running(detector=Detector(buffer_s=2), readouts=1, builders=1), 600_000
    t = now() + 200 * MS
    saved = [decision(f"saved-{n}", t + n * 20 * MS) for n in range(RECORDS)]
    assert set(cluster.results(*saved)) == {"saved"}
    files = [write_old_decisions(cluster.root / f"old-{n}.jsonl", n * each, each, t) for n in range(3)]
    time.sleep(6)
    assert cluster.results(decision("later")) == ["saved"]

    resume = cluster.pause(*cluster.names("storage"))
    for file in files:
        cluster.spawn("submit", file, "--origin", 0, stdout=subprocess.DEVNULL)
    retries = []
    for _ in range(10):
        time.sleep(2)
        retries.append(cluster.client(saved))
    resume()
    for client in retries:
        client.transcript()
    assert [len(client.heard("saved")) for client in retries] == [RECORDS] * len(retries)
