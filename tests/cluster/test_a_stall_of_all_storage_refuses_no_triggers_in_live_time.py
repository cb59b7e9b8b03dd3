"""Time in which every trigger is refused is dead time, also in a short stall of all storage nodes."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.waiting import now, sleep_until


@pytest.mark.parametrize("stall_s", [0, 1.8])
def test_live_time_is_no_more_than_the_time_in_which_triggers_were_taken(running, stall_s):
    """Each trigger has 1 MB, and one comes every 20 ms."""
    detector = Detector(modules=4, links_per_module=1, channels=128, buffer_s=4)
    cluster = running(detector=detector, settings={"detector.hold_s": 8})
    storage = cluster.names("storage")
    pids = cluster.pids(*storage)
    begin = now() + SECOND
    ends = range(begin, begin + 5 * SECOND, 20 * MS)
    client = cluster.client([window(str(end), end - 15 * MS, end, modules="all", send=end) for end in ends])
    sleep_until(begin + 2 * SECOND)
    if stall_s:
        thaw = cluster.fail("pause", *storage, pids=pids)
        time.sleep(stall_s)
        thaw()
    refused = sum(outcome.result != "saved" for outcome in client.finish()) * 20 * MS
    cluster.stop_run()
    (livetime,) = cluster.objects("livetime", "--run", 1)
    dead = sum(livetime["types"][0]["dead"].values())
    assert dead >= refused - 500 * MS
