"""Senders and readers go on through a restart that changes the numbers of builders or storage nodes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import MS
from harness.client import decision
from harness.library import assert_exact
from harness.waiting import PATIENCE_S, now


@pytest.mark.parametrize("builders, storage", [(1, 7), (4, 3)])
def test_a_sender_and_a_reader_outlive_other_numbers_of_nodes(running, pluck, builders, storage):
    cluster = running(builders=2, storage=3)
    daq, sender = pluck.Cluster(cluster.config), cluster.client()
    with ThreadPoolExecutor() as pool:
        followed = pool.submit(lambda: list(daq.waveforms(1, follow=True)))
        sender.feed(decision("before"))
        sender.wait_for("saved")
        cluster.down()
        assert [each.record.key for each in followed.result(PATIENCE_S)] == ["before"]

    cluster.up()
    cluster.start_run()
    cluster.submit(*(decision(f"old{n}", now() + 300 * MS + n * MS) for n in range(3)))
    follower = daq.waveforms(2, follow=True)
    assert next(follower).record.key == "old0"
    cluster.submit(decision("unread"))
    cluster.down()
    cluster.reconfigure(builders=builders, storage=storage)
    cluster.up()
    cluster.start_run()
    for n in range(20):
        sender.feed(decision(f"after{n}", now() + 300 * MS + n * 20 * MS, modules="all"))
    assert [outcome.result for outcome in sender.finish()] == ["saved"] * 21

    assert [each.record.key for each in follower] == ["old1", "old2", "unread"]
    records = list(daq.waveforms(3))
    assert len(records) == 20
    for each in records:
        assert_exact(each, cluster.detector)
