"""An export across runs also takes those whose matches are still to come."""

import subprocess

from checker.detector import SECOND
from harness.client import decision
from harness.exports import manifest
from harness.histories import SMALL, save
from harness.waiting import PATIENCE_S, eventually, now


def test_the_open_run_is_followed_before_it_has_a_match(running):
    cluster = running(**SMALL)
    save(cluster, "first", 1)
    cluster.pluck("run", "roll")
    export = cluster.spawn("export", "--all-runs", "--follow", "all", stdout=subprocess.PIPE)
    begun = cluster.root / "all" / "run000002_manifest.json"
    eventually(lambda: begun.exists() or export.poll() is not None, "the export to reach run 2")
    save(cluster, "second", 3)
    cluster.stop_run()
    assert b"3 records of run 2" in export.communicate(timeout=PATIENCE_S)[0] and export.returncode == 0


def test_a_run_whose_only_match_is_not_saved_is_called_unfinished(running):
    cluster = running(**SMALL)
    client = cluster.client()
    client.feed(decision("supernova", after=60 * SECOND, send=now(), dump=True))
    client.wait_for("accepted")
    cluster.pluck("run", "roll")
    assert "not finished" in cluster.pluck("export", "--all-runs", "--dumps", "all").stdout
    assert not manifest(cluster.root / "all")["finished"]
