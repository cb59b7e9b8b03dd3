"""What the page says of a frozen process is true of it."""

import time

from harness.client import decision
from harness.waiting import eventually
from harness.web import Site


def test_the_map_does_not_call_a_module_live_whose_links_have_all_stalled(cluster):
    site = Site(cluster)
    cluster.pause("link-0")
    eventually(lambda: "readout_trouble" in site.alarms(), "the alarm")
    states = []
    for _ in range(10):
        time.sleep(0.3)
        states += [module["state"] for module in site.get("overview")["modules"][:1]]
    assert states and "live" not in states[-5:]


def test_the_advice_for_a_frozen_storage_node_does_not_conflict(cluster):
    site = Site(cluster)
    for n in range(10):
        assert cluster.results(decision(str(n), modules="all")) == ["saved"]
    cluster.pause("storage-0")

    def advice_of_both_alarms():
        advice = {alarm["kind"]: alarm["advice"] for alarm in site.get("overview")["alarms"]}
        return {"node_silent", "single_copies"} <= advice.keys() and " ".join(advice.values())

    advice = eventually(advice_of_both_alarms, "both alarms")
    assert "Restart the node" in advice and "Stop no storage node that answers" in advice
