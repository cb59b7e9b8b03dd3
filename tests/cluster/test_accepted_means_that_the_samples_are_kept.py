"""A decision that hears `accepted` gets a complete record, however long the rest of the system stalls."""

from checker.detector import MS, SECOND, Detector
from checker.history import overwritten_and_never_accepted
from checker.records import gaps
from harness.client import window
from harness.layout import THREE_SERVERS
from harness.waiting import now, sleep_until


def after_an_outage_of_the_switch(running, ahead, **options):
    """The outcome and gaps of a window so far ahead, sent just after the readout host's port had failed."""
    cluster = running(detector=Detector(modules=2, buffer_s=3), hosts=THREE_SERVERS, isolated=True, **options)
    network, client = cluster.network, cluster.client()
    client.feed(window("connect", now(), now() + MS))
    client.wait_for("saved")
    network.split(["detector"], network.others("detector"))
    begin = now() + ahead
    client.feed(window("timely", begin, begin + 100 * MS, send=0))
    sleep_until(begin - ahead + 500 * MS)
    for host in "abc":
        network.drop(network.others(host), [host])
    sleep_until(begin + 2 * cluster.detector.buffer_ns)
    network.heal()
    outcome = client.finish()[1]
    return outcome, gaps(cluster.record(outcome)) if outcome.result == "saved" else []


def test_a_decision_just_before_an_outage_of_the_switch_is_complete_or_refused(running):
    _, lacking = after_an_outage_of_the_switch(running, SECOND)
    assert not lacking


def test_one_that_lies_further_from_the_last_than_the_hold_reaches_is_never_called_accepted(running):
    outcome, lacking = after_an_outage_of_the_switch(running, 3 * SECOND, settings={"detector.hold_s": 1})
    assert not (outcome.is_promised and lacking)


def test_nor_is_a_window_that_begins_before_the_rings_or_its_retry(running):
    cluster = running(detector=Detector(buffer_s=1), settings={"detector.hold_s": 5})
    begin = now()
    line = window("late", begin, begin + 4 * SECOND, send=begin + 3 * SECOND)
    for outcome in (*cluster.submit(line), *cluster.submit(line)):
        assert [event["event"] for event in outcome.events] == ["saved"]
    cluster.check(may_miss=overwritten_and_never_accepted)
