"""Dumps that are asked for and held up."""

from checker.detector import MS, SECOND, Detector

from .client import decision
from .histories import SMALL
from .waiting import eventually

# The buffer outlasts a test, so a dump waits for a paused readout node, and loses nothing.
PATIENT = {
    **SMALL,
    "readouts": 2,
    "detector": Detector(modules=4, links_per_module=2, sample_period_ns=100_000, buffer_s=120),
}


def dump(key, after_s):
    return decision(key, before=100 * MS, after=after_s * SECOND, modules="all", dump=True)


def accepted(cluster, line):
    client = cluster.client([line])
    client.wait_for("accepted", every=0.01)
    return client


def hold_up_a_dump(cluster):
    """Trigger 2 of three is a dump, and the run is rolled. Returns the function that lets it be saved."""
    assert cluster.results(decision("before")) == ["saved"]
    events = cluster.objects("dump", "--before", 0, "--after", 3, "--modules", "2-3", "--no-wait")
    resume = cluster.pause("readout-1")
    assert [event["event"] for event in events] == ["start", "accepted"]
    assert cluster.results(decision("after")) == ["saved"]
    cluster.runs.append(int(cluster.pluck("run", "roll").stdout))
    eventually(lambda: cluster.objects("runs")[0]["phase"] == "stopped", "run 1 to stop")
    assert cluster.results(decision("next")) == ["saved"]
    return resume


def triggers(records):
    return [record["trigger"] for record in records]
