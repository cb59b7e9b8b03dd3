"""A run's live time is final as soon as the run has stopped, and has all that its links lost."""

import time

import pytest

from checker.detector import MS, SECOND
from harness.client import decision
from harness.exports import manifest
from harness.livetime import dead_by_module, livetime
from harness.waiting import eventually, now


@pytest.mark.parametrize("node", ["link-0", "readout-0"])
def test_an_export_straight_after_the_stop_has_a_fault_from_just_before_it(cluster, node):
    resume = cluster.pause(node)
    frozen = now()
    time.sleep(0.2)
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, cluster.root / "export")
    exported = manifest(cluster.root / "export")["livetime"]
    resume()
    cluster.wait_until_healthy()
    dead = exported["types"][0]["modules"][0]["dead"]
    assert dead["link"] + dead["readout"] >= exported["end"] - frozen - 20 * MS >= 100 * MS
    assert not exported["open"] and exported == livetime(cluster)


def test_the_next_run_takes_triggers_while_a_rolled_run_waits_for_a_link(running):
    cluster = running(settings={"detector.link_wait_s": 120})
    resume = cluster.pause("link-0")
    cluster.runs.append(int(cluster.pluck("run", "roll").stdout))
    (outcome,) = cluster.submit(decision("next", modules=[cluster.detector.modules - 1]))
    assert outcome.trigger[0] == 2 and livetime(cluster)["open"]
    resume()
    eventually(lambda: not livetime(cluster)["open"], "the link to report")


def test_a_new_leader_does_not_count_a_lossy_link_again(running):
    cluster = running(faults=[{"kind": "drop", "link": 0, "length_s": 0.05, "every_s": 0.2}])
    time.sleep(6)
    cluster.kill(cluster.leader())
    assert cluster.results(decision("after")) == ["saved"]
    cluster.stop_run()
    report = livetime(cluster)
    led = report["length"] - report["types"][0]["dead"]["leaderless"]
    assert 0.15 * led <= dead_by_module(cluster, "link")[0] <= led / 4 + 0.5 * SECOND
