"""Other builders pull the samples of a host whose own builder is out, with a window that fits the path."""

from checker.detector import SECOND, Detector
from harness import processes
from harness.client import window
from harness.layout import striped_hosts
from harness.waiting import now

# Each of the three hosts has 8 MB/s.
DETECTOR = Detector(modules=40, links_per_module=3, channels=2, buffer_s=10)


def test_a_large_trigger_is_pulled_from_a_far_host_that_stutters(configured):
    """The cap alone lets two builders pull 128 KiB in each round of 40 ms, so 16 MB would take 5 s."""
    cluster = configured(
        detector=DETECTOR, hosts=striped_hosts(3), isolated=True, settings={"cluster.layout": "striped"}
    )
    cluster.network.delay("data0", round_trip_s=0.02)
    cluster.up()
    cluster.start_run()
    cluster.kill("builder-0")
    with processes.stuttering(cluster.pids("readout-0"), halt_s=0.03, run_s=0.01):
        start = now()
        (large,) = cluster.submit(window("large", start, start + 2 * SECOND, modules="all"))
    assert large.result == "saved"
    assert large.wait <= cluster.allow(2.5) * SECOND
    cluster.check()
