"""Disks that fill up, fail, or lose their power."""

import atexit
import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from .waiting import eventually

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


class Disk:
    """A filesystem of a test's own. Something else, not the node, fills it."""

    def __init__(self, folder, megabytes):
        self._folder, self._megabytes = folder, megabytes

    def __exit__(self, *error):
        subprocess.run(["umount", "--lazy", self._folder], check=True)

    def fill(self, leaving=0):
        with open(self._folder / "filler", "ab", buffering=0) as filler:
            size = self._megabytes << 20
            while size >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
                except OSError as error:
                    assert error.errno == errno.ENOSPC
                    size //= 2
            filler.truncate(os.fstat(filler.fileno()).st_size - leaving)

    def free(self):
        os.remove(self._folder / "filler")


class SmallDisk(Disk):
    """A tmpfs over a node's folder."""

    def __init__(self, folder, megabytes=192, inodes=100_000):
        super().__init__(folder, megabytes)
        self._options = f"size={megabytes}m,nr_inodes={inodes}"

    def __enter__(self):
        self._folder.mkdir(parents=True)
        command = ["mount", "-t", "tmpfs", "-o", self._options, "tmpfs", self._folder]
        if os.geteuid() != 0 or subprocess.run(command, capture_output=True).returncode != 0:
            pytest.skip("mounting a small disk needs root")
        return self

    def use_up_inodes(self):
        with pytest.raises(OSError, match="No space"):
            while True:
                os.close(tempfile.mkstemp(dir=self._folder, prefix="filler-")[0])

    def free_inodes(self):
        for file in self._folder.glob("filler-*"):
            file.unlink()


class RemovableDisk:
    """A filesystem that keeps its files while it is not mounted on `point`. `source` is a folder of it."""

    def __init__(self, point, source):
        self.point, self._source = point, source

    def __enter__(self):
        self.point.mkdir()
        self.mount()
        return self

    def __exit__(self, *error):
        if self.point.is_mount():
            self.unmount()

    def mount(self):
        subprocess.run(["mount", "--bind", self._source, self.point], check=True)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.point], check=True)


def bind(cleanup, source, point, *options):
    subprocess.run(["mount", "--bind", *options, source, point], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", point], check=True)


def keep_mounts_private():
    """For this thread and all that it starts. A disk that another namespace holds never mounts afresh."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


class ImageDisk(Disk):
    """An ext4 filesystem in a sparse file, which can lose its power. Call keep_mounts_private() first."""

    def __init__(self, folder, megabytes=32_768):
        super().__init__(folder, megabytes)
        self._image = folder.with_suffix(".ext4").resolve()

    def __enter__(self):
        self._folder.mkdir(parents=True)
        command = ["mkfs.ext4", "-q", "-m", "0", "-T", "largefile", self._image, f"{self._megabytes}m"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self._mount()
        return self

    def cut_power(self):
        """Nothing more is written: neither the page cache nor the journal."""
        self._control(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)

    @contextlib.contextmanager
    def frozen(self):
        self._control(FIFREEZE)
        try:
            yield
        finally:
            self._control(FITHAW)

    def _control(self, request, argument=0):
        descriptor = os.open(self._folder, os.O_RDONLY | os.O_DIRECTORY)
        try:
            device = os.fstat(descriptor).st_dev
            backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if not backing.exists() or backing.read_text() != f"{self._image}\n":
                raise RuntimeError(f"{self._folder} is not on {self._image}, and must not be shut down")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def restore_power(self):
        """Its node must have ended. Anything that looks at the folder keeps it busy for a moment."""
        eventually(lambda: subprocess.run(["umount", self._folder]).returncode == 0, "the disk to be let go")
        self._mount()

    def _mount(self):
        subprocess.run(["mount", "-o", "loop,discard", self._image, self._folder], check=True)


def segment_files(folder):
    """What a storage node has stored, without the space that it only keeps in reserve."""
    return list(folder.rglob("*.seg*"))


def stored_bytes(folder):
    """The node may be removing files meanwhile."""

    def measure():
        with contextlib.suppress(FileNotFoundError):
            return [file.stat().st_size for file in segment_files(folder)] or [0]

    return sum(eventually(measure, f"{folder} to hold still"))


@functools.cache
def compiled(name):
    """The library that is made from this source file of the harness. It lasts as long as this process."""
    folder = Path(tempfile.mkdtemp(prefix="pluck-library-"))
    atexit.register(shutil.rmtree, folder)
    library, source = folder / f"{name}.so", Path(__file__).with_name(f"{name}.cpp")
    subprocess.run(["g++", "-std=c++20", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def preloading(*libraries):
    """The environment that loads libraries into a node, also where that has a sanitizer."""
    return {
        "LD_PRELOAD": ":".join(map(str, libraries)),
        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
    }


class FailingDisk:
    """Start a node with `env`, and its disk fails on demand: see failing_disk.cpp."""

    def __init__(self, folder):
        self._switches = folder
        self.env = {**preloading(compiled("failing_disk")), "FAILING_DISK_SWITCHES": str(folder)}

    @contextlib.contextmanager
    def fault(self, name):
        (self._switches / name).touch()
        yield
        (self._switches / name).unlink()
