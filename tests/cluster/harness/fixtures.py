"""Fixtures that make clusters, and that always clean up after them."""

import contextlib

import pytest

from .cluster import Cluster
from .layout import Layout
from .network import Network
from .ports import port_block
from .scratch import FAILED


@pytest.fixture
def cleanup(make_scratch_folder):
    """What is entered here is left after the test's clusters have ended, and before its folders go."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def configured(request, cleanup, make_scratch_folder):
    """Makes a cluster that is not up yet, from the arguments of Layout. A failed test's folders are kept."""
    clusters = []

    def make(isolated=False, **options):
        layout = Layout(cleanup.enter_context(port_block()).start, isolated=isolated, **options)
        network = cleanup.enter_context(Network(layout.addresses())) if isolated else None
        clusters.append(Cluster(make_scratch_folder(), layout, network))
        return clusters[-1]

    yield make
    if bugs := [report for cluster in clusters for report in cluster.close()]:
        request.node.stash[FAILED] = True
        pytest.fail("\n".join(bugs[:20]))


@pytest.fixture
def running(configured):
    """Makes a cluster that is up, with a run open."""

    def make(restart=False, **options):
        cluster = configured(**options)
        cluster.up(restart)
        cluster.start_run()
        return cluster

    return make


@pytest.fixture
def cluster(running):
    return running()
