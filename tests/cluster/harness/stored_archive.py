"""What an earlier version left of a cluster with an archive and dumps, and how that was made.

    cd tests/cluster && PLUCK_BINARY=EARLIER_PLUCK python3 -m harness.stored_archive FOLDER
"""

import sys
import time
from pathlib import Path

from checker.detector import MS, Detector

from . import blobs
from .archives import folders, volumes
from .client import decision
from .disks import FailingDisk
from .stored_cluster import GOLDEN, keep, scratch_cluster
from .waiting import eventually

ARCHIVED_4 = GOLDEN / "archived.4"
VERSIONS = [ARCHIVED_4, GOLDEN / "archived.5"]
LAYOUT = {
    "detector": Detector(modules=2, sample_period_ns=100_000, buffer_s=2),
    "readouts": 1,
    "builders": 1,
    "settings": {"archive.dirs": ["a", "b"], "archive.same_filesystem": True, "archive.volume_s": 1},
}


def _dump(key):
    return decision(key, before=0, after=100 * MS, modules="all", dump=True)


def _save(cluster, *lines):
    assert set(cluster.results(*lines)) == {"saved"}


def make(stored):
    """Run 1 and its dump are archived, and their log is freed. Run 2 is open, with a saved dump that waits
    for the archive, and a dump that has one copy."""
    with scratch_cluster(**LAYOUT) as cluster:
        pair = folders(cluster)
        cluster.up()
        cluster.start_run()
        _save(cluster, decision("a", modules="all"), _dump("archived"))
        time.sleep(1.2)
        _save(cluster, decision("b"))
        cluster.stop_run()
        eventually(lambda: cluster.objects("runs")[0]["samples"] == "archived", "run 1 to be archived")
        cluster.kill("archiver-0")
        assert len(volumes(pair[0])) >= 3
        cluster.start_run()
        _save(cluster, decision("c", modules="all"), _dump("saved"))
        eventually(lambda: min(blobs.pages(cluster)) > 1 and not blobs.packs(cluster, 1), "run 1 to be freed")
        cluster.wait_for_two_copies()
        printed = {
            "list": {run: cluster.objects("list", "--run", run, "--decisions") for run in (1, 2)},
            "get": {run: cluster.read_run(run).records for run in (1, 2)},
            "livetime": {1: cluster.objects("livetime", "--run", 1)},
            "history": {0: cluster.objects("history")},
        }

        disk = FailingDisk(cluster.root)
        for name in cluster.names("storage"):
            cluster.kill(name)
            cluster.start(name, env=disk.env)
            time.sleep(2)
        with disk.fault("reads-hang"):  # So no second copy is made.
            client = cluster.client([draining := _dump("draining")])
            eventually(lambda: [d["phase"] for d in cluster.status()["dumps"]] == ["draining"], "one copy")
            time.sleep(1)
            assert client.heard("accepted") and not client.heard("saved")
            keep(cluster, {**printed, "unsaved": {2: [draining]}}, stored)


if __name__ == "__main__":
    make(Path(sys.argv[1]))
