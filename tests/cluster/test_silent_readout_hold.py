"""A readout node that is silent is not given more triggers than it can keep when it is back."""

import time

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.waiting import now, sleep_until


def test_triggers_are_busy_or_complete_if_a_readout_node_comes_back_to_a_stall(running):
    settings = {"cluster.layout": "striped", "detector.hold_s": 1}
    cluster = running(detector=Detector(modules=2, buffer_s=7), settings=settings)
    builders = cluster.pids(*cluster.names("builder"))
    client = cluster.client()
    client.origin()
    time.sleep(0.2)
    resume_readout = cluster.pause("readout-1")
    begin = now()
    client.feed(*(window(f"k{n}", begin + n * 50 * MS, begin + (n * 50 + 25) * MS) for n in range(60)))
    sleep_until(begin + 3 * SECOND)
    resume_builders = cluster.fail("pause", "builders", pids=builders)
    resume_readout()
    sleep_until(begin + 11 * SECOND)
    resume_builders()
    assert {outcome.result for outcome in client.finish()} <= {"saved", "busy"}
    cluster.check(refusals=["busy"])


def test_a_dead_readout_machine_makes_only_its_own_modules_busy_until_they_are_excluded(running):
    cluster = running(detector=Detector(buffer_s=4), settings={"detector.hold_s": 1})
    cluster.kill("readout-0", "link-0")

    def windows(name, module):
        begin = now()
        starts = range(begin, begin + 2 * SECOND, 100 * MS)
        return [window(f"{name}{start}", start, start + 100 * MS, modules=[module]) for start in starts]

    own = cluster.client(windows("own", 0))
    assert cluster.results(*windows("other", cluster.detector.modules - 1)) == ["saved"] * 20
    assert {outcome.result for outcome in own.finish()} == {"saved", "busy"}
    cluster.pluck("exclude", "--module", 0)
    assert cluster.results(*windows("excluded", 0)) == ["saved"] * 20
