"""What a command prints, and the status that it ends with, are true."""

import contextlib
import json
import os
import resource
import shutil
import subprocess

import pytest

from checker.detector import SECOND, Detector
from harness import archives, blobs
from harness.client import decision
from harness.cluster import BINARY
from harness.dumps import dump
from harness.histories import SMALL, STORAGE, TWO, save
from harness.waiting import PATIENCE_S, eventually
from harness.web import Site


def lose_a_pack(running, **options):
    cluster = running(**SMALL, **options)
    decisions = []
    for n in range(3):
        decisions.append(decision(f"key{n}", modules="all"))
        assert cluster.results(decisions[-1]) == ["saved"]
    cluster.lost_pack = archives.logged_packs(cluster)[1]
    cluster.lost_pack.destroy()
    assert not cluster.verifies(1)
    eventually(lambda: "data_lost" in cluster.status()["alarm_kinds"], "the alarm")
    return cluster, decisions


def incomplete(records):
    return [record["trigger"] for record in records if not record["complete"]]


def test_list_tells_of_a_loss_that_the_cluster_knows(running):
    cluster, _ = lose_a_pack(running)
    damaged = incomplete(cluster.objects("get", "1-3", "--with-damaged", expect=1))
    listed = cluster.objects("list")
    assert len(listed) == 3 and incomplete(listed) == damaged != []
    assert [record["trigger"] for record in cluster.objects("list", "--incomplete")] == damaged
    assert incomplete(cluster.objects("list", "--all-runs", "--incomplete")) == damaged
    assert "run 1 is lost" in cluster.pluck("runs").stderr


def test_list_tells_of_a_loss_while_the_monitor_is_silent(running):
    cluster, _ = lose_a_pack(running)
    damaged = incomplete(cluster.objects("list"))
    cluster.kill("monitor-0")
    assert incomplete(cluster.objects("list")) == damaged != []


def test_list_tells_of_a_loss_that_has_been_accepted(running):
    cluster, decisions = lose_a_pack(running)
    damaged = incomplete(cluster.objects("list"))
    cluster.stop_run()
    archives.archive(cluster, pair := archives.folders(cluster), "--accept-losses")
    eventually(lambda: "data_lost" not in cluster.status()["alarm_kinds"], "the alarm to end")
    for source in ((), ("--archive", pair[0])):
        listed = cluster.objects("list", *source)
        assert len(listed) == 3 and incomplete(listed) == damaged != []
        found = cluster.objects("list", *source, "--all-runs", "--incomplete")
        assert [record["trigger"] for record in found] == damaged
    assert retried(cluster, decisions) == damaged


def test_list_and_retries_tell_of_a_loss_that_a_release_has_accepted(running):
    cluster, decisions = lose_a_pack(running)
    damaged = incomplete(cluster.objects("list"))
    cluster.stop_run()
    for folder in "xy":
        cluster.pluck("export", "--run", 1, folder, expect=1)
    for _ in range(2):
        cluster.pluck("release", "--run", 1, "--accept-losses", "--same-filesystem", *"xy")
    cluster.down()
    cluster.up()
    listed = cluster.objects("list", "--run", 1)
    assert len(listed) == 3 and incomplete(listed) == retried(cluster, decisions) == damaged != []


def retried(cluster, decisions):
    return sorted(incomplete(outcome.last for outcome in cluster.submit(*decisions)))


def test_a_retry_hears_of_a_loss_that_the_cluster_knows(running):
    cluster, decisions = lose_a_pack(running)
    assert retried(cluster, decisions) == incomplete(cluster.objects("list")) != []


def test_a_retry_hears_of_a_loss_from_new_trigger_nodes_and_no_longer_once_the_pack_is_back(running):
    cluster, decisions = lose_a_pack(running)
    damaged = incomplete(cluster.objects("list"))
    cluster.kill(*cluster.names("trigger"))
    cluster.start(*cluster.names("trigger"))
    eventually(lambda: retried(cluster, decisions) == damaged, "the new leader to know")
    cluster.kill(*STORAGE)
    cluster.lost_pack.mend()
    cluster.start(*STORAGE)
    eventually(lambda: retried(cluster, decisions) == [], "the loss to be taken back")
    assert cluster.verifies(1)


