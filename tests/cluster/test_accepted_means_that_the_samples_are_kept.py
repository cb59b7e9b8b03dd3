"""A timely decision gets a complete record or a refusal, however long the rest of the system stalls."""

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import window
from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import now, sleep_until


def lacks_after_an_outage_of_the_switch(running, ahead, **options):
    """The gaps of a window so far ahead, which was sent just after the readout host's port had failed."""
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
    return gaps(cluster.record(outcome)) if outcome.result == "saved" else []


def test_a_decision_just_before_an_outage_of_the_switch_is_complete_or_refused(running):
    assert not lacks_after_an_outage_of_the_switch(running, SECOND)


@open_bug(112, "a trigger is numbered before its claim has arrived")
def test_so_is_one_that_lies_further_from_the_last_than_the_hold_reaches(running):
    lacking = lacks_after_an_outage_of_the_switch(running, 3 * SECOND, settings={"detector.hold_s": 1})
    with known_bug():
        assert not lacking
