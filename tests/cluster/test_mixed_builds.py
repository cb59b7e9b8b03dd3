"""A cluster of the last release is upgraded node by node under load, and taken back.

If a change fails here, it has broken the upgrade: see docs/internals/formats.md.
"""

import pytest

from checker.detector import Detector
from harness import formats, processes
from harness.archivers import SHORT_VOLUMES, wait_until_archived
from harness.archives import folders
from harness.dumps import accepted, dump
from harness.last_release import THIS_VERSION, installed, last_release
from harness.processes import runs
from harness.waiting import now

# The buffer outlasts any one restart, so no record may have a gap.
DETECTOR = Detector(modules=4, links_per_module=2, sample_period_ns=100_000, buffer_s=60)
OTHERS = ("etcd", "builder", "storage", "archiver", "monitor")


def pid_of(cluster, name):
    """For an etcd node the cluster names etcd itself."""
    (pid,) = cluster.pids(name)
    return processes.parent_of(pid) if name.startswith("etcd") else pid


def replace(cluster, loads, program, names):
    for name in names:
        with installed(program):
            cluster.fail("kill", name, pids=[*{pid_of(cluster, name), *cluster.pids(name)}])()
        cluster.wait_until_healthy()
        assert runs(pid_of(cluster, name), program)
        for load in loads:
            load.flows()


def begin_dump(cluster, after_s):
    """The checker takes a line without `send` to be sent at its window's end, which a dump is not."""
    return accepted(cluster, {**dump(f"dump {len(cluster.clients)}", after_s), "send": now()})


def roll(cluster, loads, program):
    """The trigger nodes go first, so that a leader of each build works with the other's nodes."""
    leader = cluster.leader()
    replace(cluster, loads, program, [*sorted(set(cluster.names("trigger")) - {leader}), leader])
    dumps = [begin_dump(cluster, after_s=3)]
    replace(cluster, loads, program, cluster.names("readout"))
    dumps.append(begin_dump(cluster, after_s=1))
    replace(cluster, loads, program, cluster.names(*OTHERS))
    assert [outcome.result for client in dumps for outcome in client.finish()] == ["saved"] * 2
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {5}


@pytest.mark.parametrize("settings", [{}, SHORT_VOLUMES], ids=["plain", "archiving"])
def test_every_node_is_replaced_and_replaced_again(configured, settings):
    with installed(last_release()):
        cluster = configured(detector=DETECTOR, settings=settings)
        folders(cluster)
        cluster.up()
        cluster.start_run()
        old_clients = cluster.load(rate_hz=50, hosts=(None,), seed=1, reader=False)
    new_clients = cluster.load(rate_hz=50, hosts=(None,), seed=2)
    links = cluster.pids(*cluster.names("link"))

    with old_clients, new_clients:
        for program in (THIS_VERSION, last_release()):
            roll(cluster, (old_clients, new_clients), program)

    assert cluster.pids(*cluster.names("link")) == links and all(runs(pid, last_release()) for pid in links)
    cluster.check()
    for log in cluster.root.rglob("*.log"):
        assert "malformed or unexpected message" not in log.read_text(errors="replace"), log
    with installed(last_release()):
        if settings:
            wait_until_archived(cluster)
        cluster.down()
        cluster.up()
        assert cluster.verifies(1)
