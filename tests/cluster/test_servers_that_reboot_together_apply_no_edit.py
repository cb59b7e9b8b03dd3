"""An edit holds after `down` and `up` on every host, and not while the readout host still runs."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now
from test_separate_machines import machine


@pytest.mark.parametrize("is_edited", [False, True])
def test_accepted_triggers_keep_their_samples(configured, is_edited):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=3))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}

    def on_each(hosts, *command):
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda host: cluster.pluck(*command, "--host", host, "-c", files[host]), hosts))

    on_each(THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    for file in files.values() if is_edited else ():  # Ahead of a planned restart.
        file.write_text(file.read_text().replace("buffer_s = 3", "buffer_s = 4"))

    client, stop = cluster.client(), threading.Event()

    def feed():
        while not stop.wait(0.05):
            client.feed(decision(f"key{now()}", now() + SECOND, send=now()))

    with ThreadPoolExecutor() as pool:
        pool.submit(feed)
        try:
            client.wait_for("saved")
            on_each("abc", "down", "--keep-run")  # As stopping pluck.service does.
        finally:
            stop.set()
    accepted = {event["trigger"] for event in client.heard("accepted")}
    assert len(accepted) > len(client.heard("saved"))
    on_each("abc", "up", "--detach")

    def records():
        listed = cluster.objects("list", "--run", 1, "-c", files["a"])
        found = [record for record in listed if record["trigger"] in accepted]
        return len(found) == len(accepted) and found

    incomplete = [each["trigger"] for each in eventually(records, "the records") if not each["complete"]]
    assert incomplete == []
