"""The storage folders and exports that an earlier version left, and how they were made.

    cd tests/cluster && PLUCK_BINARY=EARLIER_PLUCK python3 -m harness.stored_cluster FOLDER
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

from checker.detector import Detector

from .client import decision
from .cluster import Cluster
from .layout import Layout
from .ports import port_block

GOLDEN = Path(__file__).parents[2] / "golden" / "files"
VERSION_1 = GOLDEN / "three-nodes.1"
VERSION_2 = GOLDEN / "three-nodes.2"
VERSION_3 = GOLDEN / "three-nodes.3"
LAYOUT = {"detector": Detector(modules=2, buffer_s=2), "readouts": 1, "builders": 1}


def install(cluster, stored=VERSION_1):
    """Gives a cluster that is down the storage folders, and puts the exports beside its configuration."""
    for name in cluster.names("storage"):
        shutil.copytree(stored / name, cluster.folder(name) / "blobs")
    for bookmark in stored.glob("*.bookmark"):
        shutil.copy(bookmark, cluster.root / "state")
    shutil.copytree(stored / "export", cluster.root / "export")


def answers(stored=VERSION_1):
    """What that version printed, by command and then by run."""
    commands = json.loads((stored / "answers.json").read_text())
    return {name: {int(run): lines for run, lines in runs.items()} for name, runs in commands.items()}


def _take_three_runs(cluster):
    """Run 1 is released. Run 2 has an incomplete record and a takeover. Run 3 is open and half exported."""

    def save(*keys):
        assert set(cluster.results(*(decision(key, modules="all") for key in keys))) == {"saved"}

    cluster.up()
    cluster.start_run()
    save("a", "b")
    cluster.pluck("run", "roll")
    save("c")
    cluster.pluck("exclude", "--link", 1)
    save("incomplete")
    cluster.pluck("include", "--link", 1)
    cluster.kill(cluster.leader())
    save("d")
    cluster.pluck("run", "roll")
    save("e")
    for run in (1, 2, 3):
        cluster.pluck("export", "--run", run, "export")
    save("f")
    shutil.copytree(cluster.root / "export", cluster.root / "copy")
    cluster.pluck("release", "--run", 1, "--same-filesystem", "export", "copy")
    cluster.wait_for_two_copies()


def make(stored):
    with tempfile.TemporaryDirectory() as root, port_block() as ports:
        cluster = Cluster(Path(root), Layout(ports.start, **LAYOUT))
        try:
            _take_three_runs(cluster)
            printed = {
                "list": {run: cluster.objects("list", "--run", run) for run in (1, 2, 3)},
                "get": {run: cluster.read_run(run).records for run in (2, 3)},
                "livetime": {run: cluster.objects("livetime", "--run", run) for run in (1, 2)},
            }
            cluster.pluck("down", "--keep-run")
            no_data = shutil.ignore_patterns("ballast-*", "*.lock")
            for name in cluster.names("storage"):
                shutil.copytree(cluster.folder(name) / "blobs", stored / name, ignore=no_data)
            for bookmark in (cluster.root / "state").glob("*.bookmark"):
                shutil.copy(bookmark, stored)
            shutil.copytree(cluster.root / "export", stored / "export", ignore=no_data)
            (stored / "answers.json").write_text(json.dumps(printed) + "\n")
        finally:
            cluster.close()


if __name__ == "__main__":
    make(Path(sys.argv[1]))
