"""Samples of accepted triggers outlast a stall in which shared memory is cleared, or the clock steps."""

import math
import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import check_record, gaps
from harness.boards import FRAME, ring_writer, wait_for_samples
from harness.client import decision
from harness.clocks import start_on_one_clock
from harness.holds import accepted, wait_for_signposts
from harness.real_links import delete_rings
from harness.waiting import eventually, now, sleep_until


@pytest.mark.parametrize(
    "source, victims",
    [("simulated", ["readout-0"]), ("simulated", ["link-0", "readout-0"]), ("external", ["readout-0"])],
)
def test_held_samples_survive_the_deletion_of_their_file_and_restarts(running, cleanup, source, victims):
    detector = Detector(modules=1, sample_period_ns=50_000, buffer_s=3)
    cluster = running(detector=detector, readouts=1, settings={"links.source": source})
    if source == "external":
        writer = cleanup.enter_context(ring_writer(cluster.config, cluster.root / "writer.txt"))
    wait_for_samples(cluster)
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now()
    client = accepted(cluster, begin, begin + 100 * MS)
    sleep_until(begin + 4 * SECOND)  # The window has left the rings.

    delete_rings(cluster)
    for victim in victims:
        sources = [writer.pid] if source == "external" else cluster.pids("link-0")
        wait_for_signposts(cluster, sources + cluster.pids("readout-0"))
        cluster.kill(victim)()
    eventually(lambda: "readout-0" not in cluster.status()["not_answering"], "the readout node to be back")
    end_stall()
    record = cluster.record(*client.finish())
    assert gaps(record) == []
    if source == "simulated":
        check_record(record, detector)


@pytest.mark.parametrize("laps", [-100, 100])
def test_a_step_of_the_clock_costs_no_sample_that_was_claimed(configured, laps):
    """The step is to the beginning of the window, give or take whole laps of the ring."""
    detector = Detector(modules=1, sample_period_ns=50_000)
    frame = FRAME * detector.sample_period_ns
    lap = (math.ceil(10.625 * SECOND / frame) + 2) * frame
    cluster = configured(detector=detector, readouts=1)
    clock = start_on_one_clock(cluster, ["link", "readout"])
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    assert cluster.results(decision("the window is written", begin + 1100 * MS)) == ["saved"]
    end_stall = cluster.pause(*cluster.names("builder"))
    client = accepted(cluster, begin, begin + SECOND)

    resume = cluster.pause("readout-0")  # It may be asleep anyway, and this makes sure.
    clock.set((laps * lap + begin - now()) / SECOND)
    time.sleep(0.5)
    resume()
    end_stall()
    record = cluster.record(*client.finish())
    assert gaps(record) == []
    check_record(record, detector)
