"""A dump is asked for, shown, read, exported and archived like any record, however late it is saved."""

import base64
import json
import shutil

import h5py
import numpy as np
import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import check_record, gaps
from harness import blobs
from harness.archivers import SHORT_VOLUMES, wait_until_archived
from harness.archives import archive, flip, folders
from harness.client import decision
from harness.dumps import PATIENT, hold_up_a_dump, triggers
from harness.excerpts import excerpt
from harness.exports import comparable, exported, manifest as export_manifest
from harness.histories import SMALL
from harness.holes import cold_start_without
from harness.tables import exported_tables
from harness.waiting import PATIENCE_S, eventually, now, sleep_until
from harness.web import Site


def assert_only_the_dump_is_amiss(cluster):
    done = cluster.pluck("verify", "--run", 1, "--json", expect=1)
    verdict = json.loads(done.stdout)
    assert verdict["faults"] == 1 and verdict["records_checked"] == 2
    assert "dump 2 is not saved yet" in done.stdout + done.stderr


def test_every_interface_reads_any_part_of_a_dump(running, pluck):
    cluster = running(**PATIENT)
    sleep_until((at := now() + 300 * MS))
    asking = "dump", "--before", "250ms", "--after", 2.5, "--at", at
    *_, saved = cluster.objects(*asking)
    assert (saved["event"], saved["trigger"], saved["complete"]) == ("saved", 1, True)
    assert cluster.objects(*asking)[-1]["trigger"] == 1
    assert (
        cluster.objects("dump", "--before", 0, "--after", 1, "--at", SECOND, expect=1)[-1]["reason"]
        == "too_late"
    )
    assert cluster.objects("dump", "--before", 0, "--after", 310, expect=2)[-1]["reason"] == "invalid"
    daq = pluck.Cluster(cluster.config)
    second = pluck.Decision("second", daq.now(), 100 * MS, 100 * MS, (1,), dump=True)
    assert [each.state for each in daq.submit([second, second._replace(key="small", dump=False)])] == [
        "saved"
    ] * 2
    cluster.stop_run()

    (whole,) = cluster.objects("get", 1)
    check_record(whole, cluster.detector)
    assert (whole["begin"], whole["end"], whole["dump"]) == (at - 250 * MS, at + 2500 * MS, True)
    listed = cluster.objects("list", "--decisions", "--dumps")
    assert [outcome.trigger for outcome in cluster.submit(*(each["decision"] for each in listed))] == [
        (1, n) for n in triggers(listed)
    ]
    assert [record["key"] for record in cluster.objects("list", "--no-dumps")] == ["small"]
    first, other = daq.records(1, pluck.Query(dump=True))
    assert other.decision == second

    between, links = (at + 700 * MS, at + 1900 * MS), [1, 4, 5]
    options = 1, "--links", "1,4-5", "--between", *between
    part = excerpt(whole, links, cluster.detector.samples_in(*between), 2 * cluster.detector.channels)
    values = np.array(
        [np.frombuffer(base64.b64decode(each["spans"][0]["samples"]), "<u2") for each in whole["fragments"]]
    )
    values = values.reshape(len(values), -1, cluster.detector.channels)
    picture = Site(cluster).get("picture", run=1, trigger=1, first_sample=20_000, end_sample=20_010)
    assert base64.b64decode(picture["peaks"]) == values[:, 20_000:20_010].transpose(0, 2, 1).tobytes()

    pair = folders(cluster)
    for name, source in (("cluster", ()), ("folder", ("--archive", pair[0])), ("freed", ())):
        assert cluster.objects("get", *options, *source) == [part]
        for layout, read in (("groups", exported), ("tables", exported_tables)):
            cluster.pluck(
                "export", folder := cluster.root / f"{name}-{layout}", *options, *source, "--layout", layout
            )
            assert read(folder) == comparable([part])
        reader = pluck.Archive(pair[0]) if source else daq
        parts = [each.raw for each in reader.stretches(first, 700 * MS, links=links)]
        assert len(parts) == 4 and np.array_equal(np.concatenate(parts, axis=1), values[links])
        (verdict,) = cluster.objects("verify", *source)
        assert (
            verdict["records"] == len(cluster.objects("replay", *source)) == 3
            and verdict["sample_bytes"] > values.nbytes
        )
        archive(cluster, pair)
        eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")


