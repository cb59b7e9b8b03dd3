"""Triggers that are accepted before their samples are taken, so that a fault can come in between."""

from checker.detector import SECOND

from .client import window
from .waiting import eventually, now


def accept_ahead(cluster, length, **rest):
    """Returns the client and the window's beginning. If the machine was too slow, it tries another window."""

    def in_time():
        begin = now() + SECOND
        client = cluster.client([window(f"ahead {begin}", begin, begin + length, send=0, **rest)])
        eventually(lambda: client.heard("accepted", "refused"), "an answer", every=0.01)
        return client.heard("accepted") and now() < begin and (client, begin)

    return eventually(in_time, "a trigger to be accepted before its window")
