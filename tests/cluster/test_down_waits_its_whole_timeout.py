"""A dead readout node does not shorten the time that `down` gives the triggers of living ones."""

import time

from checker.detector import MS, SECOND
from harness.client import window
from harness.waiting import now


def test_a_forced_down_waits_for_the_triggers_of_living_readout_nodes(cluster):
    first = cluster.client([window("first", now() - 50 * MS, now() + SECOND, send=0, modules=[0])])
    first.wait_for("accepted")
    cluster.kill("readout-0")
    cluster.pluck("exclude", "--module", 0)
    first.finish()  # Its record is saved, so the dead node's claim is over.

    begin, last = now() + 6 * SECOND, cluster.detector.modules - 1
    client = cluster.client([window("elsewhere", begin, begin + MS, send=0, modules=[last])])
    client.wait_for("accepted")
    cluster.pluck("down", "--force", "--timeout", 25)
    time.sleep(max(0, begin + 100 * MS - now()) / SECOND)  # Or else the new rings would get those samples.
    cluster.up()
    record = cluster.record(*client.finish())
    assert record["complete"]
