"""Fixtures that make clusters, and that always clean up after them."""

import contextlib
import shutil
import signal
import tempfile
import threading
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.layout import Layout
from harness.network import Network
from harness.ports import port_block

FAILED = pytest.StashKey[bool]()


def pytest_configure():
    """Being told to end then runs the fixtures' clean-up, as Ctrl-C does."""
    if threading.current_thread() is not threading.main_thread():  # Now and then a worker's, under `-v`.
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A script's background job starts with SIGINT ignored, and the tests of Ctrl-C would wait for ever.
    signal.signal(signal.SIGINT, signal.default_int_handler)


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
