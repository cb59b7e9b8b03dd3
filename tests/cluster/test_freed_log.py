"""The log of archived runs leaves the storage nodes, and nobody notices but by the room."""

import json
import shutil
import subprocess

from harness import blobs
from harness.archivers import SHORT_VOLUMES, answers, await_freed, retried, run_lines, wait_until_archived
from harness.archives import archive, folders, manifest, volumes
from harness.client import decision
from harness.folders import back_up
from harness.heavy import HEAVY, play
from harness.histories import (
    SMALL,
    assert_takes_data,
    back_up_all,
    cut_power,
    release,
    restart_on,
    restore,
    save,
    take_run,
)
from harness.waiting import PATIENCE_S, eventually


def test_a_runs_log_goes_once_that_of_all_earlier_runs_can_and_reads_as_before(running, pluck):
    cluster = running(**SMALL)
    save(cluster, "released")
    cluster.stop_run()
    cluster.start_run()
    save(cluster, "rolled")
    cluster.runs.append(int(cluster.pluck("run", "roll", "--comment", "the last").stdout))
    save(cluster, "last")
    cluster.stop_run()
    pair, daq = folders(cluster), pluck.Cluster(cluster.config)

    def everything():
        waveforms = [(each.record, each.array.tolist()) for each in daq.waveforms(2)]
        runs = answers(cluster, 2), answers(cluster, 3)
        return cluster.objects("list", "--run", 1), runs, run_lines(cluster), waveforms

    before = everything()
    sought = cluster.objects("list", "--run", 2)[5]
    old_folder = back_up(cluster, "storage-1")
    release(cluster, 1)
    for run in (3, 2, 1):
        assert min(blobs.pages(cluster)) == 1
        archive(cluster, pair, run=run)
    await_freed(cluster, pair[0], 3)
    assert everything() == before and cluster.verifies(2) and cluster.verifies(3)

    restart_on(cluster, "storage-1", old_folder)
    await_freed(cluster, pair[0], 3)
    cut_power(cluster)
    cluster.up()
    cluster.wait_until_healthy()
    shutil.rmtree(pair[0])
    assert everything() == before

    # No run needs the volumes of another, and the list of runs needs none.
    for run in (1, 3):
        shutil.rmtree(volumes(pair[1], run)[0])
        assert f"volume 1 is missing from {pair[1]}" in cluster.pluck("list", "--run", run, expect=1).stderr
    assert answers(cluster, 2) == before[1][0] and run_lines(cluster) == before[2]
    assert cluster.objects("list", "--at", sought["t"]) == [sought]
    assert_takes_data(cluster)


def with_a_freed_decision(running):
    cluster = running(**SMALL)
    first = decision("first", modules="all")
    assert retried(cluster, first) == ("saved", 1, 1)
    save(cluster, "more", 30)
    cluster.pluck("run", "roll")
    archive(cluster, pair := folders(cluster))
    await_freed(cluster, pair[0], 1)
    return cluster, pair, first


def test_a_retry_of_a_freed_decision_gets_its_record_or_unknown(running):
    cluster, pair, first = with_a_freed_decision(running)
    assert retried(cluster, first) == ("saved", 1, 1)
    assert cluster.results({**first, "key": "new"}, {**first, "modules": [0]}) == ["too_late", "conflict"]

    shutil.rmtree(pair[0])
    cluster.kill(cluster.leader())()
    assert retried(cluster, first) == ("saved", 1, 1)
    shutil.rmtree(pair[1])
    cut_power(cluster)
    cluster.up()
    (outcome,) = cluster.submit(first, timeout=PATIENCE_S)
    assert outcome.result == "unknown" and "archive" in outcome.last["detail"]
    assert retried(cluster, decision("next")) == ("saved", 2, 1)


def test_a_retry_gets_its_record_as_soon_as_the_folders_are_back(running):
    cluster, pair, first = with_a_freed_decision(running)
    away = {folder: folder.rename(folder.with_suffix(".away")) for folder in pair}
    cut_power(cluster)
    cluster.up()
    assert [outcome.result for outcome in cluster.submit(first, timeout=PATIENCE_S)] == ["unknown"]
    for folder, place in away.items():
        place.rename(folder)
    assert [outcome.result for outcome in cluster.submit(first, timeout=PATIENCE_S)] == ["saved"]


