"""Finds and ends the processes of one test's cluster, and no others."""

import contextlib
import mmap
import os
import re
import signal
import threading
from pathlib import Path

from .waiting import eventually


def _read(pid, name):
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes()
    except OSError:
        return b""


def _thread_states(pid):
    """One letter for each thread, as in `ps`."""
    try:
        stats = [_read(pid, f"task/{task}/stat") for task in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return set()
    return {stat.rpartition(b") ")[2][:1].decode() for stat in stats if stat}


def is_alive(pid):
    """A process holds its files and ports until the last of its threads has ended."""
    return not _thread_states(pid) <= set("ZX")


def is_paused(pid):
    return _thread_states(pid) == {"T"}


def parent_of(pid):
    return int(_read(pid, "stat").rpartition(b") ")[2].split()[1])


def arguments_of(pid):
    return os.fsdecode(_read(pid, "cmdline")).split("\0")


def runs(pid, program):
    with contextlib.suppress(OSError):
        return os.path.samefile(f"/proc/{pid}/exe", program)
    return False


def children_of(pid):
    return list(map(int, _read(pid, f"task/{pid}/children").split()))


def started_in(root):
    """All inherit PLUCK_TEST but etcd, which is a child of one that does, and dies with it."""
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    mark = b"PLUCK_TEST=" + bytes(root)
    marked = [pid for pid in pids if mark in _read(pid, "environ").split(b"\0")]
    children = [child for pid in marked for child in children_of(pid)]
    return marked + list(filter(_is_etcd, children))


def _is_etcd(pid):
    return _read(pid, "comm") == b"etcd\n"


def is_server(pid):
    """Whether it is a node, a supervisor or etcd, rather than a client."""
    return _is_etcd(pid) or bool({b"node", b"up", b"supervise"} & set(_read(pid, "cmdline").split(b"\0")))


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def pause(pids):
    """A thread stops only when it next runs, and first ends a write that it has begun."""
    send(pids, signal.SIGSTOP)
    eventually(lambda: all(_thread_states(pid) <= set("TZX") for pid in pids), f"{pids} to stop", every=0.001)


@contextlib.contextmanager
def stuttering(pids, halt_s, run_s):
    """They are frozen and run by turns."""
    over = threading.Event()

    def stutter():
        while not over.wait(run_s):
            send(pids, signal.SIGSTOP)
            over.wait(halt_s)
            send(pids, signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def kill(pids):
    """All are frozen first, so that none can react to the end of another."""
    send(pids, signal.SIGSTOP)
    send(pids, signal.SIGKILL)
    eventually(lambda: not any(map(is_alive, pids)), f"the end of {pids}")


def prefer(pids):
    """Gives them the cores that they need before all other tests, as far as the system lets it."""
    for pid in pids:
        with contextlib.suppress(OSError):
            Path(f"/proc/{pid}/autogroup").write_text("-15")
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, pid, -15)  # First, since the threads that it starts inherit it.
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.setpriority(os.PRIO_PROCESS, int(thread), -15)


def shared_memory_folders(pids):
    found = (re.findall(rb"(/dev/shm/[^/\s]+)/", _read(pid, "maps")) for pid in pids)
    return {Path(os.fsdecode(folder)) for folders in found for folder in folders}


def shared_memory_files(pids):
    found = (re.findall(rb"/dev/shm/\S+", _read(pid, "maps")) for pid in pids)
    return {Path(os.fsdecode(file)) for files in found for file in files}


def lose_files(paths):
    """As a power cut loses files in shared memory, also for a supervisor that still has them open."""
    for path in (path for path in paths if path.stat().st_size > 0):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            memory.madvise(mmap.MADV_REMOVE)
    for path in paths:
        path.unlink()


def listening_ports(pids):
    return sorted({port for _, port in listening_addresses(pids)})


def listening_addresses(pids):
    """Each is an address in the kernel's hexadecimal, and a port."""
    sockets = set()
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                sockets.add(os.readlink(descriptor))
    rows = [
        row.split()
        for table in ("tcp", "tcp6")
        for row in _read("self", f"net/{table}").decode().splitlines()
    ]
    listening = (row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets)
    return {(local[:-5], int(local[-4:], 16)) for local in listening}


def remove_faketime_files(pid):
    """libfaketime leaves them behind in a process that is killed."""
    for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)
