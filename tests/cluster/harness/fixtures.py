"""Fixtures that make clusters, and that always clean up after them."""

import contextlib
import shutil
import tempfile
from pathlib import Path

import pytest

from .cluster import Cluster
from .layout import Layout
from .network import Network
from .ports import port_block

FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        item.stash[FAILED] = True
        report.sections.append(("logs and data", "\n".join(map(str, getattr(item, "roots", [])))))


@pytest.fixture
def cleanup():
    """What is entered here is left after the test's clusters have ended."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def configured(request, cleanup):
    """Makes a cluster that is not up yet, from the arguments of Layout. A failed test's folders are kept."""
    clusters = []
    roots = request.node.roots = []

    def remove_roots():
        if not request.node.stash.get(FAILED, False):
            for root in roots:
                shutil.rmtree(root)

    def make(isolated=False, **options):
        roots.append(Path(tempfile.mkdtemp(prefix="pluck-test-")).resolve())
        layout = Layout(cleanup.enter_context(port_block()).start, isolated=isolated, **options)
        network = cleanup.enter_context(Network(layout.addresses())) if isolated else None
        clusters.append(Cluster(roots[-1], layout, network))
        return clusters[-1]

    cleanup.callback(remove_roots)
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
