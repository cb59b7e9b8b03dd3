"""Storage folders that are copied, exchanged and put back."""

import contextlib
import shutil
import tempfile
from pathlib import Path

from .exports import sha256
from .waiting import eventually


def back_up(cluster, name):
    """A copy of the node's folder. It is taken again if a running node replaces its stamp meanwhile."""

    def copy():
        with contextlib.suppress(shutil.Error):
            return shutil.copytree(
                cluster.folder(name) / "blobs", Path(tempfile.mkdtemp(dir=cluster.root)) / "blobs"
            )

    return eventually(copy, "a whole copy")


def put_in_place(cluster, name, backup):
    """While the node is down."""
    shutil.rmtree(cluster.folder(name) / "blobs")
    shutil.copytree(backup, cluster.folder(name) / "blobs")


def contents(folder):
    """Without the files that only keep room free."""
    return {file.name: sha256(file) for file in folder.iterdir() if not file.name.startswith("ballast-")}
