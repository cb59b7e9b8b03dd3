"""The leader's host loses a fifth of its packets, both ways."""

from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS


@open_bug(101, "a leader that loses packets holds triggers up", always_shows=False)
def test_nobody_waits_long_for_a_leader_that_loses_packets(running):
    cluster = running(hosts=THREE_SERVERS, isolated=True)
    host = cluster.layout.host_of(cluster.leader())
    others = cluster.network.others(host)
    with cluster.load() as load:
        cluster.network.drop([host], others, 20)
        cluster.network.drop(others, [host], 20)
        load.run_for(6)
        cluster.network.heal()
    with known_bug():
        load.assert_longest_wait()
