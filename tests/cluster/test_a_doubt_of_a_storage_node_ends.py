"""A storage node that restarted before a trigger was planned puts none of its packs in doubt."""

import time

from checker.detector import MS
from harness.client import decision, window
from harness.layout import THREE_SERVERS
from harness.waiting import now, sleep_until


def test_a_stalled_link_leaves_other_hosts_their_holds_after_a_restart(running):
    """Link 0 is on readout-0, and module 7 on readout-1. As for bug 157, but with a past."""
    cluster = running(
        hosts=THREE_SERVERS,
        isolated=True,
        faults=[{"kind": "stall", "link": 0, "start_s": 0, "length_s": 3600}],
        settings={"detector.hold_s": 5, "detector.link_wait_s": 20},
    )
    cluster.submit(*(decision(f"earlier{n}", modules=[7]) for n in range(47)))
    cluster.kill("storage-0")()
    cluster.wait_until_healthy()
    cluster.wait_for_two_copies()
    time.sleep(4.5)
    start, client = now(), cluster.client()
    ends = [start - n * 500 * MS for n in range(9)]
    for end in ends:  # Apart, so that they have packs on all nodes.
        client.feed(window(f"both{end}", end - 500 * MS, end, modules=[0, 7]))
        time.sleep(0.05)
    client.wait_for("accepted", 9)
    sleep_until(start + 4000 * MS)  # More than the 3 s after which they get interim records.
    assert not client.heard("saved")
    results = cluster.results(window("healthy", now() - 4000 * MS, now(), modules=[7]))
    assert results == ["saved"]
