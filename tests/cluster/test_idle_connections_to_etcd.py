"""Connections without credentials keep no trigger node from etcd."""

import resource

import pytest

from harness import descriptors, processes
from harness.client import decision
from harness.histories import SMALL
from harness.known_bugs import known_bug, open_bug
from harness.usage import idle_connections
from harness.waiting import within


@open_bug(1321, "idle connections use up etcd's descriptors")
def test_restarted_trigger_nodes_get_a_leader_beside_idle_connections(running, cleanup):
    cluster = running(**SMALL)
    nodes = [cluster.nodes()[name] for name in cluster.names("etcd")]
    for node in nodes:
        resource.prlimit(node["pid"], descriptors.NOFILE, (256, 256))
        cleanup.enter_context(idle_connections(node["port"] + 1, 300))
    cluster.kill(*cluster.names("trigger"))
    cluster.start(*cluster.names("trigger"))
    client = cluster.client([decision("beside strangers")])
    saved = within(cluster.allow(8), lambda: client.heard("saved"))
    if not all(processes.is_alive(node["pid"]) for node in nodes):
        pytest.skip("a member was replaced, which ended its connections")
    with known_bug():
        assert saved
