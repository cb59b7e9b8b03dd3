"""Storage folders that are copied, exchanged and put back."""

import shutil
import tempfile
from pathlib import Path

from .exports import sha256


def back_up(cluster, name):
    """A copy of the node's folder."""
    copy = Path(tempfile.mkdtemp(dir=cluster.root)) / "blobs"
    return shutil.copytree(cluster.folder(name) / "blobs", copy)


def put_in_place(cluster, name, backup):
    """While the node is down."""
    shutil.rmtree(cluster.folder(name) / "blobs")
    shutil.copytree(backup, cluster.folder(name) / "blobs")


def contents(folder):
    """Without the files that only keep room free."""
    return {file.name: sha256(file) for file in folder.iterdir() if not file.name.startswith("ballast-")}