def test_an_alarm_says_beforehand_that_a_dump_would_be_refused(running):
    cluster = running(settings={"admission.dump_s": 100, "cluster.storage_quota_bytes": 100_000_000})
    eventually(lambda: "no_room_for_dump" in cluster.status()["alarm_kinds"], "the alarm")
    fits = cluster.status()["dump_room"]["now_s"]
    assert cluster.objects("dump", "--before", 0, "--after", 100, expect=1)[-1]["reason"] == "too_large"
    assert (
        cluster.objects("dump", "--before", 0, "--after", 0.9 * fits, "--no-wait")[-1]["event"] == "accepted"
    )


def test_the_alarm_also_stands_while_too_many_dumps_are_unsaved(running):
    cluster = running(settings={"admission.dump_s": 1}, **PATIENT)
    client = cluster.client([decision(f"alert-{n}", after=290 * SECOND, dump=True) for n in range(17)])
    client.wait_for("accepted", 16)
    client.wait_for("refused")
    status = cluster.status()
    assert "no_room_for_dump" in status["alarm_kinds"] and status["dump_room"]["now_s"] == 0
    assert status["dump_room"]["limit"] == client.heard("refused")[0]["detail"]


def test_exports_and_followers_go_past_an_unsaved_dump_and_nothing_frees_it(running, pluck):
    cluster = running(**PATIENT)
    followed, resumed, early = (cluster.root / name for name in ("followed", "resumed", "early"))
    follower = cluster.spawn("export", "--run", 1, "--follow", "--delay", 0, "--layout", "tables", followed)
    daq, site = pluck.Cluster(cluster.config), Site(cluster)
    resume = hold_up_a_dump(cluster)
    streams = daq.records(1, follow=True), daq.follow_records(1), daq.follow_records("now")
    assert [next(streams[0]).key for _ in range(2)] == ["before", "after"]
    assert [next(streams[1]).key for _ in range(3)] == ["before", "after", "next"]

    (shown,) = cluster.status()["dumps"]
    assert (shown["run"], shown["trigger"], shown["phase"], shown["awaited"]) == (
        1,
        2,
        "writing",
        ["readout-1"],
    )
    assert "dump 2 of run 1: writing" in cluster.pluck("status").stdout
    assert (
        eventually(lambda: site.metrics().get('pluck_dump_bytes{run="1",trigger="2"}'), "a poll")
        == shown["bytes"]
    )
    assert "not yet: writing" in cluster.pluck("explain", "--run", 1, 2).stdout
    assert triggers(cluster.objects("list", "--run", 1)) == [1, 3]
    assert_only_the_dump_is_amiss(cluster)
    assert not cluster.objects("export", "--run", 1, resumed)[0]["finished"]
    assert triggers(exported(resumed)) == [1, 3] and export_manifest(resumed)["awaited_dumps"] == [2]
    shutil.copytree(resumed, early)
    release = "release", "--run", 1, "--same-filesystem", resumed
    for refused in (
        cluster.pluck(*release, early, expect=1),
        archive(cluster, folders(cluster), expect=1),
        cluster.pluck("get", "--run", 1, 2, expect=1),
    ):
        assert "dump 2 is not saved yet" in refused.stderr

    resume()
    assert follower.wait(PATIENCE_S) == 0
    assert cluster.results(decision("last")) == ["saved"]
    cluster.stop_run()
    rest = [
        [(record.run, record.trigger) for record in stream] for stream in (*streams, daq.follow_records(1))
    ]
    assert rest == [[(1, 2)], [(1, 2), (2, 2)], [(1, 2), (2, 2)], [(1, 1), (1, 3), (2, 1), (1, 2), (2, 2)]]
    assert [run["saved"] for run in cluster.objects("runs")] == [3, 2] and not cluster.status()["dumps"]
    records = cluster.objects("get", "--run", 1, "1-3")
    assert (1, 2) in [
        (each["run"], each["trigger"]) for each in cluster.objects("list", "--at", records[1]["end"] - 1)
    ]
    assert "is not finished" in cluster.pluck(*release, followed, expect=1).stderr
    assert cluster.objects("export", "--run", 1, resumed)[0]["finished"]
    assert exported(resumed) == exported_tables(followed) == comparable(records[n] for n in (0, 2, 1))
    cluster.pluck(*release, early, expect=1)
    cluster.pluck(*release, followed)
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go")


