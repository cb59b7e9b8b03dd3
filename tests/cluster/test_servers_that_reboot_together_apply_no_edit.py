"""An edit holds after `down` and `up` on every host, and not while the readout host still runs."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now
from test_separate_machines import machine


def on_hosts(cluster, files, hosts, *command):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda host: cluster.pluck(*command, "--host", host, "-c", files[host]), hosts))


@pytest.mark.parametrize("is_silent", [False, True])
def test_accepted_triggers_keep_their_samples(configured, is_silent):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    for file in files.values():  # Ahead of a planned restart.
        file.write_text(file.read_text().replace("buffer_s = 6", "buffer_s = 7"))

    client, stop = cluster.client(), threading.Event()

    def feed():
        while not stop.wait(0.05):
            client.feed(decision(f"key{now()}", now() + SECOND, send=now()))

    with ThreadPoolExecutor() as pool:
        pool.submit(feed)
        try:
            client.wait_for("saved")
            on_hosts(cluster, files, "abc", "down", "--keep-run")  # As stopping pluck.service does.
        finally:
            stop.set()
    accepted = {event["trigger"] for event in client.heard("accepted")}
    commands = {pid: Path(f"/proc/{pid}/cmdline").read_bytes() for pid in cluster.servers()}
    readouts = [pid for pid, command in commands.items() if b"readout-" in command]
    resume = cluster.fail("pause", "readouts", pids=readouts) if is_silent else lambda: None
    on_hosts(cluster, files, "abc", "up", "--detach")  # About 2.5 s, which is less than half the buffer.
    resume()
    # `down` usually leaves the last of those triggers unsaved. This one always needs the readout host.
    later = cluster.client([decision("later", now() + SECOND)], env={"PLUCK_CONFIG": str(files["a"])})
    (outcome,) = later.finish()

    def records():
        listed = cluster.objects("list", "--run", 1, "-c", files["a"])
        found = [record for record in listed if record["trigger"] in accepted]
        return len(found) == len(accepted) and found

    incomplete = [each["trigger"] for each in eventually(records, "the records") if not each["complete"]]
    assert incomplete == [] and outcome.result == "saved" and outcome.last["complete"]


def test_an_edit_holds_once_the_readout_host_is_seen_to_be_down(configured):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    on_hosts(cluster, files, THREE_SERVERS, "down", "--keep-run")
    for file in files.values():
        file.write_text(file.read_text().replace("buffer_s = 6", "buffer_s = 7"))
    for hosts in (["detector"], "abc"):
        assert not any("differs" in each.stderr for each in on_hosts(cluster, files, hosts, "up", "--detach"))
