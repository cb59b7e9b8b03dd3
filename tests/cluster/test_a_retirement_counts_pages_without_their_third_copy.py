"""A node is retired just after another one has come back, and has yet to get the pages that it missed."""

from harness import blobs
from harness.client import decision
from harness.waiting import eventually

OTHERS = ["readout-0", "readout-1", "builder-0", "monitor-0"]
OTHERS += [f"{role}-{n}" for role in ("trigger", "etcd") for n in range(3)]
HOSTS = {"a": OTHERS, **{f"s{n}": [f"storage-{n}"] for n in range(3)}}


def test_no_single_copies_means_that_the_retired_node_may_go(running):
    cluster = running(hosts=HOSTS, isolated=True)
    cluster.wait_for_two_copies()
    cluster.network.split(["s2"], cluster.network.others("s2"))
    eventually(lambda: "storage-2" in cluster.status()["not_answering"], "its silence")
    for n in range(5):
        assert cluster.results(decision(f"k{n}")) == ["saved"]
    missed = set(blobs.pages(cluster))
    cluster.network.heal()
    cluster.wait_for_two_copies()
    cluster.pluck("retire", "storage-1", "--yes")
    cluster.wait_for_two_copies()
    pages = blobs.pages(cluster)
    assert [number for number in missed if not pages[number].holders() >= {"storage-0", "storage-2"}] == []
