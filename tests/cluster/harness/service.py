"""A cluster whose folders belong to the user of the service."""

import os

from .client import decision


def save(cluster, prefix, count):
    """Through a pipe, since the user may not read the test's files."""
    client = cluster.client()
    client.feed(*(decision(f"{prefix}{n}", modules="all") for n in range(count)))
    assert [outcome.result for outcome in client.finish()] == ["saved"] * count


def give(user, files):
    """Pluck makes its files with mode 0600."""
    assert files
    for file in files:
        os.chown(file, user, user)
