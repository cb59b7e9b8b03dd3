"""All hosts reboot with the same edited file. A leader starts, though the readout host boots last."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import Detector
from harness import processes
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S
from test_separate_machines import machine


@pytest.mark.parametrize("is_booting", [False, True])
def test_a_leader_starts(configured, is_booting):
    cluster = configured(hosts=THREE_SERVERS, isolated=True, detector=Detector(modules=2, buffer_s=3))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}

    def on_each(hosts, *command):
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda h: cluster.pluck(*command, "--host", h, "-c", files[h], host=h), hosts))
        cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())

    def has_leader():
        return any(each["leader"] for each in cluster.objects("status", "-c", files["b"], expect=None))

    on_each(THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    on_each(THREE_SERVERS, "down", "--keep-run", "--timeout", 1)  # As stopping pluck.service does.
    for file in files.values():
        file.write_text(file.read_text().replace("buffer_s = 3", "buffer_s = 4"))

    if is_booting:
        cluster.network.split(["detector"], "abc")
    first = cluster.spawn("up", "--detach", "--host", "a", "-c", files["a"], host="a", stderr=subprocess.PIPE)
    first.stderr.readline()  # It has chosen its configuration. Its nodes would answer a second later.
    first.send_signal(signal.SIGSTOP)
    cluster.network.heal()
    on_each(["b", "c", "detector"], "up", "--detach")
    first.send_signal(signal.SIGCONT)
    first.communicate(timeout=PATIENCE_S)

    deadline = time.monotonic() + cluster.allow(10)
    while not has_leader() and time.monotonic() < deadline:
        time.sleep(0.2)
    assert has_leader()
