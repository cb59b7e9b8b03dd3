"""A short stall of storage costs a timely trigger no samples, and live time shows what it does cost."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.layout import striped_hosts
from harness.waiting import now, sleep_until

# A second of all modules has 12.8 MB.
DETECTOR = Detector(modules=4, links_per_module=1, channels=32, buffer_s=4)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_large_trigger_keeps_its_samples_when_a_data_hosts_storage_node_freezes(running, is_frozen):
    """There are five storage nodes, so saving goes on."""
    cluster = running(detector=DETECTOR, hosts=striped_hosts(2), settings={"cluster.layout": "striped"})
    time.sleep(DETECTOR.buffer_s)
    client = cluster.client()
    client.feed(decision("small"))
    client.wait_for("saved")
    if is_frozen:
        cluster.pause("storage-0")
    t = now()
    client.feed(window("large", t - 3950 * MS, t - 950 * MS, modules="all"))
    _, large = client.finish()
    assert large.result == "saved"
    assert large.last["complete"]


@pytest.mark.parametrize("stall_s", [0, 3])
def test_live_time_is_no_more_than_the_time_in_which_triggers_were_taken(running, stall_s):
    """Each trigger has 1 MB, and one comes every 20 ms."""
    detector = Detector(modules=4, links_per_module=1, channels=128, buffer_s=4)
    cluster = running(detector=detector, storage=2, settings={"detector.hold_s": 8})
    pids = cluster.pids("storage-0")
    begin = now() + SECOND
    ends = range(begin, begin + 6 * SECOND, 20 * MS)
    client = cluster.client([window(str(end), end - 15 * MS, end, modules="all", send=end) for end in ends])
    sleep_until(begin + 2 * SECOND)
    if stall_s:
        thaw = cluster.fail("pause", "storage-0", pids=pids)
        time.sleep(stall_s)
        thaw()
    refused = sum(outcome.result != "saved" for outcome in client.finish()) * 20 * MS
    cluster.stop_run()
    (livetime,) = cluster.objects("livetime", "--run", 1)
    dead = sum(livetime["types"][0]["dead"].values())
    assert dead >= refused - 300 * MS