def test_readers_go_on_when_their_pages_and_their_head_are_freed_and_a_node_is_down(running):
    cluster = running(detector=HEAVY)
    assert set(play(cluster, 300)) == {"saved"}
    cluster.pluck("run", "roll")
    save(cluster, "later", 2)
    get = cluster.spawn("get", "--run", 1, "1-300", "--json", stdout=subprocess.PIPE)
    first = json.loads(get.stdout.readline())
    save(cluster, "last")
    cluster.stop_run()
    pair = folders(cluster)
    for run in (1, 2):
        archive(cluster, pair, run=run)
    await_freed(cluster, pair[0], 2)
    cluster.kill("storage-2")
    rest = [json.loads(line) for line in get.stdout]
    assert get.wait(PATIENCE_S) == 0
    assert [record["trigger"] for record in (first, *rest)] == list(range(1, 301))


def test_a_running_run_is_followed_read_and_retried_while_it_is_freed(archiving, pluck):
    cluster, pair = archiving(SHORT_VOLUMES)
    daq, lines = pluck.Cluster(cluster.config), [decision("0", modules="all")]
    cluster.submit(*lines)
    prompt, late = daq.waveforms(1, follow=True), daq.waveforms(1, follow=True)
    followed = [next(prompt)]
    assert next(late).record == followed[0].record

    def takes_one_more():
        lines.append(decision(str(len(lines)), modules="all"))
        assert cluster.results(lines[-1]) == ["saved"]
        followed.append(next(prompt))
        fourth = list(pair[0].glob("*/volume-000004-*[0-9a-f]/manifest.json"))
        return fourth and min(blobs.pages(cluster)) >= manifest(fourth[0].parent)["pages"]["end"]

    eventually(takes_one_more, "four volumes to be freed")
    expected = [(each.record, each.array.tolist()) for each in followed]
    assert [record.key for record, _ in expected] == [line["key"] for line in lines]
    assert [(each.record, each.array.tolist()) for each in daq.waveforms(1)] == expected
    assert cluster.verifies(1) and cluster.objects("runs")[0]["saved"] == len(lines)
    cluster.kill(cluster.leader())()
    assert [outcome.trigger for outcome in cluster.submit(*lines)] == [(1, n + 1) for n in range(len(lines))]
    cluster.stop_run()
    assert [(each.record, each.array.tolist()) for each in late] == expected[1:]

    summary = run_lines(cluster)
    wait_until_archived(cluster)
    await_freed(cluster, pair[0], 1)
    first = next(each for each in map(manifest, volumes(pair[0])) if each["records"])
    gone = first["records"]
    for folder in pair:
        shutil.rmtree(volumes(folder)[first["volume"] - 1])
    assert f"volume {first['volume']} is missing" in cluster.pluck("list", expect=1).stderr
    assert [each["trigger"] for each in cluster.objects("get", f"{gone + 1}-{len(lines)}")] == list(
        range(gone + 1, len(lines) + 1)
    )
    assert run_lines(cluster) == summary


def test_a_backup_with_a_freed_prefix_is_restored_and_freed_further(configured):
    cluster = configured(**SMALL)
    cluster.up()
    pair, taken = folders(cluster), {1: take_run(cluster, "first")}
    archive(cluster, pair)
    await_freed(cluster, pair[0], 1)
    taken[2] = take_run(cluster, "second")
    backups = back_up_all(cluster)
    take_run(cluster, "given up")
    for run in (2, 3):
        archive(cluster, pair, run=run)
    await_freed(cluster, pair[0], 3)

    restore(cluster, backups)
    records = take_run(cluster, "after the salvage")
    last = cluster.runs[-1]
    taken[last] = records
    for run in (2, last):
        archive(cluster, pair, run=run)
    await_freed(cluster, pair[0], last)
    assert {run: cluster.objects("get", "--run", run, "1-12") for run in taken} == taken
    assert [(run["run"], run["saved"]) for run in cluster.objects("runs")] == [(run, 12) for run in taken]

    moved = [folder.rename(folder.with_name(f"moved-{folder.name}")) for folder in pair]
    assert "run 1 is only in the archive" in cluster.pluck("list", "--run", 1, expect=1).stderr
    archive(cluster, moved)
    assert cluster.objects("get", "--run", 2, "1-12") == taken[2]
