"""Reads archives by docs/reference/archive-format.md alone, and runs `pluck archive` with faults."""

import json
import struct
import subprocess
import zlib

from . import processes
from .blobs import stored_blobs
from .disks import compiled, preloading
from .exports import sha256
from .waiting import eventually

ENTRY = struct.Struct("<QQQQQII")


def folders(cluster, *names):
    paths = [cluster.root / name for name in names or "ab"]
    for path in paths:
        path.mkdir(exist_ok=True)
    return paths


def arguments(pair, *options, run=1):
    return "archive", "--run", run, "--same-filesystem", *options, *pair


def archive(cluster, pair, *options, run=1, **how):
    return cluster.pluck(*arguments(pair, *options, run=run), **how)


def faults(**switches):
    """The environment for these switches of archive_faults.cpp."""
    return {**preloading(compiled("archive_faults")), **{k.upper(): str(v) for k, v in switches.items()}}


def held_before_rename(cluster, number, pair, *options, **switches):
    """The process, with its worker stopped before that many files have names, or None if it ends before.

    Signals go to both, as a terminal's do.
    """
    env = faults(stop_at_rename=number, **switches)
    process = cluster.spawn(*arguments(pair, *options), env=env, stderr=subprocess.PIPE)
    held = []

    def is_held_or_over():
        held.extend(filter(processes.is_paused, processes.children_of(process.pid)))
        return held or process.poll() is not None

    def send_signal(number):
        if process.poll() is None:
            processes.send([process.pid, *held], number)

    eventually(is_held_or_over, "`pluck archive` to stop")
    if held:
        process.send_signal = send_signal
        return process
    assert process.wait() == 0, process.stderr.read()
    return None


def volumes(folder, run=1):
    return sorted((folder / f"run-{run:06}").iterdir())


def finished_volumes(folder, run=1):
    return sorted(each for each in folder.glob(f"run-{run:06}/volume-*") if not each.suffix)


def manifest(volume):
    return json.loads((volume / "manifest.json").read_text())


def records_in(some_volumes):
    return sum(manifest(volume)["records"] for volume in some_volumes)


def blobs_in(folder, run=1):
    """{(writer, serial): (page, bytes)}, once each volume is found to be exactly as its manifest says."""
    found = {}
    for volume in volumes(folder, run):
        files = manifest(volume)["files"]
        assert {file.name for file in volume.iterdir()} == {
            "manifest.json",
            *(file["name"] for file in files),
        }
        for file in files:
            data = (volume / file["name"]).read_bytes()
            assert (len(data), f"{zlib.adler32(data):08x}") == (file["size"], file["adler32"]), file["name"]
            index = data[-16 - ENTRY.size * file.get("blobs", 0) : -16]
            for writer, serial, offset, _, page, size, _ in ENTRY.iter_unpack(index):
                found[writer, serial] = (page, data[offset : offset + size])
    return found


def _varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def logged_packs(cluster, run=1):
    """Those that a page names. A second builder may have made others in vain."""
    stored = stored_blobs(cluster)
    log = b"".join(blob.data for blob in stored if blob.page)
    packs = (blob for blob in stored if not blob.page and blob.run == run)
    return [pack for pack in packs if b"".join(map(_varint, pack.name)) in log]


def assert_hold(pair, blobs, run=1):
    """Each folder alone has these stored blobs, unchanged."""
    assert blobs
    for folder in pair:
        found = blobs_in(folder, run)
        for blob in blobs:
            assert found.get(blob.name) == (blob.page, blob.data), (folder, blob.page, blob.name)


def contents(folder):
    """As digests, since pytest can take hours to show how large files differ."""
    return {file.relative_to(folder): sha256(file) for file in folder.glob("run-*/*/*")}


def flip(file, offset):
    data = bytearray(file.read_bytes())
    data[offset] ^= 1
    file.write_bytes(data)
