"""What a salvage has not given up stays whole, whether it is on a disk that returns or in the archive."""

import shutil

import pytest

from harness import blobs
from harness.archivers import wait_until_archived
from harness.archives import archive, folders, logged_packs
from harness.client import decision
from harness.folders import back_up, contents, put_in_place
from harness.histories import SMALL, TWO, cut_power, save, start_hosts
from harness.waiting import eventually, now


def save_until_only_two_have_a_pack(cluster):
    """Returns the decisions."""
    lines = []
    while len(lines) < 3 or not any(pack.holders() == set(TWO) for pack in logged_packs(cluster)):
        lines.append(decision(f"key{len(lines)}", modules="all"))
        assert cluster.results(lines[-1]) == ["saved"]
    blobs.wait_for_third_copies(cluster)
    return lines


def lose_two_disks(cluster):
    cluster.wipe(*TWO)
    start_hosts(cluster)
    cluster.pluck("salvage", "--yes")


def test_a_disk_that_returns_passes_on_its_copies_before_it_is_to_be_emptied(running):
    cluster = running(**SMALL)
    save_until_only_two_have_a_pack(cluster)
    cluster.pluck("run", "roll")
    records = cluster.read_run(1).records
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    cluster.pluck("run", "roll")
    save(cluster, "given up", 1)
    cut_power(cluster)
    disk = back_up(cluster, "storage-0")
    lose_two_disks(cluster)

    restart = cluster.kill("storage-0")
    put_in_place(cluster, "storage-0", disk)
    restart()

    def seems_spare():
        status = cluster.status()
        return status["single_copy_blobs"] == 0 or "on an empty one" in str(status["alarm_details"])

    eventually(lambda: "is refused" in str(cluster.alarms_of("storage-0")), "the folder to be refused")
    eventually(seems_spare, "the word that it is not needed")
    restart = cluster.kill("storage-0")
    assert contents(cluster.folder("storage-0") / "blobs") == contents(disk)
    cluster.wipe("storage-0")
    restart()
    assert cluster.objects("get", "--run", 1, f"1-{len(records)}") == records
    cluster.wait_for_two_copies()
    assert cluster.verifies(1) and not blobs.packs(cluster, 3)


def test_a_folder_that_cannot_be_read_hides_no_loss(running):
    cluster = running(**SMALL)
    save(cluster, "archived", 1)
    cluster.stop_run()
    archive(cluster, pair := folders(cluster))
    eventually(lambda: not blobs.packs(cluster, 1), "run 1 to be freed")
    cluster.start_run()
    while not any(pack.holders() == set(TWO) for pack in logged_packs(cluster, 2)):
        save(cluster, f"{now()}", 3)
    blobs.wait_for_third_copies(cluster)
    cut_power(cluster)
    shutil.rmtree(pair[0])
    pair[0].symlink_to(pair[0])
    lose_two_disks(cluster)
    eventually(lambda: "data_lost" in cluster.status()["alarm_kinds"], "the alarm", cluster.allow(30))


@pytest.fixture
def forgotten(archiving):
    """A cluster whose log no longer knows that run 1 is archived, with that run's decisions and records."""
    cluster, _ = archiving()
    lines = save_until_only_two_have_a_pack(cluster)
    records = cluster.read_run(1).records
    cluster.kill("storage-2")
    cluster.stop_run()
    eventually(lambda: cluster.status()["archived"] == len(records), "the run to be archived")
    cut_power(cluster)
    lose_two_disks(cluster)
    return cluster, lines, records


def test_records_are_whole_although_the_log_has_forgotten_their_volume(forgotten):
    cluster, _, records = forgotten
    get = "get", "--run", 1, f"1-{len(records)}"
    assert cluster.objects(*get) == records
    wait_until_archived(cluster)
    assert cluster.objects(*get) == records
    assert not {"data_lost", "archive_trouble"} & set(cluster.status()["alarm_kinds"])


def test_retries_call_those_records_complete(forgotten):
    cluster, lines, _ = forgotten
    outcomes = cluster.submit(*lines)
    assert all(outcome.last["complete"] for outcome in outcomes)
