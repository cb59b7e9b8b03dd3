"""A readout host's clock leaps far ahead and returns, while its readout process is frozen for 2 s."""

import time

import pytest

from checker.detector import MS, Detector
from checker.records import gaps
from harness.waiting import now
from test_held_samples import accepted
from test_wrong_clocks import start_on_one_clock


@pytest.mark.parametrize("leaps", [1, 2, 5])
def test_an_accepted_trigger_keeps_its_samples(configured, leaps):
    cluster = configured(detector=Detector(buffer_s=10))
    clock = start_on_one_clock(cluster, ["link", "readout"])
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    time.sleep(0.5)
    end_stall = cluster.pause(*cluster.names("builder"))
    client = accepted(cluster, begin, begin + 100 * MS)
    resume = cluster.pause(*cluster.names("readout"))
    for _ in range(leaps):
        clock.set(24)
        time.sleep(0.4)
        clock.set(0)
        time.sleep(0.6)
    resume()
    end_stall()
    record = cluster.record(*client.finish())
    assert gaps(record) == []
