"""A lost manifest costs a dump only what it names, and the archive and the checks say what is missing."""

import json
import shutil

import pytest

from checker.detector import Detector
from checker.records import gaps
from harness import blobs
from harness.archivers import ARCHIVE, wait_for_alarm, wait_until_archived, with_storage_down
from harness.archives import archive, folders, manifest
from harness.dumps import PATIENT
from harness.histories import SMALL
from harness.holes import cold_start_without
from harness.waiting import eventually


def saved_dump(cluster):
    """Its record, and the manifests of readout-0 in the order of their counts. The last two are twins."""
    cluster.pluck("dump", "--before", 0, "--after", 3)
    cluster.stop_run()
    manifests = [
        blob for blob in blobs.packs(cluster, 1) if blob.name[0] < 2**63 and blob.name[0] % 2**20 == 0
    ]
    manifests.sort(key=lambda blob: blob.name[1] % 2**24)
    assert len(manifests) > 2 and manifests[-1].data == manifests[-2].data
    return cluster.objects("get", 1)[0], manifests


@pytest.mark.parametrize("is_cut", [True, False], ids=["in volumes", "as a whole run"])
def test_a_lost_head_costs_no_sample_even_when_the_loss_is_accepted(running, archiving, is_cut):
    cluster = archiving(**PATIENT)[0] if is_cut else running(**PATIENT)
    pair = folders(cluster)
    away = pair[1].rename(cluster.root / "away")
    record, manifests = saved_dump(cluster)
    # The record names the one that was written first, which is of the earlier ones' series.
    (head,) = (blob for blob in manifests[-2:] if blob.name[1] >> 24 == manifests[0].name[1] >> 24)
    cluster.reconfigure(settings=ARCHIVE)
    cluster.down()
    head.destroy()
    away.rename(pair[1])
    cluster.up()
    wait_for_alarm(cluster, "archived without some lost data")
    assert cluster.objects("get", "--run", 1, 1) == [record]
    cluster.pluck("archive", "--accept-losses", *pair)
    wait_until_archived(cluster)
    for source in ((), ("--archive", pair[1])):
        assert cluster.objects("get", "--run", 1, 1, *source) == [record]
        (verdict,) = cluster.objects("verify", "--run", 1, *source, expect=1)  # A blob is lost.
        assert not verdict["lost"]["samples_of_records"]


def test_a_lost_earlier_manifest_costs_its_own_packs_and_a_missing_volume_is_named(running):
    cluster = running(**PATIENT)
    _, manifests = saved_dump(cluster)
    cold_start_without(cluster, manifests[0])
    (record,) = cluster.objects("get", 1, "--with-damaged", expect=1)
    assert {gap.reason for gap in gaps(record)} == {"lost"}
    assert all(fragment["spans"] for fragment in record["fragments"])

    pair = folders(cluster)
    assert "--accept-losses" in archive(cluster, pair, expect=1).stderr
    assert cluster.objects("runs")[0]["samples"] == "stored"
    archive(cluster, pair, "--accept-losses")
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")
    assert cluster.objects("get", 1, "--with-damaged", expect=1) == [record]

    for volume in cluster.root.glob("[ab]/run-000001/dump-*"):
        shutil.rmtree(volume)
    assert json.loads(archive(cluster, pair, "--json", expect=None).stdout)["absent_dumps"] == [[1, 1]]


def test_a_lost_head_and_twin_cost_no_earlier_samples(running):
    cluster = running(**PATIENT)
    _, manifests = saved_dump(cluster)
    cold_start_without(cluster, *manifests[-2:])
    (record,) = cluster.objects("get", 1, "--with-damaged", expect=None)
    assert all(fragment["spans"] for fragment in record["fragments"])
    assert {gap.reason for gap in gaps(record)} <= {"lost"}

    archive(cluster, pair := folders(cluster), "--accept-losses")
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")
    for source in ((), ("--archive", pair[1])):
        assert cluster.objects("get", "--run", 1, 1, "--with-damaged", *source, expect=None) == [record]


@pytest.mark.parametrize("is_accepted", [False, True], ids=["by the archivers", "after an accepted loss"])
def test_a_pack_that_returns_is_archived_though_its_dump_was_saved_in_the_next_run(archiving, is_accepted):
    cluster, pair = archiving(**{**SMALL, "detector": Detector(modules=2, sample_period_ns=100_000)})
    away = pair[1].rename(cluster.root / "away")
    cluster.pluck("dump", "--before", 0, "--after", 3, "--no-wait")
    cluster.pluck("run", "roll")
    eventually(lambda: cluster.status()["dumps"] == [], "the dump to be saved")
    cluster.stop_run()
    cluster.wait_for_two_copies()
    (record,) = cluster.objects("get", "--run", 1, 1)

    def dump_files():
        return list(cluster.root.glob("state/*/blobs/run1-*-v21474836*"))

    restart = cluster.kill(*cluster.names("storage"))
    backup = {file: file.read_bytes() for file in dump_files()}
    for file in backup:
        file.unlink()
    restart()
    cluster.wait_until_healthy()
    away.rename(pair[1])
    wait_until_archived(cluster, 2)
    (volume,) = eventually(
        lambda: [each for each in pair[0].glob("run-000001/dump-*") if not each.suffix], "the dump's volume"
    )
    saved_in = manifest(volume)["pages"]["begin"]
    eventually(lambda: min(blobs.pages(cluster), default=0) > saved_in, "the dump's page to be freed")
    wait_for_alarm(cluster, "archived without some lost data")
    if is_accepted:
        archive(cluster, pair, "--accept-losses")
        wait_until_archived(cluster)

    with_storage_down(cluster, lambda file: file.write_bytes(backup[file]), backup)
    if is_accepted:
        wait_for_alarm(cluster, "came back after its loss was accepted")
        archive(cluster, pair, "--accept-losses")
    eventually(lambda: not dump_files(), "the packs to go")
    for folder in pair:
        is_the_same = cluster.objects("get", "--archive", folder, "--run", 1, 1) == [record]
        assert is_the_same
