"""A trigger that is told `accepted` after its given-up node is back has that node's samples."""

import time

from checker.detector import Detector
from checker.records import gaps
from harness.client import decision
from test_reach import give_up_readout_0


def missing_links(running, readout_1_stays_away):
    """Modules 0, 2 and 4 are on readout-0, readout-1 and readout-2. Module 0 has links 0 and 1."""
    cluster = running(readouts=4, detector=Detector(buffer_s=7), settings={"detector.link_wait_s": 60})
    storage = cluster.names("storage")
    pids = {name: cluster.pids(name) for name in ("link-2", "readout-1")}
    storage_pids = cluster.pids(*storage)
    client = cluster.client()
    restart_readout_0 = give_up_readout_0(cluster)

    # The trigger waits for link-2 while its other packs come into doubt, so it will be fetched again.
    resume_link = cluster.fail("pause", "link-2", pids=pids["link-2"])
    time.sleep(0.1)
    client.feed(decision("k", modules=[0, 2, 4]))
    time.sleep(0.7)
    resume_readout_1 = cluster.fail("pause", "readout-1", pids=pids["readout-1"])
    cluster.fail("kill", *storage, pids=storage_pids)()
    time.sleep(0.7)
    resume_link()
    time.sleep(1.5)

    assert not client.heard("accepted")
    restart_readout_0()
    client.wait_for("accepted")
    assert not client.heard("saved")
    if not readout_1_stays_away:
        resume_readout_1()
    return {gap.link for gap in gaps(cluster.record(*client.finish()))}


def test_a_second_fetch_that_gets_everything_is_used(running):
    assert not missing_links(running, readout_1_stays_away=False) & {0, 1}


def test_a_second_fetch_that_lacks_another_node_keeps_those_of_the_returned_one(running):
    missing = missing_links(running, readout_1_stays_away=True)
    assert not missing & {0, 1}
