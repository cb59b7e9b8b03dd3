"""What a process uses, and the limits that it runs under."""

import contextlib
import os
import re
import resource
import socket
import time
from pathlib import Path

import pytest

from checker.detector import US, Detector

from .descriptors import NOFILE
from .histories import SMALL

OPEN_FILES = 64
MANY_MODULES = Detector(modules=4096, links_per_module=1, channels=1, sample_period_ns=100 * US, buffer_s=4)


def processor_seconds(pid):
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def memory(pid, field):
    return 1024 * int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def under(kind, limit):
    return {"preexec_fn": lambda: resource.setrlimit(kind, (limit, limit))}


def with_few_descriptors(running, role):
    cluster = running(**SMALL)
    cluster.kill(*cluster.names(role))
    for name in cluster.names(role):
        cluster.spawn("node", name, **under(NOFILE, OPEN_FILES))
    cluster.wait_until_healthy()
    return cluster


def assert_all_answer(cluster):
    time.sleep(0.5)  # For the node to take the connections.
    (status,) = cluster.objects("status", expect=None)
    assert status["leader"] and not status["not_answering"], status["not_answering"]


@contextlib.contextmanager
def idle_connections(port, count):
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard < 2 * count:
        pytest.skip("this needs more file descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    with contextlib.ExitStack() as sockets:
        for _ in range(count):
            sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
        yield
