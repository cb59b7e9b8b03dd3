"""Pluck under a user of its own, as the package runs it."""

import functools
import os

import pytest

NOBODY = 65534


def as_user(cluster, user):
    """The options that run a command as that user, in the group NOBODY."""
    if os.geteuid() != 0:
        pytest.skip("changing users needs root")
    cluster.root.chmod(0o755)
    options = {"user": user, "group": NOBODY, "extra_groups": []}
    try:
        cluster.pluck("--version", **options)
    except PermissionError:
        pytest.skip("other users cannot reach the program or the test's folder")
    return options


def run_as_nobody(cluster):
    """Before the cluster's first start."""
    cluster.spawn = functools.partial(cluster.spawn, **as_user(cluster, NOBODY))
    os.chown(cluster.root, NOBODY, NOBODY)
