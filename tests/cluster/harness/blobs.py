"""Finds single blobs in segments, as docs/storage.md describes them, and damages every copy."""

import re
import struct
from dataclasses import dataclass, field

from .disks import segment_files

HEADER = struct.Struct("<4sHHIIIIQQQQ")
HEADER_BYTES = 72


@dataclass
class Blob:
    run: int  # Of a pack.
    page: int  # 0 for a pack.
    data: bytes
    places: list = field(default_factory=list)  # (file, offset of the data)

    def destroy(self):
        """Flips one bit in every copy."""
        for file, start in self.places:
            with open(file, "r+b") as opened:
                opened.seek(start + len(self.data) // 2)
                opened.write(bytes([self.data[len(self.data) // 2] ^ 4]))


def stored_blobs(cluster):
    blobs = {}
    for file in (file for name in cluster.names("storage") for file in segment_files(cluster.folder(name))):
        data = file.read_bytes()
        for found in re.finditer(b"PLKE", data):
            _, _, kind, offset, size, _, run, _, page, *name = HEADER.unpack_from(data, found.start())
            if offset == found.start():  # A footer repeats the headers elsewhere.
                start = offset + HEADER_BYTES
                blob = Blob(run, page if kind else 0, data[start : start + size])
                blobs.setdefault(tuple(name), blob).places.append((file, start))
    return [blobs[name] for name in sorted(blobs)]


def pages(cluster):
    """By number. The log must have had no takeover that left pages behind."""
    return {blob.page: blob for blob in stored_blobs(cluster) if blob.page}


def packs(cluster, run):
    return [blob for blob in stored_blobs(cluster) if not blob.page and blob.run == run]


def page_with(cluster, key):
    """The page that accepted the decision with this key."""
    (page,) = (page for page in pages(cluster).values() if key.encode() in page.data)
    return page
