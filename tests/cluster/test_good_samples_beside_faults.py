"""Samples that a source has given are kept, whatever came just before them."""

import time

from checker.detector import MS, SECOND, Detector
from harness.known_bugs import known_bug, open_bug
from harness.waiting import now, sleep_until
from test_link_faults import EXTERNAL, FRAME, UDP, ring_writer, wait_for_samples
from test_two_passes import ONE_LINK, Link, Source, save


def test_an_outside_source_that_resumes_within_a_frame_loses_no_more(running, tmp_path):
    detector = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=10 * MS)
    frame = FRAME * detector.sample_period_ns
    cluster = running(detector=detector, readouts=1, settings=EXTERNAL)
    with ring_writer(cluster.config, tmp_path / "first"):
        wait_for_samples(cluster)
    begin = (now() // frame + 1) * frame
    sleep_until(begin + 30 * MS)
    with ring_writer(cluster.config, tmp_path / "second"):
        same_frame = save(cluster, "same", begin + frame - 100 * MS, begin + frame)
        assert save(cluster, "later", begin + 5 * frame, begin + 6 * frame)["complete"]
    assert same_frame["complete"]


@open_bug(245, "a link loses a second of samples when its clock is stepped")
def test_a_link_whose_clock_is_stepped_keeps_its_samples(running, cleanup):
    cluster = running(detector=ONE_LINK, readouts=1, settings=UDP)
    link = Link(cluster, cleanup)
    wait_for_samples(cluster)
    time.sleep(2)
    link.source, stepped_at = Source(2, offset=-300 * MS), now()
    soon = save(cluster, "soon", stepped_at + 400 * MS, stepped_at + 500 * MS)
    assert save(cluster, "later", stepped_at + 4 * SECOND, stepped_at + 4100 * MS)["complete"]
    with known_bug():
        assert soon["complete"]
