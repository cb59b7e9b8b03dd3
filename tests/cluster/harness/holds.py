"""Samples that a readout node holds for accepted triggers."""

from .client import window
from .waiting import eventually


def accepted(cluster, begin, end):
    client = cluster.client([window("stalled", begin, end, send=0)])
    client.wait_for("accepted")
    return client


def wait_for_signposts(cluster, pids):
    """Each of these processes has noticed that the rings have lost their name."""

    def has_left_one(pid):
        return any(list(folder.glob(f"rings/0/*.rings.{pid}-*")) for folder in cluster.shared_memory)

    eventually(lambda: all(map(has_left_one, pids)), "signposts to the rings")
