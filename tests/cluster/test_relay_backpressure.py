"""What a relayed client sends faster than the leader takes it waits in the client, and not in the standby."""

import json
import time

from harness.client import decision
from harness.layout import HOST_FOR_EACH_NODE
from harness.network import CLIENTS
from harness.usage import memory
from harness.waiting import now


def test_a_standby_keeps_little_of_what_it_relays(running):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    leader = cluster.leader()
    standby, other = sorted(set(cluster.names("trigger")) - {leader})
    cluster.kill(other)  # Or the leader would find that its own port is the slow one, and hand over.
    (pid,) = cluster.pids(standby)
    logged = len((cluster.root / "state" / "logs" / f"{standby}.log").read_text())
    cluster.network.split([leader], [CLIENTS])
    client = cluster.client()
    client.feed(decision("first"))
    client.wait_for("saved")
    cluster.pluck("run", "pause")  # Or the growth is mostly the log's pages, which every standby reads.
    before = memory(pid, "VmHWM")
    unthrottle = cluster.network.throttle(leader, 20)
    long_line = json.dumps(decision("KEY", now(), modules=[0] * 100_000), separators=(",", ":"))
    for n in range(500):
        client.feed(long_line.replace("KEY", str(n)).encode())
    time.sleep(2)
    growth = memory(pid, "VmHWM") - before
    unthrottle()
    client.process.stdin.close()
    client.process.wait(60)
    assert "taking over" not in (cluster.root / "state" / "logs" / f"{standby}.log").read_text()[logged:]
    assert len(client.heard("saved", "refused")) == 501
    assert growth < 8_000_000