@pytest.mark.parametrize("format", [5, 6])
def test_a_library_and_the_page_tell_of_a_loss_that_the_cluster_knows(running, monkeypatch, format):
    monkeypatch.syspath_prepend(BINARY.parent / "python")
    import pluck

    cluster, _ = lose_a_pack(running, settings={"cluster.format": format})
    damaged = incomplete(cluster.objects("get", "1-3", "--with-damaged", expect=1))
    assert incomplete(Site(cluster).get("records")["records"][::-1]) == damaged != []

    def assert_tells(reader):
        for records in (reader.records(1), reader.follow_records(1)):
            assert [record.trigger for record in records if not record.complete] == damaged
        assert [record.trigger for record in reader.records(None, pluck.Query(incomplete=True))] == damaged

    cluster.stop_run()
    assert_tells(pluck.Cluster(cluster.config))
    archives.archive(cluster, pair := archives.folders(cluster), "--accept-losses")
    eventually(lambda: "data_lost" not in cluster.status()["alarm_kinds"], "the alarm to end")
    assert_tells(pluck.Cluster(cluster.config))
    assert_tells(pluck.Archive(pair[0]))


def test_a_dump_that_has_lost_a_pack_is_never_called_complete_again(running):
    cluster = running(**SMALL)
    lines = [dump("dump", 0)]
    assert cluster.results(*lines) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    max(blobs.packs(cluster, 1), key=lambda pack: len(pack.data)).destroy()
    assert not cluster.verifies(1)
    eventually(lambda: retried(cluster, lines) == [1], "the leader to know")
    archives.archive(cluster, pair := archives.folders(cluster), "--accept-losses")
    eventually(lambda: "data_lost" not in cluster.status()["alarm_kinds"], "the alarm to end")
    assert retried(cluster, lines) == [1]
    for folder in pair:
        shutil.rmtree(*folder.glob("run-*/dump-*"))
    assert incomplete(cluster.objects("list")) == [1]


def test_apply_does_not_succeed_while_nothing_can_be_committed(running):
    cluster = running(**SMALL)
    cluster.pause(*TWO)
    cluster.reconfigure(settings={"selection.min_charge": 40})
    for _ in range(8):
        command = cluster.spawn("apply")
        with contextlib.suppress(subprocess.TimeoutExpired):
            assert command.wait(cluster.allow(1.5)) != 0
        command.kill()


def with_the_usual_stack_and_no_core():
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, 8 << 20))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test_export_refuses_a_deeply_nested_manifest(running):
    cluster = running(**SMALL)
    save(cluster, "key", 1)
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, "out")
    manifest, depth = cluster.root / "out" / "run000001_manifest.json", 200_000
    manifest.write_text(manifest.read_text().rstrip()[:-1] + ',"more":' + "[" * depth + "]" * depth + "}")
    cluster.pluck("export", "--run", 1, "out", expect=None, preexec_fn=with_the_usual_stack_and_no_core)


def test_the_listed_decision_of_any_key_makes_no_second_record(running):
    cluster = running(detector=Detector(modules=2, buffer_s=60))
    cluster.note = lambda text: None  # The log of commands is UTF-8.
    key = os.fsdecode(b"caf\xe9")
    dumped = cluster.pluck("dump", "--before", 0.01, "--after", 0, "--key", key, expect=None)
    if dumped.returncode != 0:
        assert "UTF-8" in dumped.stdout + dumped.stderr
        return
    (listed,) = cluster.objects("list", "--decisions")
    cluster.client([listed["decision"]]).transcript()
    records = cluster.objects("list")
    assert len(records) == 1


def test_submit_fails_if_an_editor_adds_a_line_to_its_file(running):
    cluster = running(**SMALL)
    first, added = (json.dumps(decision(key, 4 * SECOND)) + "\n" for key in ("first", "added"))
    played, edited = cluster.root / "played.jsonl", cluster.root / "edited.jsonl"
    played.write_text(first)
    edited.write_text(first + added)
    submit = cluster.spawn("submit", played, stdout=subprocess.PIPE)
    submit.stdout.readline()
    edited.rename(played)
    assert b"added" not in submit.communicate(timeout=PATIENCE_S)[0]
    assert submit.returncode == 2


def test_submit_succeeds_if_an_editor_saves_the_same_text(running):
    cluster = running(**SMALL)
    played, edited = cluster.root / "played.jsonl", cluster.root / "edited.jsonl"
    for file in (played, edited):
        file.write_text(json.dumps(decision("first", 2 * SECOND)) + "\n")
    submit = cluster.spawn("submit", played, stdout=subprocess.PIPE)
    submit.stdout.readline()
    edited.rename(played)
    submit.communicate(timeout=PATIENCE_S)
    assert submit.returncode == 0


def test_get_names_a_number_that_no_run_has(running):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    cluster.pluck("run", "roll")
    save(cluster, "second", 1)
    assert len(cluster.objects("get", "--all-runs", 1, 2)) == 3
    assert len(cluster.objects("get", "--all-runs", "--key", "second0", 1, 2)) == 1
    assert "no run has a record 99999" in cluster.pluck("get", "--all-runs", 1, 99999, expect=1).stderr
