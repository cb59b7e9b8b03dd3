"""Hosts restart with an edited file. None takes it while a run may be open, and all end up with one file."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import SECOND
from harness import processes
from harness.client import decision
from harness.edits import HOSTS, SERVERS, Machines, machine
from harness.histories import wait_for_the_notes
from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually, now, within

KEEP_RUN = ("down", "--keep-run")  # As stopping pluck.service does.


NEW_HOSTS = {
    "readout": {"detector": ["readout-0", "monitor-0"], "new": ["readout-1"]},
    "storage": {"new": ["storage-3"]},
}


def leave_unsaved_triggers(machines):
    """The servers go down under a stream of triggers. Returns the keys of those that were accepted."""
    client = machines.client(host="detector")
    client.feed(decision("before", now() + 3 * SECOND, send=now()))
    client.wait_for("accepted")
    with ThreadPoolExecutor() as pool:
        downs = pool.submit(machines.run, SERVERS, *KEEP_RUN)  # It waits only for the triggers so far.
        time.sleep(1.5)
        client.feed(decision("during", now() + 6 * SECOND, send=now(), modules="all"))
        eventually(lambda: len(client.heard("accepted")) == 2, "the second trigger")
        while not downs.done():
            client.feed(decision(f"key{now()}", now() + SECOND, send=now()))
            time.sleep(0.05)
        downs.result()
    return {event["key"] for event in client.heard("accepted")}


@pytest.mark.parametrize(
    "fault, new_host", [(None, "storage"), ("pause", "readout"), ("pause", None), ("kill", None)]
)
def test_servers_that_restart_in_a_run_do_not_shut_the_readout_host_out(configured, fault, new_host):
    machines = Machines(
        configured, THREE_SERVERS, buffer_s=30 if new_host == "readout" else 6, isolated=False
    )
    cluster = machines.cluster
    cluster.start_run()
    if new_host:
        cluster.reconfigure(hosts={**THREE_SERVERS, **NEW_HOSTS[new_host]})
        for file in machines.files.values():
            file.write_text(cluster.config.read_text())
        machines.files["new"] = machine(cluster, "new")
    else:
        machines.edit()
    accepted = leave_unsaved_triggers(machines)
    supervisor, readouts = machines.pids_with(b"supervise"), machines.pids_with(b"readout-")
    if new_host:
        machines.run(["new"], "up", "--detach")
    if fault:
        # The supervisor is held, in place of its back-off of up to 5 s.
        resume_supervisor = cluster.fail("pause", "supervisor", pids=supervisor)
        resume = cluster.fail(fault, "readouts", pids=readouts)
        machines.assert_refuse(SERVERS)
        resume_supervisor()
        if fault == "pause":
            resume()
        eventually(lambda: len(machines.pids_with(b"readout-")) >= 2, "the readout nodes")
    for hosts in ("ab", "c"):
        assert all("differs" in each.stderr for each in machines.run(hosts, "up", "--detach"))

    def records():
        listed = cluster.objects("list", "--run", 1, "-c", machines.files["a"], expect=None)
        found = [record for record in listed if record["key"] in accepted]
        return len(found) == len(accepted) and found

    assert all(record["complete"] for record in eventually(records, "the records"))
    machines.assert_saves_all_modules()


def test_a_silent_readout_host_is_not_taken_for_down_at_its_new_address(configured):
    machines = Machines(configured, THREE_SERVERS, isolated=False)
    cluster = machines.cluster
    cluster.start_run()
    for file in machines.files.values():
        file.write_text(file.read_text().replace(cluster.layout.addresses()["detector"], "127.0.0.99"))
    machines.run(SERVERS, *KEEP_RUN)
    cluster.fail("pause", "readouts", pids=machines.pids_with(b"readout-"))
    machines.assert_refuse(SERVERS)


def test_a_server_that_left_the_run_starts_between_two_data_hosts(configured):
    machines = Machines(configured)
    machines.cluster.start_run()
    machines.run("a", *KEEP_RUN)
    machines.run(HOSTS.keys() - {"a"}, "down")
    machines.edit()
    machines.run(["early"], "up", "--detach")
    machines.assert_refuse("a")
    machines.run("a", "down")
    for hosts in ("a", ["late"], "bc"):
        machines.run(hosts, "up", "--detach")
    machines.assert_all_work_together(with_the_file=True)


def test_a_readout_host_that_runs_the_file_does_not_make_the_servers_take_it(configured):
    machines = Machines(configured, {**SERVERS, "stays": ["readout-0", "monitor-0"], "new": ["readout-1"]})
    cluster = machines.cluster
    cluster.start_run()
    machines.run(SERVERS, *KEEP_RUN)
    machines.run(["new"], "down")  # It finds no leader, so the run stays open.
    machines.edit()
    cluster.network.split(["stays"], cluster.network.others("stays"))
    machines.run(["new"], "up", "--detach")
    machines.assert_refuse(SERVERS)
    cluster.network.heal()
    machines.run(SERVERS, "up", "--detach")
    machines.assert_all_work_together()
    machines.assert_saves_all_modules()


@pytest.mark.parametrize("remedy", ["undo", "down"])
def test_all_hosts_restart_in_a_run_and_follow_the_refusals_advice(configured, remedy):
    machines = Machines(configured)
    machines.cluster.start_run()
    machines.run(["early", "late"], *KEEP_RUN)
    machines.run("ab", *KEEP_RUN)
    machines.run("c", *KEEP_RUN, "--timeout", 1)  # Without a leader.
    machines.edit()
    machines.assert_refuse(HOSTS)
    assert "a run is still open" in machines.run("a", "node", "trigger-0", expect=1)[0].stderr
    assert not machines.cluster.servers()

    if remedy == "undo":
        machines.undo()
    else:
        machines.run(HOSTS, "down")
    machines.run(HOSTS, "up", "--detach")
    machines.assert_all_work_together(with_the_file=True)
    machines.assert_saves_all_modules()


def test_a_data_host_that_left_the_run_is_not_left_alone_with_the_old_file(configured):
    machines = Machines(configured)
    cluster, rest = machines.cluster, HOSTS.keys() - {"early", "late"}
    cluster.start_run()
    machines.run(["early", "late"], *KEEP_RUN)
    machines.run(rest, "down")
    machines.edit()
    machines.run(rest, "up", "--detach")  # They wait for the storage node of "early".
    machines.assert_refuse(["early"])
    machines.run(["early"], "down")
    machines.run(["early"], "up", "--detach")
    eventually(lambda: cluster.objects("status", "-c", machines.files["a"])[0]["leader"], "a leader")
    machines.run(["late"], "up", "--detach")  # The leader's word is enough.
    machines.assert_all_work_together(with_the_file=True)


@pytest.mark.parametrize("run", ["none", "paused"])
def test_without_a_run_that_takes_triggers_hosts_take_the_edit_in_any_order(configured, run):
    machines = Machines(configured)
    cluster = machines.cluster
    if run == "paused":
        cluster.start_run()
        cluster.pluck("run", "pause")
    machines.run(HOSTS, *KEEP_RUN, "--timeout", 1)
    machines.edit()

    cluster.network.split(["late"], ["early"])
    command = ("up", "--detach", "--host", "early", "-c", machines.files["early"])
    early = cluster.spawn(*command, host="early", stderr=subprocess.PIPE)
    eventually(lambda: list(machines.files["early"].parent.glob("state/in-force/*.copy")), "its choice")
    early.send_signal(signal.SIGSTOP)
    cluster.network.heal()
    machines.run([*SERVERS, "late"], "up", "--detach")
    early.send_signal(signal.SIGCONT)
    early.communicate(timeout=PATIENCE_S)
    machines.assert_all_work_together(with_the_file=True)


@open_bug(1208, "two data hosts that both missed an edit in a run wait for each other")
def test_two_readout_hosts_that_lost_power_in_a_run_take_the_edit(configured):
    machines = Machines(configured, isolated=False)
    cluster = machines.cluster
    cluster.start_run()
    wait_for_the_notes(cluster)
    for host in ("early", "late"):
        processes.kill(machines.pids_with(bytes(machines.files[host].parent) + b"/"))
    machines.run(SERVERS, "down", "--force", "--timeout", 2)
    machines.edit()
    for hosts in (SERVERS, ["early", "late"]):
        machines.run(hosts, "up", "--detach")

    def all_answer():
        statuses = cluster.objects("status", "-c", machines.files["a"], expect=None)
        return any(status["leader"] and not status["not_answering"] for status in statuses)

    work_together = within(cluster.allow(8), all_answer)
    with known_bug():
        assert work_together


def test_a_server_that_lost_power_in_a_run_takes_the_edit_only_after_the_readout_host(configured):
    machines = Machines(configured, THREE_SERVERS, isolated=False)
    cluster = machines.cluster
    cluster.start_run()
    wait_for_the_notes(cluster)
    processes.kill(machines.pids_with(bytes(machines.files["c"].parent) + b"/"))
    cluster.leader()
    machines.run(["detector"], "down")
    machines.run("ab", "down")
    machines.edit()
    for hosts in ("ab", "c"):
        machines.run(hosts, "up", "--detach")
    time.sleep(5)  # For all that "c" knows, the silent host still has accepted triggers' samples.
    assert not cluster.objects("status", "-c", machines.files["a"], expect=None)[0]["leader"]
    machines.run(["detector"], "up", "--detach")
    machines.assert_all_work_together(with_the_file=True)
