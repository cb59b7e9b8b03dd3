"""Servers that restart in a run take no edit, though the readout processes are being restarted just then."""

from pathlib import Path

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts

BUG = open_bug(285, "a refused connection is taken for a host that is down")


def pids_with(cluster, word):
    return [pid for pid in cluster.servers() if word in Path(f"/proc/{pid}/cmdline").read_bytes()]


@pytest.mark.parametrize("fault", ["pause", pytest.param("kill", marks=BUG)])
def test_a_later_trigger_has_its_samples(configured, fault):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    for file in files.values():  # Ahead of a planned restart.
        file.write_text(file.read_text().replace("buffer_s = 6", "buffer_s = 7"))
    on_hosts(cluster, files, "abc", "down", "--keep-run")  # As stopping pluck.service does.

    # The supervisor is held, in place of its back-off of up to 5 s.
    resume_supervisor = cluster.fail("pause", "supervisor", pids=pids_with(cluster, b"supervise"))
    resume = cluster.fail(fault, "readouts", pids=pids_with(cluster, b"readout-"))
    on_hosts(cluster, files, "abc", "up", "--detach")
    resume_supervisor()
    if fault == "pause":
        resume()
    eventually(lambda: len(pids_with(cluster, b"readout-")) == 2, "the readout nodes")

    later = cluster.client([decision("later", now() + 2 * SECOND)], env={"PLUCK_CONFIG": str(files["a"])})
    (outcome,) = later.finish()
    with known_bug():
        assert outcome.result == "saved" and outcome.last["complete"]
