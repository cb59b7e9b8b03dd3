"""Pluck under a user of its own, as the package runs it."""

import functools
import os

import pytest

NOBODY = 65534


def run_as_nobody(cluster):
    """Before the cluster's first start."""
    if os.geteuid() != 0:
        pytest.skip("changing users needs root")
    os.chown(cluster.root, NOBODY, NOBODY)
    cluster.spawn = functools.partial(cluster.spawn, user=NOBODY, group=NOBODY, extra_groups=[])
    try:
        cluster.pluck("--version")
    except PermissionError:
        pytest.skip("other users cannot reach the program or the test's folder")
