"""The versions that a cluster speaks and has stored, by docs/internals/formats.md."""

import socket
import struct

from . import blobs

GREETING = struct.Struct("<8sIIII40x")


def offers(cluster):
    """The highest version in each node's greeting."""

    def offer_of(node):
        with socket.create_connection((node["address"], node["port"])) as line:
            *_, end = GREETING.unpack(line.recv(GREETING.size, socket.MSG_WAITALL))
        return end - 1

    return {name: offer_of(node) for name, node in cluster.nodes().items() if node["port"]}


def spoken(cluster):
    return set(offers(cluster).values())


def page_formats(cluster):
    return {blob.data[0] for blob in blobs.stored_blobs(cluster) if blob.page and blob.data}


def copy_formats(cluster):
    """Of each host's copy of the configuration."""
    return {file.read_bytes()[0] for file in cluster.root.glob("**/in-force/pluck.toml.*")}


def small_file_formats(cluster):
    """Of stamps, notes and bookmarks."""
    patterns = ("*/blobs/stamp-*", "*.note", "*.bookmark")
    files = [file for pattern in patterns for file in (cluster.root / "state").glob(pattern)]
    return {file.read_bytes()[0] for file in files}
