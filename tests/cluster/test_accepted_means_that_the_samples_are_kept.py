"""A timely decision gets a complete record or a refusal, however long the rest of the system stalls."""

from checker.detector import MS, SECOND, Detector
from harness.client import window
from harness.known_bugs import TRIES, known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import now, sleep_until, within


@open_bug(112, "a trigger is numbered before its claim has arrived")
def test_a_decision_just_before_an_outage_of_the_switch_is_complete_or_refused(running):
    cluster = running(detector=Detector(modules=2, buffer_s=3), hosts=THREE_SERVERS, isolated=True)
    network = cluster.network
    for attempt in range(TRIES):
        client = cluster.client()
        client.feed(window(f"connect {attempt}", now(), now() + MS))
        within(10, lambda: client.heard("saved", "refused"))
        network.split(["detector"], network.others("detector"))
        begin = now() + SECOND
        client.feed(window(f"timely {attempt}", begin, begin + 100 * MS, send=0))
        sleep_until(begin - 500 * MS)
        for host in "abc":
            network.drop(network.others(host), [host])
        sleep_until(begin + 2 * cluster.detector.buffer_ns)
        network.heal()
        outcome = client.finish()[1]
        with known_bug():
            assert outcome.result != "saved" or outcome.last["complete"], cluster.record(outcome)["fragments"]
        cluster.wait_until_healthy()
