"""A readout host's clock leaps far ahead, and is back before its readout node has noticed."""

import time

from checker.detector import MS, Detector
from checker.records import gaps
from harness.client import window
from harness.waiting import now
from test_wrong_clocks import start_on_one_clock

BUFFER_S = 10
RING_S = BUFFER_S * 17 / 16


def test_the_return_from_a_leap_overwrites_only_the_oldest_samples(configured):
    cluster = configured(detector=Detector(buffer_s=BUFFER_S))
    clock = start_on_one_clock(cluster, ["link", "readout"])
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    time.sleep(2)
    resume = cluster.pause(*cluster.names("readout"))
    end = now() - 100 * MS
    # A writer that kept the leap's places in the ring would go on 2.5 s behind the present.
    clock.set(2 * RING_S + 2.5)
    time.sleep(0.8)
    clock.set(0)
    time.sleep(1)
    resume()
    (outcome,) = cluster.submit(window("before the leap", begin, end))
    assert gaps(cluster.record(outcome)) == []
