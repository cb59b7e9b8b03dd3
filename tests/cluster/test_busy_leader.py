"""No traffic that is accepted, and no poll, makes the leader look dead.

PLUCK_FULL_SIZE=1 gives each module ten links, as the real detector has. That needs many cores.
"""

import os
import time

from checker.detector import MS, SECOND, US, Detector
from checker.records import check_record
from harness.client import decision, window
from harness.usage import processor_seconds
from harness.waiting import now

LINKS = 10 if os.environ.get("PLUCK_FULL_SIZE") else 1
ALL_MODULES = Detector(modules=150, links_per_module=LINKS, channels=1, sample_period_ns=10_240, buffer_s=4)
HOLD = {"detector.hold_s": 5}


def epoch(cluster):
    return cluster.status()["epoch"]


def assert_epoch(cluster, expected):
    """A machine that stood still for half a second explains a takeover."""
    assert epoch(cluster) == expected or cluster.allow(0) > 0.5


def long_windows_on_all_modules(start):
    begins = [start + n * MS for n in range(1000)]
    return [window(f"k{t}", t, t + 4 * SECOND, modules="all", send=t) for t in begins]


def assert_all_complete(cluster, outcomes):
    """Together the records have up to a terabyte, so only a few are read."""
    saved = [outcome for outcome in outcomes if outcome.result == "saved"]
    assert all(outcome.last["complete"] for outcome in saved)
    cluster.stop_run()
    assert len(cluster.objects("list", "--run", 1)) == len(saved)
    for outcome in (saved[len(saved) // 3], saved[-1]):
        record = cluster.record(outcome)
        assert record["complete"]
        check_record(record, cluster.detector)


def test_long_windows_on_all_modules_cost_no_takeover(running):
    cluster = running(detector=ALL_MODULES, settings=HOLD)
    before = epoch(cluster)
    client = cluster.client(long_windows_on_all_modules(now() + SECOND))
    client.wait_for("accepted", 1000)
    assert_epoch(cluster, before)
    outcomes = client.finish()
    assert_epoch(cluster, before)
    assert [outcome.result for outcome in outcomes] == ["saved"] * 1000
    assert_all_complete(cluster, outcomes)


def test_one_takeover_finishes_a_backlog_of_long_windows(running):
    cluster = running(detector=ALL_MODULES, settings={**HOLD, "admission.max_wait_s": 600})
    resume = cluster.pause(*cluster.names("builder"))
    client = cluster.client(long_windows_on_all_modules(now() + SECOND))
    client.wait_for("accepted", 1000)
    time.sleep(6)  # The windows end, and their first samples leave the rings.
    before, leader = epoch(cluster), cluster.leader()
    cluster.kill(leader)
    resume()
    outcomes = client.finish()
    assert_epoch(cluster, before + 1)
    assert [outcome.result for outcome in outcomes] == ["saved"] * 1000
    assert_all_complete(cluster, outcomes)


def test_a_hot_region_of_long_windows_costs_no_takeover_and_spares_bystanders(running):
    detector = Detector(modules=7, links_per_module=LINKS, channels=1, sample_period_ns=640, buffer_s=4)
    cluster = running(detector=detector, settings={"detector.hold_s": 3})
    before, length = epoch(cluster), (4 if LINKS > 1 else 2) * SECOND
    ends = range(3 * SECOND, 3 * SECOND + length, 50 * US)
    hot = cluster.client(
        [window(f"hot{t}", t - SECOND, t, modules=[0, 1, 2, 3, 4], send=t) for t in ends], origin=None
    )
    start = hot.origin()
    bystanders = cluster.client([decision(f"by{t}", start + t, modules=[5, 6]) for t in ends[::400]])

    outcomes, others = hot.finish(), bystanders.finish()
    assert_epoch(cluster, before)
    results = [outcome.result for outcome in outcomes]
    assert set(results) <= {"saved", "busy"} and results.count("saved") > len(results) // 2
    assert {outcome.result for outcome in others} == {"saved"}
    assert max(outcome.wait for outcome in others) <= cluster.allow(2) * SECOND
    assert_all_complete(cluster, outcomes + others)


def test_watching_a_backlog_costs_the_leader_no_more_than_watching_none(running):
    """The backlog is 1.5 million windows, no two of which touch."""
    detector = Detector(modules=150, links_per_module=1, channels=1, sample_period_ns=5_120)
    cluster = running(detector=detector, settings={"admission.max_wait_s": 600})
    before, (leader,) = epoch(cluster), cluster.pids(cluster.leader())

    def load_while_watched():
        began, used = time.monotonic(), processor_seconds(leader)
        while time.monotonic() < began + 2:
            cluster.status()
        return (processor_seconds(leader) - used) / (time.monotonic() - began)

    idle = load_while_watched()
    resume = cluster.pause(*cluster.names("builder"))
    step = 2 * 64 * detector.sample_period_ns
    start = now() // step * step
    begins = range(start, start + 10_000 * step, step)
    client = cluster.client([window(f"k{t}", t, t + US, modules="all", send=0) for t in begins])
    client.wait_for("accepted", len(begins))
    time.sleep(max(0, begins[-1] - now()) / SECOND + 0.5)
    assert load_while_watched() <= 2 * idle + 0.05

    resume()
    outcomes = client.finish()
    assert_epoch(cluster, before)
    assert {outcome.result for outcome in outcomes} == {"saved"}
    assert_all_complete(cluster, outcomes)
