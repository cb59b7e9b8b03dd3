"""What a cluster's machines send while nobody asks for anything."""

import time

from checker.detector import Detector
from harness.layout import striped_hosts

MOST_PACKETS_A_SECOND = 300


def striped_cluster(running, count):
    """The data hosts form groups of five."""
    hosts = striped_hosts(count)
    detector = Detector(modules=count, links_per_module=5, buffer_s=2)
    return running(hosts=hosts, isolated=True, detector=detector, settings={"cluster.layout": "striped"})


def packets_a_second(cluster):
    """By host, with TCP's keepalives and acknowledgements."""

    def count(host):
        return time.monotonic(), cluster.network.packets_sent(host)

    before = {host: count(host) for host in cluster.layout.hosts}
    time.sleep(3)
    after = {host: count(host) for host in cluster.layout.hosts}
    return {host: (after[host][1] - sent) / (after[host][0] - then) for host, (then, sent) in before.items()}


def busiest(rates):
    return max(rate for host, rate in rates.items() if host.startswith("data"))


def idle_cost(running, count):
    """The busiest data host's packets a second: soon after the cluster has worked, and when it is at rest."""
    cluster = striped_cluster(running, count)
    with cluster.load() as load:
        load.run_for(3)
    # Storage nodes greet all others when they start, and hang up on strangers a few seconds later.
    time.sleep(6)
    soon = busiest(packets_a_second(cluster))
    # A builder that has stood in for another keeps its connections to that group's readout nodes for 30 s.
    time.sleep(24)
    at_rest = busiest(packets_a_second(cluster))
    cluster.down()
    return soon, at_rest


def test_an_idle_host_sends_little_and_no_more_in_a_larger_cluster(running):
    (small_soon, small), (large_soon, large) = idle_cost(running, 15), idle_cost(running, 45)
    assert max(small_soon, small, large_soon) < MOST_PACKETS_A_SECOND
    assert large < 1.15 * small
