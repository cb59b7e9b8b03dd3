"""Whatever window the leader accepts, readers take."""

from checker.detector import SECOND, Detector
from harness.client import decision, window
from harness.cluster import json_lines
from harness.waiting import now

HOLD_S = 14_400  # The most that the manual allows.
DETECTOR = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=10_000_000)
FRAME_NS = 64 * DETECTOR.sample_period_ns


def test_a_run_with_the_longest_window_can_be_listed(running):
    cluster = running(detector=DETECTOR, readouts=1, settings={"detector.hold_s": HOLD_S})
    assert cluster.results(decision("before")) == ["saved"]
    end = now() // FRAME_NS * FRAME_NS
    client = cluster.client([window("long", end - HOLD_S * SECOND - 1, end)])
    client.wait_for("accepted")  # Saving it takes minutes.
    # That window fills the hold, so a later one with a sample would be `busy`.
    between_samples = end + DETECTOR.sample_period_ns // 2
    assert cluster.results(decision("after", between_samples)) == ["saved"]
    done = cluster.pluck("list", "--run", 1, "--json", expect=None)
    assert (done.returncode, done.stderr) == (0, "")
    assert {"before", "after"} <= {record["key"] for record in json_lines(done)}
