"""Links that go on through a step of their host's clock, and decisions that no clock of the cluster fits."""

import time

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.clocks import HOUR, first_complete, start_on_one_clock, start_with_skews
from harness.real_links import DETECTOR
from harness.waiting import now


def test_links_that_follow_their_host_back_need_not_wait_for_the_used_times_to_pass(configured):
    cluster = configured(detector=Detector(buffer_s=1))
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    cluster.wait_until_healthy()
    cluster.start_run()
    time.sleep(14)
    stepped_at = now()
    clock.set(-14)
    # The rings kept the last 1.5 s, so an earlier window has samples only if they were taken again.
    assert first_complete(cluster, 14 * SECOND, may_lack=1)["end"] < stepped_at - 2 * SECOND
    cluster.stop_run()


def test_a_link_process_may_restart_while_its_hosts_clock_is_back(configured, hardware):
    cluster = configured(detector=DETECTOR, settings={"links.source": "udp"})
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    hardware(cluster)
    cluster.wait_until_healthy()
    cluster.start_run()
    clock.set(-3600)
    first_complete(cluster)
    cluster.kill("link-0")
    cluster.start("link-0", env=clock.env)
    time.sleep(0.1)
    first_complete(cluster)


@pytest.mark.parametrize("sign, reason", [(-1, "too_late"), (1, "invalid")])
def test_a_window_between_the_right_time_and_a_wrong_hosts_is_refused(configured, sign, reason):
    cluster = configured()
    start_with_skews(cluster, {"link-1": sign * 3600, "readout-1": sign * 3600})
    between = [
        decision(f"{modules}", now() + sign * HOUR // 2, send=now(), modules=modules)
        for modules in ([7], "all")
    ]
    assert cluster.results(*between) == [reason, reason]


def test_a_new_leader_whose_clock_is_far_ahead_accepts_no_window_that_only_its_own_clock_fits(configured):
    cluster = configured(detector=Detector(modules=9), readouts=3)
    start_with_skews(cluster, {f"trigger-{n}": 60 for n in range(3)})
    leader = cluster.leader()
    client = cluster.client()
    client.origin()
    resume = cluster.pause("readout-2")
    cluster.kill(leader)
    client.feed(decision("far ahead", now() + 60 * SECOND, send=now(), modules=[8]))
    (outcome,) = client.finish()
    resume()
    assert outcome.last.get("reason") == "invalid"
