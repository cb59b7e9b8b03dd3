"""A leader that cannot commit gives up no samples."""

import time

from checker.detector import MS, Detector
from harness.client import decision
from harness.layout import striped_hosts
from harness.waiting import now


def test_accepted_triggers_stay_complete_when_the_racks_lose_each_other_for_longer_than_the_buffer(running):
    cluster = running(
        detector=Detector(buffer_s=2, links_per_module=3),
        hosts=striped_hosts(3),
        isolated=True,
        settings={"cluster.layout": "striped"},
    )
    client, t = cluster.client(), now() + 2500 * MS
    client.feed(*(decision(f"k{n}", t + n * 10 * MS, modules=[n % 8], send=0) for n in range(40)))
    client.wait_for("accepted", 40)
    for n in range(3):
        rack = [f"control{n}", f"data{n}"]
        cluster.network.drop(cluster.network.others(*rack), rack)
    time.sleep(6)
    cluster.network.heal()
    cluster.check()
