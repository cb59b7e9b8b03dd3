"""Long queues, as many readers at once make them, may slow `verify` down but must not fail a healthy run."""

import subprocess
import sys
import time

import pytest

from harness.client import decision
from harness.layout import striped_hosts
from harness.network import CLIENTS
from harness.waiting import PATIENCE_S

DATA_HOSTS = ["data0", "data1"]

# It blocks on its buffer, so it keeps the queue at between a half and all of that, and no packet is lost.
BULK_SENDER = """
import socket, sys
SO_SNDBUFFORCE = 32
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, int(sys.argv[2]))
while True:
    sender.sendto(bytes(1400), (sys.argv[1], 9))
"""


@pytest.mark.parametrize("queue_ms", [200, 1500])
def test_verify_passes_a_healthy_run_over_a_crowded_link(running, cleanup, queue_ms):
    cluster = running(hosts=striped_hosts(2), isolated=True)
    assert cluster.results(decision("a", modules="all")) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)

    senders = []
    for host in DATA_HOSTS:
        there = cluster.network.enter(host)
        queue = "tc qdisc add dev eth0 root tbf rate 8mbit burst 32000 limit 20000000"
        subprocess.run(there + queue.split(), check=True)
        bulk = [sys.executable, "-c", BULK_SENDER, cluster.layout.addresses()[CLIENTS], str(800 * queue_ms)]
        senders.append(cleanup.enter_context(subprocess.Popen(there + bulk)))
        cleanup.callback(senders[-1].kill)
    time.sleep(1)
    verify = cluster.spawn("verify", "--run", 1, stderr=subprocess.PIPE)
    time.sleep(8)
    for sender in senders:
        sender.kill()
    errors = verify.communicate(timeout=PATIENCE_S)[1].decode()
    assert cluster.verifies(1)
    assert (verify.returncode, errors) == (0, "")
