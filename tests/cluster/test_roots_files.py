"""The service has a user of its own, and root has been at work in its folders."""

import os

import pytest

from harness.client import decision
from harness.users import run_as_nobody
from test_identity import SMALL


def save(cluster, prefix, count):
    """Through a pipe, since the user may not read the test's files."""
    client = cluster.client()
    client.feed(*(decision(f"{prefix}{n}", modules="all") for n in range(count)))
    assert [outcome.result for outcome in client.finish()] == ["saved"] * count


@pytest.fixture
def cluster(configured):
    cluster = configured(**SMALL)
    run_as_nobody(cluster)
    cluster.up()
    cluster.start_run()
    save(cluster, "key", 3)
    return cluster


def give(user, files):
    """Pluck makes its files with mode 0600."""
    assert files
    for file in files:
        os.chown(file, user, user)


def packs(cluster):
    return list(cluster.root.glob("state/storage-*/blobs/run1-*"))


def test_check_finds_files_that_a_node_may_not_read(cluster):
    cluster.down()
    cluster.pluck("check")
    give(0, packs(cluster))
    assert "Permission denied" in cluster.pluck("check", expect=1).stdout


def test_roots_apply_leaves_the_configuration_in_force(cluster):
    cluster.reconfigure(settings={"selection.min_charge": 40})
    cluster.pluck("apply", user=0, group=0, umask=0o027)
    cluster.reconfigure(settings={"selection.min_charge": 40, "simulation.seed": 8})  # For a later restart.

    cluster.kill_everything()
    cluster.lose_memory()
    cluster.up()
    assert "simulation.seed" in [each["key"] for each in cluster.objects("apply", "--dry-run", expect=None)]
