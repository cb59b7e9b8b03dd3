"""Finds single blobs in segments, by docs/internals/formats.md, and damages every copy."""

import re
import struct
from dataclasses import dataclass, field

from .disks import segment_files
from .waiting import eventually

HEADER = struct.Struct("<4sHHIIIIQQQQ")
HEADER_BYTES = 72


@dataclass
class Blob:
    run: int  # Of a pack.
    page: int  # 0 for a pack.
    name: tuple
    data: bytes
    places: list = field(default_factory=list)  # (file, offset of the data)

    def holders(self):
        """The names of the nodes that have a copy which is not damaged."""
        size = len(self.data)
        return {
            file.parent.parent.name
            for file, start in self.places
            if file.read_bytes()[start : start + size] == self.data
        }

    def destroy(self):
        """Flips one bit in every copy."""
        self._write_middle(self.data[len(self.data) // 2] ^ 4)

    def mend(self):
        self._write_middle(self.data[len(self.data) // 2])

    def _write_middle(self, byte):
        for file, start in self.places:
            with open(file, "r+b") as opened:
                opened.seek(start + len(self.data) // 2)
                opened.write(bytes([byte]))


def stored_blobs(cluster):
    blobs = {}
    for file in (file for name in cluster.names("storage") for file in segment_files(cluster.folder(name))):
        try:
            data = file.read_bytes()
        except FileNotFoundError:  # Its node has just removed it.
            continue
        for found in re.finditer(b"PLKE(?=.{68})", data, re.DOTALL):  # The file may end in a write.
            _, _, kind, offset, size, _, run, _, page, *name = HEADER.unpack_from(data, found.start())
            if offset == found.start():  # A footer repeats the headers elsewhere.
                start = offset + HEADER_BYTES
                blob = Blob(run, page if kind else 0, tuple(name), data[start : start + size])
                blobs.setdefault(blob.name, blob).places.append((file, start))
    return [blobs[name] for name in sorted(blobs)]


def pages(cluster):
    """By number. The log must have had no takeover that left pages behind."""
    return {blob.page: blob for blob in stored_blobs(cluster) if blob.page}


def wait_for_third_copies(cluster):
    """Of every page so far. A page commits on two copies, and the third follows in its own time."""
    newest = max(pages(cluster))

    def are_stored():
        on_three = {
            blob.page for blob in stored_blobs(cluster) if len({file.parent for file, _ in blob.places}) >= 3
        }
        return on_three >= set(range(1, newest + 1))

    eventually(are_stored, "every page to have three copies")


def packs(cluster, run):
    return [blob for blob in stored_blobs(cluster) if not blob.page and blob.run == run]


def page_with(cluster, key):
    """The page that accepted the decision with this key."""
    (page,) = (page for page in pages(cluster).values() if key.encode() in page.data)
    return page
