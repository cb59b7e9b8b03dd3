"""Writable FUSE mounts with the habits of file servers. The layouts are those of linux/fuse.h."""

import contextlib
import errno
import json
import os
import struct
import threading
import time
from pathlib import Path

from .disks import keep_mounts_private
from .fuse_view import INIT, LOOKUP, OPEN, OPENDIR, READ, READDIR, STATFS, FuseView

SETATTR, MKDIR, UNLINK, RMDIR, RENAME, LINK, WRITE, RELEASE = 4, 9, 10, 11, 12, 13, 16, 18
CREATE, RENAME2 = 35, 45
SETS_SIZE, SETS_TIMES, BIG_WRITES = 8, 48, 32
# Longer than a tick of the clock that dates files.
CLOCK_TICK_S = 0.02


class FileServer(FuseView):
    """`on_write(path, data, offset)` gives what is stored, or raises an OSError."""

    def __init__(self, point, cleanup, on_write=lambda path, data, offset: data):
        self.folder = point.with_suffix(".served")
        self.folder.mkdir()
        self._on_write, self._open, self._listings = on_write, {}, []
        self._unanswered, self._lock = None, threading.RLock()
        keep_mounts_private()
        super().__init__(self.folder, point, cleanup, flags=0)

    @contextlib.contextmanager
    def hanging(self):
        """It takes requests and keeps the answers back, as sshfs does while its server is silent."""
        self._unanswered = requests = []
        try:
            yield
        finally:
            with self._lock:
                self._unanswered = None
                for request in requests:
                    self._handle(request)

    def has_requests(self):
        return bool(self._unanswered)

    def holds_up(self, pid):
        """Whether one of those requests is from a thread of that very process."""
        threads = (struct.unpack_from("<32xI", request)[0] for request in self._unanswered or [])
        return any(os.path.exists(f"/proc/{pid}/task/{thread}") for thread in threads)

    def _handle(self, request):
        with self._lock, contextlib.suppress(FileNotFoundError):  # Nobody waits for that answer any more.
            if self._unanswered is None:
                super()._handle(request)
            else:
                self._unanswered.append(request)

    def _attributes(self, inode):
        real = self._paths[inode].stat()
        times = real.st_atime_ns, real.st_mtime_ns, real.st_ctime_ns
        seconds, rest = zip(*(divmod(time, 10**9) for time in times))
        sizes = real.st_ino, real.st_size, real.st_blocks
        return struct.pack("<6Q5I20x", *sizes, *seconds, *rest, real.st_mode, real.st_nlink)

    def _child(self, inode, name):
        return self._paths[inode] / name.rstrip(b"\0").decode()

    def _opened(self, path, flags):
        handle = os.open(path, flags, 0o644)
        self._open[handle] = path
        return struct.pack("<Q8x", handle)

    def _moved(self, old, new=Path("/nonexistent")):
        self._paths[1:] = [new / p.relative_to(old) if p.is_relative_to(old) else p for p in self._paths[1:]]

    def _listed(self, handle, offset, size):
        listed = b""
        for place, name in enumerate(self._listings[handle][offset:], offset + 1):
            entry = struct.pack("<QQI4x", place, place, len(name)) + name + bytes(-len(name) % 8)
            if len(listed + entry) > size:
                break
            listed += entry
        return listed

    def _answer(self, operation, inode, body):
        path, first = self._paths[inode], int.from_bytes(body[:8], "little")
        if operation == INIT:
            return struct.pack("<II4xI4xI", 7, 23, BIG_WRITES, 1 << 17)
        if operation == STATFS:
            room = os.statvfs(self.folder)
            return struct.pack("<5Q3I28x", *room[2:7], room.f_bsize, room.f_namemax, room.f_frsize)
        if operation == SETATTR:
            if first & SETS_SIZE:
                os.truncate(path, *struct.unpack_from("<16xQ", body))
            if first & SETS_TIMES:
                os.utime(path)
            return bytes(16) + self._attributes(inode)
        if operation == MKDIR:
            self._child(inode, body[8:]).mkdir()
            return self._answer(LOOKUP, inode, body[8:])
        if operation == LINK:
            os.link(self._paths[first], self._child(inode, body[8:]))
            return self._answer(LOOKUP, inode, body[8:])
        if operation == CREATE:
            opened = self._opened(self._child(inode, body[16:]), os.O_RDWR | os.O_CREAT)
            return self._answer(LOOKUP, inode, body[16:]) + opened
        if operation == OPEN:
            return self._opened(path, first & os.O_ACCMODE)
        if operation == READ:
            offset, size = struct.unpack_from("<8xQI", body)
            return os.pread(first, size, offset)
        if operation == WRITE:
            (offset,) = struct.unpack_from("<8xQ", body)
            return struct.pack("<I4x", os.pwrite(first, self._on_write(path, body[40:], offset), offset))
        if operation == OPENDIR:
            self._listings.append(os.listdir(bytes(path)))
            return struct.pack("<Q8x", len(self._listings) - 1)
        if operation == READDIR:
            return self._listed(*struct.unpack_from("<QQI", body))
        if operation == RELEASE:
            del self._open[first]
            os.close(first)
        elif operation in (UNLINK, RMDIR):
            (os.unlink if operation == UNLINK else os.rmdir)(self._child(inode, body))
            self._moved(self._child(inode, body))
        elif operation in (RENAME, RENAME2):
            old, new = map(self._child, (inode, first), body[8 if operation == RENAME else 16 :].split(b"\0"))
            old.rename(new)
            self._moved(new)
            self._moved(old, new)
        else:
            return super()._answer(operation, inode, body)
        return b""


class HidingServer(FileServer):
    """Like NFS, it has no RENAME_NOREPLACE, and an open file that is unlinked keeps a hidden name.

    That name goes a little after the file's close: late enough for a stat to come first, and no later.
    """

    def __init__(self, point, cleanup):
        self._hidden = {}
        super().__init__(point, cleanup)

    def _answer(self, operation, inode, body):
        if operation in (RENAME, OPEN, OPENDIR, CREATE):
            for closed in self._hidden.keys() - self._open.values():
                time.sleep(CLOCK_TICK_S)
                self._hidden.pop(closed).unlink(missing_ok=True)
        if operation == RENAME2:
            raise OSError(errno.EINVAL, "no flags")
        if operation == UNLINK and (path := self._child(inode, body)) in self._open.values():
            self._hidden[path] = path.rename(path.with_name(f".nfs{len(self._paths)}"))
            return b""
        return super()._answer(operation, inode, body)


def read_first(servers):
    """Readers try an archive's folders in the order of their marks."""
    return min(servers, key=lambda each: json.loads((each.folder / "pluck-archive.json").read_text())["id"])
