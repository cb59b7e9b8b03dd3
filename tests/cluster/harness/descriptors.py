"""Processes that are short of file descriptors."""

import contextlib
import os
import resource

NOFILE = resource.RLIMIT_NOFILE


def open_descriptors(pid):
    return sorted(map(int, os.listdir(f"/proc/{pid}/fd")))


def limit_leaving(pid, spare):
    """The limit under which the process can open just so many more."""
    taken = set(open_descriptors(pid))
    return [number for number in range(len(taken) + spare + 1) if number not in taken][spare]


@contextlib.contextmanager
def limited(pids, limit):
    """Lowers the soft limits, so that it needs no privilege to raise them again."""
    before = {pid: resource.prlimit(pid, NOFILE) for pid in pids}
    for pid, (_, hard) in before.items():
        resource.prlimit(pid, NOFILE, (limit, hard))
    yield
    for pid, limits in before.items():
        resource.prlimit(pid, NOFILE, limits)
