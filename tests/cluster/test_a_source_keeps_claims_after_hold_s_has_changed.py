"""A source goes on across `down` and `up`, and must then still move claimed frames aside."""

import time

from checker.detector import MS, Detector
from checker.records import gaps
from harness.waiting import now
from test_held_samples import accepted
from test_link_faults import EXTERNAL, ring_writer, wait_for_samples


def test_a_source_keeps_claims_after_hold_s_has_changed(running, cleanup):
    cluster = running(readouts=1, detector=Detector(buffer_s=3), settings={**EXTERNAL, "detector.hold_s": 2})
    cleanup.enter_context(ring_writer(cluster.config, cluster.root / "writer.txt"))
    wait_for_samples(cluster)
    cluster.down()
    cluster.reconfigure(settings={**EXTERNAL, "detector.hold_s": 3})
    cluster.up()
    cluster.start_run()
    wait_for_samples(cluster)
    time.sleep(1)

    readout = cluster.pids("readout-0")
    resume_builders = cluster.pause(*cluster.names("builder"))
    begin = now() + 500 * MS
    client = accepted(cluster, begin, begin + 50 * MS)
    resume_readout = cluster.fail("pause", "readout-0", pids=readout)
    time.sleep(5)
    resume_readout()
    time.sleep(1)
    resume_builders()
    assert gaps(cluster.record(*client.finish())) == []
