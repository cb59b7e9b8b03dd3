"""Connections without credentials keep no peer out, and take no descriptors that a node needs."""

import contextlib
import http.client
import resource
import time

from harness import descriptors
from harness.client import decision
from harness.usage import idle_connections
from harness.web import Site


def assert_new_peers_get_in(cluster):
    """Well before the 10 s after which an idle connection is closed anyway."""
    began = time.monotonic()
    assert cluster.results(decision("beside strangers")) == ["saved"]
    assert time.monotonic() - began < cluster.allow(5)
    cluster.pluck("get", "--run", 1, 1)
    assert not cluster.status()["not_answering"]


def test_more_idle_connections_than_a_node_keeps_shut_nobody_out(cluster):
    with idle_connections(cluster.nodes()[cluster.leader()]["port"], 8600):
        assert_new_peers_get_in(cluster)


def test_idle_connections_leave_storage_nodes_their_descriptors(cluster, cleanup):
    nodes, names = cluster.nodes(), cluster.names("storage")
    with descriptors.limited(cluster.pids(*names), 256):
        for name in names:
            cleanup.enter_context(idle_connections(nodes[name]["port"], 300))
        assert_new_peers_get_in(cluster)


def test_the_monitor_outlives_a_search_without_descriptors(cluster):
    site, (monitor,) = Site(cluster), cluster.pids("monitor-0")
    headers = {"Authorization": f"Bearer {site.token}"}
    with contextlib.closing(http.client.HTTPConnection(*site.address, timeout=30)) as web:
        web.request("GET", "/metrics", headers=headers)
        web.getresponse().read()
        # A search raises the soft limit to the hard one, which therefore goes down step by step.
        for spare in (2, 1):
            limit = min(
                descriptors.limit_leaving(monitor, spare), *resource.prlimit(monitor, descriptors.NOFILE)
            )
            resource.prlimit(monitor, descriptors.NOFILE, (limit, limit))
            web.request("GET", "/api/records?run=1", headers=headers)
            response = web.getresponse()
            response.read()
            assert response.status in (200, 409)
    assert cluster.pids("monitor-0") == [monitor]
