"""Settings and versions change within a run, while the link processes and the rings stay (C3, C6)."""

import os
import signal
import subprocess

import pytest

from checker.detector import Detector
from harness import formats, processes
from harness.cluster import json_lines
from harness.dumps import accepted, dump
from harness.histories import SMALL, Machines
from harness.last_release import THIS_VERSION, installed, last_release
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually

# The buffer outlasts any one restart, so no record may have a gap.
DETECTOR = Detector(modules=4, links_per_module=2, sample_period_ns=100_000, buffer_s=60)
PATIENT = {"admission.max_wait_s": 20}
CREDIT = {"cluster.credit_bytes": 500_000}
TRIGGERS = {"trigger-0", "trigger-1", "trigger-2"}


def pids_by_name(cluster):
    """Of each node's own process, whichever folder it has."""
    words = {pid: processes.arguments_of(pid) for pid in cluster.servers()}
    return {each[2]: pid for pid, each in words.items() if each[1:2] == ["node"]}


def restarted_since(cluster, before):
    return {name for name, pid in pids_by_name(cluster).items() if before.get(name) != pid}


def versions(cluster):
    return {node["version"] for node in cluster.nodes().values() if node["port"]}


def install(program, path):
    """As a package manager does it. The debugging symbols would fill the disk."""
    subprocess.run(["strip", "--strip-debug", "-o", path.with_suffix(".new"), program], check=True)
    path.with_suffix(".new").rename(path)


def test_apply_restarts_the_nodes_that_read_a_key_and_a_host_that_was_off_catches_up(configured):
    cluster = configured(hosts={**THREE_SERVERS, "off": ["builder-3"]}, detector=DETECTOR, settings=PATIENT)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    supervisor = processes.parent_of(builder := pids_by_name(cluster)["builder-3"])
    processes.kill([supervisor, builder])
    before = pids_by_name(cluster)

    with cluster.load(rate_hz=50, hosts=(None,)) as load:
        cluster.reconfigure(settings={**PATIENT, **CREDIT, "admission.shares.beam": 0.2})
        assert "No answer came from builder-3" in cluster.pluck("apply").stderr
        load.flows()

    assert restarted_since(cluster, before) == TRIGGERS | {"builder-0", "builder-1", "builder-2", "monitor-0"}
    assert "beam" in cluster.pluck("livetime").stdout
    machines.start(["off"])
    cluster.wait_until_healthy()
    assert cluster.status()["stale"] == [] and cluster.status()["run"] == 1
    cluster.check()


@pytest.mark.parametrize("foreground", [False, True], ids=["detached", "foreground"])
def test_a_cluster_of_the_last_release_is_upgraded_and_taken_back(configured, foreground):
    cluster = configured(detector=DETECTOR, settings=PATIENT)
    install(last_release(), program := cluster.root / "pluck")
    with installed(program):
        service = cluster.spawn("up") if foreground else cluster.up(restart=True)
        cluster.wait_until_healthy()
        cluster.start_run()
    links = cluster.pids(*cluster.names("link"))
    (old,) = versions(cluster)

    with cluster.load(rate_hz=50, hosts=(None,)) as load:
        for release in (THIS_VERSION, last_release()):
            before = pids_by_name(cluster)
            install(release, program)
            assert "run `pluck up --detach` first" in cluster.pluck("restart").stderr
            with installed(program):
                cluster.pluck("up", "--detach")
            stale = set(before) - set(cluster.names("link"))
            eventually(lambda: set(cluster.status()["stale"]) == stale, "the supervisor to be replaced")
            assert restarted_since(cluster, before) == set()

            assert {line["name"] for line in cluster.objects("restart", "--here")} == stale
            assert restarted_since(cluster, before) == stale and cluster.status()["stale"] == []
            assert (versions(cluster) == {old}) == (release == last_release()) and len(versions(cluster)) == 1
            load.flows()

    assert cluster.pids(*cluster.names("link")) == links
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {5}
    assert not service or service.poll() is None
    cluster.check()


