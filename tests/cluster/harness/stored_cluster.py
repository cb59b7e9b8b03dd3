"""The storage folders and exports that an earlier version left, and how they were made.

    cd tests/cluster && PLUCK_BINARY=EARLIER_PLUCK python3 -m harness.stored_cluster FOLDER
"""

import contextlib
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
VERSION_4 = GOLDEN / "three-nodes.4"
VERSION_5 = GOLDEN / "three-nodes.5"
VERSIONS = [VERSION_1, VERSION_2, VERSION_3, VERSION_4, VERSION_5]
NO_DATA = shutil.ignore_patterns("ballast-*", "*.lock")
LAYOUT = {"detector": Detector(modules=2, buffer_s=2), "readouts": 1, "builders": 1}


def _copy_the_rest(source, source_state, target, target_state):
    for file in [*source_state.glob("*.bookmark"), *source_state.glob("*.note")]:
        shutil.copy(file, target_state)
    for folder in source_state.glob("history"):
        shutil.copytree(folder, target_state / folder.name)
    for name in ("export", "a", "b"):
        if (source / name).exists():
            shutil.copytree(source / name, target / name, ignore=NO_DATA)


def install(cluster, stored=VERSION_1):
    """Gives a cluster that is down its folders, and puts exports and archives beside its configuration."""
    for name in cluster.names("storage"):
        shutil.copytree(stored / name, cluster.folder(name) / "blobs")
    _copy_the_rest(stored, stored, cluster.root, cluster.root / "state")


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


@contextlib.contextmanager
def scratch_cluster(**layout):
    with tempfile.TemporaryDirectory(dir="/tmp") as root, port_block() as ports:
        with contextlib.closing(Cluster(Path(root), Layout(ports.start, **layout))) as cluster:
            yield cluster


def keep(cluster, printed, stored):
    """The reverse of install() and answers()."""
    cluster.pluck("down", "--keep-run")
    for name in cluster.names("storage"):
        shutil.copytree(cluster.folder(name) / "blobs", stored / name, ignore=NO_DATA)
    _copy_the_rest(cluster.root, cluster.root / "state", stored, stored)
    (stored / "answers.json").write_text(json.dumps(printed) + "\n")


def make(stored):
    with scratch_cluster(**LAYOUT) as cluster:
        _take_three_runs(cluster)
        printed = {
            "list": {run: cluster.objects("list", "--run", run) for run in (1, 2, 3)},
            "get": {run: cluster.read_run(run).records for run in (2, 3)},
            "livetime": {run: cluster.objects("livetime", "--run", run) for run in (1, 2)},
        }
        keep(cluster, printed, stored)


if __name__ == "__main__":
    make(Path(sys.argv[1]))
