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
        alarms = site.get("overview")["alarms"]
        kinds = {one["kind"] for alarm in alarms for one in [alarm, *alarm["related"]]}
        return len(alarms) == 1 and {"node_silent", "single_copies"} <= kinds and alarms[0]["advice"]

    advice = eventually(advice_of_both_alarms, "one alarm for both")
    assert "Restart the node" in advice and "Stop no storage node that answers" in advice


def test_a_frozen_leader_has_one_alarm_which_blames_no_rate(cluster):
    Site(cluster)
    leader = cluster.leader()

    def status_after_takeover():
        status = cluster.status()
        return status["leader"] and "leader_changed" in status["alarm_kinds"] and status

    with cluster.load(rate_hz=100, reader=False):
        cluster.pause(leader)
        (alarm,) = eventually(status_after_takeover, "the takeover")["alarm_details"]
    assert alarm["kind"] == "node_silent" and leader in alarm["advice"] and "rate" not in alarm["advice"]