def test_up_in_the_foreground_becomes_only_a_program_that_can_go_on_from_it(configured):
    cluster = configured(**SMALL)
    install(THIS_VERSION, program := cluster.root / "pluck")
    with installed(program):
        service = cluster.spawn("up")
    cluster.wait_until_healthy()
    nodes = pids_by_name(cluster)

    def supervisors():
        return [pid for pid in cluster.servers() if "supervise" in processes.arguments_of(pid)]

    def change_to(release):
        install(release, program)
        with installed(program):
            cluster.pluck("up", "--detach")
        eventually(lambda: [processes.runs(pid, program) for pid in supervisors()] == [True], "a supervisor")
        assert processes.parent_of(*supervisors()) == service.pid and pids_by_name(cluster) == nodes
        return processes.runs(service.pid, program)

    assert not change_to(last_release())
    assert change_to(THIS_VERSION)
    service.terminate()
    assert service.wait(PATIENCE_S) == 0 and cluster.servers() == []


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file over the node's list of control groups")
def test_a_node_in_a_unit_of_its_own_exits_so_that_the_unit_starts_it_again(running):
    cluster = running(**SMALL)
    install(THIS_VERSION, program := cluster.root / "pluck")
    (groups := cluster.root / "cgroup").write_text("0::/system.slice/pluck-node@monitor-0.service\n")
    enter = f'exec unshare -m sh -c \'mount --bind {groups} /proc/$$/cgroup && exec {program} "$@"\' - "$@"'
    (unit := cluster.root / "unit").write_text(f"#!/bin/sh\n{enter}\n")
    unit.chmod(0o755)

    def start_unit():
        with installed(unit):
            return cluster.spawn("node", "monitor-0")

    monitor = pids_by_name(cluster)["monitor-0"]
    processes.kill([processes.parent_of(monitor), monitor])
    node = start_unit()
    cluster.wait_until_healthy()
    cluster.reconfigure(settings={"admission.dump_s": 5})
    for command in ("apply", "restart"):
        operator = cluster.spawn(command)
        assert node.wait(PATIENCE_S) == 1
        node = start_unit()
        assert operator.wait(PATIENCE_S) == 0 and cluster.status()["stale"] == []
        install(THIS_VERSION, program)
        assert cluster.status()["stale"] == ["monitor-0"]

    install(last_release(), program)
    assert "the cluster has format 6" in cluster.pluck("restart", expect=1).stderr
    assert node.poll() is None


def test_a_restart_halts_at_a_node_that_ends_again(running):
    cluster = running(restart=True, detector=DETECTOR)
    cluster.reconfigure(settings=CREDIT)
    cluster.pluck("apply", "--no-restart")
    before = pids_by_name(cluster)
    # The builders wait for each other while one is silent.
    resume = cluster.pause("builder-1")
    operator = cluster.spawn("restart", stderr=subprocess.PIPE)
    assert b"monitor-0 on host localhost is back" in operator.stderr.readline()
    cluster.kill("monitor-0")
    assert b"monitor-0 has ended again" in operator.stderr.read() and operator.wait() == 1
    resume()
    assert restarted_since(cluster, before) == {"monitor-0"}


def test_a_restart_halts_at_a_node_that_fails_and_goes_on_when_it_is_repeated(running):
    cluster = running(restart=True, detector=DETECTOR)
    cluster.reconfigure(settings=CREDIT)
    cluster.pluck("apply", "--no-restart")
    assert cluster.status()["stale"] == ["builder-0", "builder-1", "monitor-0"]
    assert "a change of cluster.credit_bytes; run `pluck restart`" in cluster.pluck("check").stdout
    before = pids_by_name(cluster)
    cluster.wipe("builder-0")
    cluster.folder("builder-0").write_text("a file where its folder should be")

    assert (
        "builder-0 does not answer after its restart: cannot create"
        in cluster.pluck("restart", expect=1).stderr
    )
    again = cluster.pluck("restart", "--timeout", 1, expect=1)
    assert "builder-1 is needed while builder-0 does not answer" in again.stderr
    assert pids_by_name(cluster)["builder-1"] == before["builder-1"]

    cluster.folder("builder-0").unlink()
    cluster.pluck("apply")
    assert cluster.status()["stale"] == []


