"""A read-only FUSE mount that shows a folder's files under inode numbers and times of its own."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import subprocess
import threading

import pytest

LOOKUP, FORGET, GETATTR, OPEN, READ, STATFS = 1, 2, 3, 14, 15, 17
INIT, OPENDIR, READDIR, BATCH_FORGET = 26, 27, 28, 42
REQUEST_HEADER_BYTES = 40
MS_RDONLY = 1


class FuseView:
    def __init__(self, folder, point, cleanup, flags=MS_RDONLY):
        self._paths = [None, folder]  # By inode number.
        point.mkdir()
        try:
            self._device = os.open("/dev/fuse", os.O_RDWR)
        except OSError:
            pytest.skip("FUSE cannot be used")
        options = f"fd={self._device},rootmode={stat.S_IFDIR:o},user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"view", bytes(point), b"fuse", flags, options) != 0:
            pytest.skip("FUSE cannot be mounted")
        cleanup.callback(subprocess.run, ["umount", "--lazy", point], check=True)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        with contextlib.suppress(OSError):  # Once it is unmounted.
            while request := os.read(self._device, 1 << 20):
                self._handle(request)
        os.close(self._device)

    def _handle(self, request):
        _, operation, number, inode = struct.unpack_from("<IIQQ", request)
        try:
            error, body = 0, self._answer(operation, inode, request[REQUEST_HEADER_BYTES:])
        except OSError as failure:
            error, body = failure.errno, b""
        if operation not in (FORGET, BATCH_FORGET):
            os.write(self._device, struct.pack("<IiQ", 16 + len(body), -error, number) + body)

    def _attributes(self, inode):
        real = self._paths[inode].stat()
        return struct.pack("<QQ44xII20x", inode, real.st_size, real.st_mode, 1)

    def _answer(self, operation, inode, body):
        if operation == INIT:
            return struct.pack("<II12xI", 7, 22, 4096)
        if operation == LOOKUP:
            path = self._paths[inode] / body.rstrip(b"\0").decode()
            if path not in self._paths:
                self._paths.append(path)
            found = self._paths.index(path)
            return struct.pack("<Q32x", found) + self._attributes(found)
        if operation == GETATTR:
            return bytes(16) + self._attributes(inode)
        if operation == READ:
            offset, size = struct.unpack_from("<8xQI", body)
            return self._paths[inode].read_bytes()[offset : offset + size]
        if operation in (OPEN, OPENDIR, STATFS):
            return bytes(80 if operation == STATFS else 16)
        if operation == READDIR:
            return b""  # The files are found by name only.
        raise OSError(errno.ENOSYS, "not served")
