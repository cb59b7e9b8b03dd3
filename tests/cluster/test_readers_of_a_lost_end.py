"""Where the end of the log is lost, readers give what is left and say so, before a salvage and after it."""

import shutil
import subprocess
import sys
import time

import pytest

from checker.detector import SECOND, Detector
from harness import blobs
from harness.client import decision
from harness.cluster import BINARY
from harness.exports import comparable, exported, manifest
from harness.histories import SMALL, TWO, salvage, save, start_in_doubt
from harness.waiting import PATIENCE_S, now

FOLLOWER = """
import pluck
for record in pluck.Cluster().records(1, follow=True):
    print(record.trigger, flush=True)
"""
READER = "import pluck\nfor record in pluck.Cluster().records(1): print(record.key)"


def run_python(cluster, script):
    environment = {"PYTHONPATH": BINARY.parent / "python", "PLUCK_CONFIG": cluster.config}
    command = [sys.executable, "-c", script]
    return subprocess.run(command, env=environment, timeout=PATIENCE_S, capture_output=True, text=True)


def test_readers_neither_wait_in_vain_nor_deny_a_decision(running):
    cluster = running(**SMALL)
    save(cluster, "kept", 1)
    blobs.wait_for_third_copies(cluster)
    done = run_python(cluster, READER)
    assert (done.stdout, done.stderr) == ("kept0\n", "")
    cluster.kill("storage-2")
    save(cluster, "lost", 1)
    lost_at = cluster.objects("list", "--run", 1, 2)[0]["t"]
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    done = run_python(cluster, FOLLOWER)
    assert done.stdout == "1\n" and "cannot be followed" in done.stderr
    assert "cannot be followed" in cluster.pluck("export", "--run", 1, "--follow", "a", expect=1).stderr
    assert [file["records"] for file in manifest(cluster.root / "a", 1)["files"]] == [1]
    assert "may have been lost" in cluster.pluck("explain", "--key", "lost0", expect=1).stderr

    salvage(cluster)
    for asked in (["--key", "lost0"], [2]):
        assert "may have been lost" in cluster.pluck("explain", "--run", 1, *asked, expect=1).stderr
    cluster.wait_until_healthy()
    done = run_python(cluster, READER)
    assert done.stdout == "kept0\n" and "PluckError" in done.stderr

    assert "was lost" in cluster.pluck("list", "--at", lost_at).stderr
    for query in (f"at={lost_at}", "key='lost0'"):
        search = f"import pluck\nlist(pluck.Cluster().records(None, pluck.Query({query})))"
        assert "has lost data" in run_python(cluster, search).stderr
    done = run_python(cluster, search.replace(query, f"at={lost_at - 7200 * SECOND}"))
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("has_stopped", [False, True])
def test_a_run_is_exported_while_the_end_is_unknown(running, has_stopped):
    cluster = running(**SMALL)
    save(cluster, "key", 6)
    if has_stopped:
        cluster.stop_run()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    done = cluster.pluck("export", "--run", 1, "new", expect=None)
    assert len(exported(cluster.root / "new")) == 6, done.stderr


def test_an_export_is_filled_once_the_disks_are_back(running):
    cluster = running(**SMALL)
    for batch in range(40):
        save(cluster, f"key{batch}-", 3)
        if any(pack.holders() == set(TWO) for pack in blobs.packs(cluster, 1)):
            break
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    for name in TWO:
        cluster.folder(name).rename(cluster.root / name)
    start_in_doubt(cluster)
    assert "repeat the command" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr

    cluster.kill_everything()
    cluster.wipe(*TWO)
    for name in TWO:
        (cluster.root / name).rename(cluster.folder(name))
    cluster.up()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
    repeated = cluster.pluck("export", "--run", 1, "a", expect=None)
    assert repeated.returncode == 0, repeated.stderr
    assert exported(cluster.root / "a") == comparable(cluster.read_run(1).records)


@pytest.mark.parametrize("has_hole", [False, True])
def test_a_hole_does_not_finish_the_export_of_a_rolled_run(running, has_hole):
    cluster = running(detector=Detector(modules=2, buffer_s=10), readouts=1, builders=1)
    save(cluster, "early", 2)
    before = max(blobs.pages(cluster))
    cluster.pluck("exclude", "--link", 3)  # Any event of the run will do.
    with_event = range(before + 1, max(blobs.pages(cluster)) + 1)
    cluster.pluck("include", "--link", 3)
    client = cluster.client([decision("slow", now() + 9 * SECOND, send=now())])
    client.wait_for("accepted")
    save(cluster, "late", 2)
    cluster.pluck("run", "roll")
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    assert not client.heard("saved")
    for number in with_event if has_hole else ():
        blobs.pages(cluster)[number].destroy()  # As if its third copy had not been made.
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    cluster.pluck("export", "--run", 1, "a", expect=None)
    keys = [record["key"] for record in exported(cluster.root / "a")]
    assert not manifest(cluster.root / "a")["finished"] or "late1" in keys


@pytest.mark.parametrize("has_hole", [False, True])
def test_a_hole_does_not_end_the_live_time_of_an_open_run(running, has_hole):
    cluster = running(**SMALL)
    save(cluster, "early", 2)
    before = max(blobs.pages(cluster))
    cluster.pluck("exclude", "--link", 1)  # Any event of the run will do.
    with_event = range(before + 1, max(blobs.pages(cluster)) + 1)
    cluster.pluck("include", "--link", 1)
    time.sleep(1)
    save(cluster, "late", 4)
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    for number in with_event if has_hole else ():
        blobs.pages(cluster)[number].destroy()  # As if its third copy had not been made.
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    cluster.pluck("export", "--run", 1, "a", expect=None)
    last = exported(cluster.root / "a")[-1]
    assert last["key"] == "late3"
    livetime = manifest(cluster.root / "a")["livetime"]
    assert livetime["open"] or livetime["end"] >= last["t"]


@pytest.mark.parametrize("lost", ["key2", "key4"])
def test_a_salvaged_run_with_a_last_hole_is_exported_and_released(running, lost):
    cluster = running(**SMALL)
    save(cluster, "key", 5)
    for command in ("pause", "resume"):  # So that the hole is not the log's end.
        cluster.pluck("run", command)
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    blobs.page_with(cluster, lost).destroy()  # As if its third copy had not been made yet.
    cluster.wipe("storage-0", "storage-1")
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")

    for _ in range(2):
        cluster.pluck("export", "--run", 1, "a", expect=1)
    assert manifest(cluster.root / "a")["finished"]
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    cluster.pluck("release", "--run", 1, "a", "b", "--same-filesystem", "--accept-losses")


@pytest.mark.parametrize("lost_records", [0, 3])
def test_an_export_from_before_a_salvage_can_release(running, lost_records):
    cluster = running(**SMALL)
    save(cluster, "kept", 3)
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    save(cluster, "tail", lost_records)
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, "a")
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    cluster.kill_everything()
    cluster.wipe("storage-0", "storage-1")
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")

    done = cluster.pluck("release", "--run", 1, "a", "b", "--same-filesystem", "--accept-losses", expect=None)
    assert done.returncode == 0, done.stderr
