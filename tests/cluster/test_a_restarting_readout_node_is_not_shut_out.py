"""Servers that restart in a run take no edit, though the readout processes are being restarted just then."""

from pathlib import Path

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts


def pids_with(cluster, word):
    return [pid for pid in cluster.servers() if word in Path(f"/proc/{pid}/cmdline").read_bytes()]


@pytest.mark.parametrize("fault", ["pause", "kill"])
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
    assert outcome.result == "saved" and outcome.last["complete"]


def test_a_silent_readout_host_is_not_taken_for_down_at_its_new_address(configured):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    for file in files.values():
        file.write_text(file.read_text().replace(cluster.layout.addresses()["detector"], "127.0.0.99"))
    on_hosts(cluster, files, "abc", "down", "--keep-run")
    cluster.fail("pause", "readouts", pids=pids_with(cluster, b"readout-"))
    assert all("differs" in each.stderr for each in on_hosts(cluster, files, "abc", "up", "--detach"))


def test_hosts_that_all_restart_in_a_run_go_on_together(configured):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    for hosts in (["detector"], "abc"):
        on_hosts(cluster, files, hosts, "down", "--keep-run")
    for file in files.values():
        file.write_text(file.read_text().replace("buffer_s = 6", "buffer_s = 7"))
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")

    def is_whole():
        statuses = cluster.objects("status", "-c", files["a"], expect=None)
        return any(each["leader"] and not each["not_answering"] for each in statuses)

    eventually(is_whole, "a leader that all nodes answer")


@pytest.mark.parametrize("remedy", ["pause", "down"])
def test_an_edit_holds_after_a_pause_or_a_plain_down(configured, remedy):
    cluster = configured(hosts=THREE_SERVERS, detector=Detector(modules=2, buffer_s=6))
    files = {host: machine(cluster, host) for host in THREE_SERVERS}
    on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    cluster.wait_until_healthy()
    cluster.start_run()
    if remedy == "pause":
        cluster.pluck("run", "pause")
    on_hosts(cluster, files, THREE_SERVERS, "down", "--keep-run")
    if remedy == "down":
        on_hosts(cluster, files, THREE_SERVERS, "down")
    for file in files.values():
        file.write_text(file.read_text().replace("buffer_s = 6", "buffer_s = 7"))
    assert not any(
        "differs" in each.stderr for each in on_hosts(cluster, files, THREE_SERVERS, "up", "--detach")
    )
