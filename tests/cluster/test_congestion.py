"""Large, hot and noisy triggers behind slow ports with shallow queues, and what others notice of them.

The ports are so slow that they, and not the processor, decide what comes first.
"""

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.waiting import now

# A module gives 0.4 MB/s, which crosses the network about 2.5 times smaller.
# A trigger on more than 32 modules is large.
DETECTOR = Detector(modules=40, links_per_module=1, channels=4)
BUILDERS = ["build0", "build1"]
HOSTS = {
    "control": [f"{role}-{n}" for role in ("trigger", "etcd", "storage") for n in range(3)] + ["monitor-0"],
    "detector": [f"readout-{n}" for n in range(19)],
    "edge": ["readout-19"],
    "build0": ["builder-0"],
    "build1": ["builder-1"],
}
EDGE_MODULE = 39


@pytest.fixture
def congested(running):
    """Makes a cluster whose builders take 1 MB/s each, which is about 2.5 MB/s of samples."""

    def make(**settings):
        cluster = running(detector=DETECTOR, readouts=20, hosts=HOSTS, isolated=True, settings=settings)
        for host in BUILDERS:
            cluster.network.throttle(host, mbit=8)
        return cluster

    return make


def stream(name, start, count, every, length, **rest):
    return [window(f"{name}{n}", start + n * every, start + n * every + length, **rest) for n in range(count)]


def median_wait(outcomes):
    return sorted(outcome.wait for outcome in outcomes)[len(outcomes) // 2]


def test_all_sources_answering_one_trigger_overflow_no_queue(congested):
    cluster, start = congested(), now() + SECOND
    cluster.client(stream("large", start, 3, SECOND, 150 * MS, modules="all"))
    cluster.client(stream("small", start, 300, 10 * MS, MS, random={"count": 3}))
    cluster.check()
    assert max(map(cluster.network.dropped_share, BUILDERS)) < 0.001


def test_small_triggers_overtake_a_large_one(congested):
    """The large one needs the ports for over 3 s."""
    cluster, start = congested(), now()
    large = cluster.client([window("large", start, start + SECOND, modules="all")])
    large.wait_for("accepted")
    # Half of them want samples that the large one is waiting for, too.
    inside = stream("inside", start + 800 * MS, 20, 10 * MS, MS, random={"count": 3})
    small = cluster.submit(*inside, *stream("after", start + SECOND, 20, MS, MS, random={"count": 3}))
    (overtaken,) = large.finish()
    assert max(outcome.last["at"] for outcome in small) < overtaken.last["at"]
    cluster.check()


def test_a_flood_of_small_triggers_does_not_starve_a_large_one(congested):
    cluster, start = congested(), now() + SECOND
    flood = cluster.client(stream("small", start, 300, 20 * MS, 20 * MS, modules=list(range(20))))
    (large,) = cluster.submit(window("large", start + 400 * MS, start + 500 * MS, modules="all"))
    small = flood.finish()
    assert any(outcome.result == "busy" for outcome in small)
    assert large.result == "saved" and large.last["at"] < small[-1].sent
    cluster.check(refusals=["busy"])


def test_a_reserved_share_protects_a_rare_type_from_a_noisy_one(congested):
    cluster, start = congested(**{"admission.shares.beam": 0.2}), now() + SECOND
    noisy = cluster.client(stream("noise", start, 250, 20 * MS, 20 * MS, modules=list(range(30))))
    beam = cluster.submit(*stream("beam", start, 50, 100 * MS, MS, modules=[3, 35], type="beam"))
    noise = noisy.finish()
    assert any(outcome.result == "busy" for outcome in noise)
    assert {outcome.result for outcome in beam} == {"saved"}
    assert median_wait(beam) < median_wait([outcome for outcome in noise if outcome.result == "saved"]) / 2
    cluster.check(refusals=["busy"])


def beside_a_hot_module(cluster, name, count, lead):
    """The client of that module, and the outcomes of triggers on others."""
    start = now() + lead
    hot = cluster.client(stream(f"hot{name}", start, count, 20 * MS, 20 * MS, modules=[EDGE_MODULE]))
    return hot, cluster.submit(*stream(f"bystander{name}", start, count, 20 * MS, MS, modules=[0, 17, 30]))


def usual_wait(cluster):
    hot, bystanders = beside_a_hot_module(cluster, "usual", 75, SECOND // 2)
    hot.finish()
    return median_wait(bystanders)


@pytest.mark.parametrize("trouble", ["narrow uplink", "paused"])
def test_a_module_in_trouble_makes_only_its_own_triggers_busy(congested, trouble):
    """The median is held to that without the trouble, which is 10 ms, and ten times that on a slow machine.

    The simulator holds it to a fixed time.
    """
    cluster = congested(**{"detector.hold_s": 2})
    usual = usual_wait(cluster)
    if trouble == "paused":
        recover = cluster.pause("readout-19")
    else:
        recover = cluster.network.throttle("edge", mbit=0.64, sending=True)
    hot, bystanders = beside_a_hot_module(cluster, "", 300, SECOND)
    assert {outcome.result for outcome in bystanders} == {"saved"}
    assert max(outcome.wait for outcome in bystanders) <= cluster.allow(1) * SECOND
    recover()
    details = {outcome.last["detail"] for outcome in hot.finish() if outcome.result == "busy"}
    assert details == {f"module {EDGE_MODULE}: readout backlog"}
    median, slack = median_wait(bystanders), cluster.allow(0.03) * SECOND
    cluster.check(refusals=["busy"])
    if median > 1.5 * usual + slack:
        # The machine may have slowed since. Only a new cluster can show that, as a trouble may leave traces.
        cluster.down()
        usual = usual_wait(congested(**{"detector.hold_s": 2}))
    assert median <= 1.5 * usual + slack
