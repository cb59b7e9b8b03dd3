"""Of a time in which the monitor heard nobody, only what no leader led is dead."""

import time

from harness.layout import HOST_FOR_EACH_NODE
from harness.waiting import eventually


def test_a_takeover_does_not_make_the_whole_cut_dead(running):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    time.sleep(3)
    leader = cluster.leader()
    cluster.network.split(["monitor-0"], cluster.network.others("monitor-0"))
    restart = cluster.kill(leader)
    eventually(lambda: cluster.leader() != leader, "another leader")
    restart()
    time.sleep(13)
    cluster.network.heal()
    time.sleep(2)
    status = cluster.status()
    assert "monitor-0" not in status["not_answering"]
    assert "busy" not in status["alarm_kinds"], status["alarms"]