def test_two_operators_wait_for_a_dump_and_one_of_them_gives_up(running):
    cluster = running(restart=True, detector=DETECTOR)
    cluster.reconfigure(settings=PATIENT)
    cluster.pluck("apply", "--no-restart")
    before = pids_by_name(cluster)
    dumping = accepted(cluster, dump("dump", after_s=2))
    resume = cluster.pause("readout-1")
    operators = [cluster.spawn("restart", stderr=subprocess.PIPE) for _ in range(3)]
    assert all(b"a dump is not saved yet" in each.stderr.readline() for each in operators)
    operators.pop().send_signal(signal.SIGINT)
    assert restarted_since(cluster, before) == set()

    resume()
    assert [each.wait(PATIENCE_S) for each in operators] == [0, 0]
    assert [outcome.last["complete"] for outcome in dumping.finish()] == [True]
    cluster.wait_until_healthy()
    assert restarted_since(cluster, before) == TRIGGERS and cluster.status()["stale"] == []


def test_restarts_on_all_hosts_at_once_keep_the_quorum_of_etcd(running):
    hosts = {**THREE_SERVERS, "detector": ["readout-0"], "web": ["monitor-0"]}
    cluster = running(restart=True, hosts=hosts, detector=DETECTOR, settings={"cluster.format": 5})
    cluster.reconfigure(settings={"cluster.format": 6})
    cluster.pluck("apply", "--no-restart")
    operators = [cluster.spawn("restart", "--here", "--host", host) for host in hosts]
    assert [each.wait(PATIENCE_S) for each in operators] == [0] * len(hosts)
    assert formats.spoken(cluster) == {6}
    for log in cluster.root.glob("state/logs/etcd-?.log"):
        assert "founding" not in log.read_text().partition("is stale")[2]


def test_finders_come_and_go_with_their_table(running):
    cluster = running(restart=True, detector=DETECTOR)
    finders = {"finder-0", "finder-1"}
    for settings in ({"hits.threshold": 100}, {"hits.threshold": 200}):
        before = pids_by_name(cluster)
        cluster.reconfigure(settings=settings)
        cluster.pluck("apply")
        assert restarted_since(cluster, before) == finders | {"monitor-0"}
        assert [cluster.status()[key] for key in ("stale", "not_answering")] == [[], []]
    before = pids_by_name(cluster)
    cluster.reconfigure(settings={})
    cluster.pluck("apply")
    eventually(lambda: set(pids_by_name(cluster)) == set(before) - finders, "the finders to end")
    assert restarted_since(cluster, before) == {"monitor-0"}


def test_no_node_ends_that_nothing_would_start_again(running):
    cluster = running(**SMALL)
    before = pids_by_name(cluster)
    cluster.reconfigure(settings=CREDIT)
    errors = cluster.pluck("apply", expect=1).stderr
    assert "the file is in force" in errors and "repeat `pluck up` there without it" in errors
    processes.kill([processes.parent_of(before["builder-0"])])
    assert "has no supervisor; run `pluck up` there" in cluster.pluck("restart", expect=1).stderr
    assert pids_by_name(cluster) == before

    cluster.up(restart=True)
    cluster.pluck("restart")
    assert restarted_since(cluster, before) == {"builder-0", "monitor-0"}


def test_apply_tells_the_cost_of_any_other_change_and_the_links_that_would_move(running):
    quota = "cluster.storage_quota_bytes"
    cluster = running(hosts=THREE_SERVERS, detector=DETECTOR, settings={quota: 10**9})
    hosts = {**THREE_SERVERS, "detector": ["readout-0", "monitor-0"], "more": ["readout-1"]}
    cluster.reconfigure(hosts=hosts, settings={quota: 10**8, "cluster.layout": "striped", **CREDIT})
    done = cluster.pluck("apply", "--json", expect=1)
    lines = {line.pop("key"): line for line in json_lines(done)}
    assert lines["host of links 1, 3, 5, 7"] == {
        "in_force": "detector",
        "file": "more",
        "needs_restart": True,
    }
    assert lines[quota]["needs_restart"] and not lines["cluster.credit_bytes"]["needs_restart"]
    assert "the 60 s before it can no longer be read. 4 links would move" in done.stderr
    assert cluster.status()["stale"] == []
