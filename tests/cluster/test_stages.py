"""Spare hosts come and go, and modules are installed, within a run (C7, C8)."""

import dataclasses
import json
from concurrent.futures import ThreadPoolExecutor

from checker.detector import SECOND, Detector
from harness import processes
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually, now

DETECTOR = Detector(modules=4, links_per_module=2, sample_period_ns=100_000, buffer_s=60)
LATE = ["readout-1", "builder-3", "storage-3"]
HOSTS = {**THREE_SERVERS, "detector": ["readout-0", "monitor-0"], "late": LATE}
FIRST = {"admission.max_wait_s": 20, "detector.installed": "0-1", "cluster.spare": ["late"]}


def up(cluster, *hosts):
    cluster.pluck("credentials")
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(lambda host: cluster.pluck("up", "--detach", "--host", host), hosts))
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())


def begin(configured):
    cluster = configured(hosts=HOSTS, detector=DETECTOR, settings=FIRST)
    up(cluster, "a", "b", "c", "detector")
    cluster.wait_until_healthy()
    cluster.start_run()
    return cluster


def apply(cluster, changes, expect=0):
    cluster.reconfigure(settings={**FIRST, **changes})
    return cluster.pluck("apply", expect=expect).stderr


def modules_of_all(cluster):
    (outcome,) = cluster.submit(decision(f"at {now()}", now() + SECOND // 10, modules="all"))
    assert outcome.last["complete"]
    return cluster.record(outcome)["modules"]


def running(cluster):
    return {name for name, node in cluster.nodes().items() if node["host"] == "late" and node["pid"]}


def test_a_detector_grows_onto_a_host_that_was_not_there(configured):
    cluster = begin(configured)
    assert modules_of_all(cluster) == [0, 1]
    status = cluster.status()
    assert sorted(status["spare"]) == sorted(LATE) and status["retired"] == []
    assert status["installed"] == "0-1"
    assert not {"links_excluded", "readout_silent"} & set(status["alarm_kinds"])
    assert json.loads(cluster.pluck("peek", "--json").stdout)["modules"] == [0, 1]
    assert "is not installed" in cluster.pluck("include", "--module", 2, expect=1).stderr
    assert "only grows" in apply(cluster, {"detector.installed": "0"}, expect=1)
    assert "out of cluster.spare too" in apply(cluster, {"detector.installed": "0-2"}, expect=1)

    advice = apply(cluster, {"detector.installed": "0-2", "cluster.spare": []})
    assert "on host late" in advice and "`pluck reinstate` for storage-3" in advice
    up(cluster, "late")
    cluster.pluck("reinstate", "storage-3")
    eventually(lambda: running(cluster) == {*LATE, "link-1"}, "the new host's nodes")
    cluster.wait_until_healthy()
    assert modules_of_all(cluster) == [0, 1]
    cluster.pluck("run", "roll")
    assert modules_of_all(cluster) == [0, 1, 2]
    cluster.pluck("run", "stop")
    assert cluster.verifies(1) and cluster.verifies(2)


def test_a_supervisor_starts_and_ends_its_spares_and_the_log_has_the_last_word(configured):
    cluster = begin(configured)
    up(cluster, "late")
    assert running(cluster) == set()
    cluster.pluck("reinstate", "storage-3")
    eventually(lambda: running(cluster) == {"storage-3"}, "the spare that is in service")
    apply(cluster, {"cluster.spare": []})
    eventually(lambda: running(cluster) == {*LATE, "link-1"}, "all of the host's nodes")
    assert "run `pluck retire storage-3`" in apply(cluster, {}, expect=1)
    assert "pluck exclude --link 0-3" in apply(cluster, {"cluster.spare": ["readout-0"]}, expect=1)

    apply(cluster, {"cluster.spare": []})
    cluster.wait_until_healthy()
    cluster.pluck("retire", "--yes", "storage-3")
    eventually(lambda: "Applied" in apply(cluster, {}, expect=None), "the drain")
    eventually(lambda: running(cluster) == {"link-1"}, "the end of the spares")
    assert modules_of_all(cluster) == [0, 1]
    assert "No spare" in cluster.pluck("retire", "--spare", "--yes").stdout


def test_the_installed_modules_stay_whole_when_each_gets_more_links(configured):
    cluster = configured(
        detector=DETECTOR, settings={"admission.max_wait_s": 20, "detector.installed": "0-1"}
    )
    cluster.up()
    cluster.down()
    cluster.reconfigure(detector=dataclasses.replace(DETECTOR, links_per_module=4))
    cluster.up()
    cluster.start_run()
    assert modules_of_all(cluster) == [0, 1]
    cluster.stop_run()
    assert cluster.pluck("livetime", "--run", 1).stdout.splitlines()[-1].startswith("Link 8-15 was excluded")


def test_retire_spare_frees_a_start_that_waits_and_names_no_idle_spare(configured):
    hosts = {**THREE_SERVERS, "gone": ["storage-3"], "idle": ["storage-4", "storage-5"]}
    cluster = configured(hosts=hosts, detector=DETECTOR, settings={"cluster.spare": ["idle"]})
    up(cluster, *THREE_SERVERS, "gone")
    cluster.wait_until_healthy()
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(lambda host: cluster.pluck("down", "--host", host), [*THREE_SERVERS, "gone"]))

    cluster.reconfigure(settings={"cluster.spare": ["idle", "gone"]})
    starts = [cluster.spawn("up", "--detach", "--host", host) for host in THREE_SERVERS]
    eventually(lambda: "waiting for storage-3\n" in cluster.pluck("status", expect=None).stdout, "the wait")
    eventually(
        lambda: cluster.pluck("retire", "--spare", "--yes", expect=None).returncode == 0, "the retirement"
    )
    for start in starts:
        start.wait(PATIENCE_S)
    cluster.wait_until_healthy()
    assert cluster.status()["spare"] == ["storage-3", "storage-4", "storage-5"]