@pytest.mark.smoke
def test_a_dump_is_archived_after_its_run_and_its_volume_needs_no_other(archiving):
    cluster, pair = archiving(SHORT_VOLUMES, **PATIENT)
    resume = hold_up_a_dump(cluster)
    eventually(lambda: cluster.status()["archived"] == 1, "the next run's record to be archived")
    eventually(lambda: cluster.objects("runs", "--archive", pair[1], expect=1)[0]["phase"], "run 1 to follow")
    listed = cluster.pluck("list", "--archive", pair[1], "--run", 1, expect=1)
    assert len(listed.stdout.splitlines()) == 2 and "trigger 2 is a dump" in listed.stderr
    assert cluster.objects("runs")[0]["samples"] == "stored"
    assert_only_the_dump_is_amiss(cluster)
    livetime = cluster.objects("livetime", "--run", 1)

    resume()
    wait_until_archived(cluster)
    (record,) = cluster.objects("get", "--run", 1, 2)
    check_record(record, cluster.detector)
    assert not gaps(record) and cluster.objects("explain", "--run", 1, 2)[0]["saved_at"]
    for source in ((), *(("--archive", folder) for folder in pair)):
        assert cluster.objects("runs", *source, expect=None)[0]["saved"] == 3
        assert triggers(cluster.objects("list", "--run", 1, *source)) == [1, 2, 3]
        assert cluster.objects("get", "--at", record["end"] - 1, "--dumps", *source, expect=None) == [record]
        assert cluster.objects("verify", "--run", 1, *source)[0]["records_checked"] == 3
        assert cluster.objects("livetime", "--run", 1, *source) == livetime

    (volume,) = pair[0].glob("run-000001/dump-*")
    with h5py.File(volume / "index.hdf5") as index:
        assert (list(index["records/trigger"]), list(index["decisions/dump"])) == ([2], [1])
    flip(max(volume.glob("packs-*")), 1000)
    assert "packs-" in cluster.pluck("verify", "--run", 1, "--archive", pair[0], expect=1).stderr
    assert json.loads(archive(cluster, pair, "--json").stdout)["mended"] == 1

    assert cluster.objects("get", "--archive", shutil.copytree(volume, cluster.root / "shipped"), 2) == [
        record
    ]
    assert cluster.objects("verify", "--archive", cluster.root / "shipped")[0]["records_checked"] == 1
    for ordinary in cluster.root.glob("[ab]/run-000001/volume-*"):
        shutil.rmtree(ordinary)
    assert cluster.objects("get", "--run", 1, 2) == [record]


def test_a_saved_dump_counts_among_what_waits_for_the_archive(archiving):
    cluster, pair = archiving({**SHORT_VOLUMES, "archive.volume_s": 600}, **PATIENT)
    pair[1].rename(cluster.root / "away")
    cluster.pluck("dump", "--before", 0, "--after", 2)
    lag = cluster.status()["archive"]
    assert lag["waiting_volumes"] == 1
    assert lag["waiting_bytes"] > 0.9 * sum(len(pack.data) for pack in blobs.packs(cluster, 1))


def test_python_gives_all_but_a_dump_that_exceeds_the_memory(running, pluck):
    cluster = running(
        **{**SMALL, "detector": Detector(modules=1, channels=256, sample_period_ns=10_000, buffer_s=1)}
    )
    cluster.pluck("dump", "--before", 3500, "--after", 0.01)  # 358 GB, nearly all of them a gap.
    assert cluster.results(decision("small", now() + SECOND)) == ["saved"]
    cluster.stop_run()
    daq = pluck.Cluster(cluster.config)
    for stream in (daq.waveforms(1), daq.follow_waveforms(1)):
        assert next(stream).record.key == "small"
        with pytest.raises(pluck.BadInput, match="between="):
            next(stream)


def test_a_lost_pack_costs_only_its_own_samples_and_keeps_the_run_from_being_freed(running):
    cluster = running(**PATIENT)
    cluster.pluck("dump", "--before", 0, "--after", 1)
    cluster.stop_run()
    name = max(blobs.packs(cluster, 1), key=lambda pack: len(pack.data)).name
    cold_start_without(cluster, *(pack for pack in blobs.packs(cluster, 1) if pack.name == name))
    assert not cluster.objects("get", 1, expect=1)
    (record,) = cluster.objects("get", 1, "--with-damaged", expect=1)
    assert {gap.reason for gap in gaps(record)} == {"lost"} and all(
        each["spans"] for each in record["fragments"]
    )
    assert cluster.objects("verify", expect=1)[0]["lost"]["samples_of_records"] == [[1, 1]]
    eventually(lambda: "data_lost" in cluster.status()["alarm_kinds"], "the alarm")
    pair = folders(cluster)
    assert "--accept-losses" in archive(cluster, pair, expect=1).stderr
    assert cluster.objects("runs")[0]["samples"] == "stored"
    cluster.pluck("export", "--archive", pair[0], "--layout", "tables", out := cluster.root / "out", expect=1)
    assert exported_tables(out) == comparable([record])
