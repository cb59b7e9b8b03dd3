"""A node does its job under any limit on files that it agrees to start with."""

import resource
import socket

import pytest

from checker.detector import Detector
from harness import archives
from harness.archivers import ARCHIVE
from harness.disks import stored_bytes
from harness.histories import STORAGE
from harness.usage import OPEN_FILES, assert_all_answer, under, with_few_descriptors
from harness.waiting import eventually
from harness.web import Site

MIB = 1 << 20


def test_the_monitor_answers_beside_idle_web_connections(running, cleanup):
    cluster = with_few_descriptors(running, "monitor")
    address = Site(cluster).address
    for _ in range(4):
        for _ in range(OPEN_FILES):
            cleanup.enter_context(socket.create_connection(address))
        assert_all_answer(cluster)


@pytest.mark.heavy
def test_a_large_volume_is_archived_under_a_file_size_limit_that_up_accepts(configured):
    detector = Detector(modules=2, channels=64, sample_period_ns=10_000, buffer_s=2)
    settings = {**ARCHIVE, "detector.hold_s": 1}  # So that the rings are within the limit.
    cluster = configured(detector=detector, readouts=1, builders=1, settings=settings)
    archives.folders(cluster)
    refusal = cluster.pluck("up", "--detach", expect=2, **under(resource.RLIMIT_FSIZE, 260 * MIB)).stderr
    assert "ulimit -f" in refusal
    least = 1024 * int(refusal.partition("the nodes need ")[2].partition(".")[0])
    cluster.pluck("up", "--detach", **under(resource.RLIMIT_FSIZE, least))
    cluster.start_run()
    pulser = cluster.spawn("pulse", "--hz", 20, "--before", 0, "--after", "50ms")
    folders = list(map(cluster.folder, STORAGE))
    eventually(lambda: sum(map(stored_bytes, folders)) > 2 * 320 * MIB, "two copies of a large volume")
    pulser.kill()
    cluster.stop_run()
    saved = cluster.status()["saved"]
    eventually(lambda: cluster.status()["archived"] == saved, "the archive", cluster.allow(15), every=0.5)
