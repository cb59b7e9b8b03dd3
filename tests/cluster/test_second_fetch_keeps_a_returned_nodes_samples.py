"""A trigger that is told `accepted` after its given-up node is back has that node's samples."""

import time

from checker.detector import MS, Detector
from checker.records import gaps
from harness.client import decision, window
from harness.heavy import QUOTA
from harness.reasons import give_up_readout_0
from harness.waiting import now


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


def test_a_record_that_waits_for_its_packs_to_be_mended_gets_the_samples_of_the_returned_node(running):
    """It has 5.8 MB, which leaves the disks no room to spare for a second fetch."""
    settings = {"detector.link_wait_s": 60, "cluster.storage_quota_bytes": QUOTA}
    cluster = running(readouts=4, storage=4, detector=Detector(channels=16, buffer_s=12), settings=settings)
    link_pids = cluster.pids("link-2")
    first, others = ("storage-0", "storage-1"), ("storage-2", "storage-3")
    first_pids = cluster.pids(*first)
    client = cluster.client(timeout=60)
    restart_others = cluster.fail("kill", *others, pids=cluster.pids(*others))
    restart_readout_0 = give_up_readout_0(cluster)

    # The trigger waits for link-2 while both copies of its other packs go out of reach.
    resume_link = cluster.fail("pause", "link-2", pids=link_pids)
    client.feed(window("k", now() - 500 * MS, now() + 100 * MS, modules=[0, 2, 4]))
    time.sleep(1.2)
    restart_first = cluster.fail("kill", *first, pids=first_pids)
    restart_others()
    time.sleep(1)
    resume_link()
    time.sleep(2)

    assert not client.heard("accepted")
    restart_readout_0()
    client.wait_for("accepted")
    assert not client.heard("saved")
    restart_first()
    assert not gaps(cluster.record(*client.finish()))
