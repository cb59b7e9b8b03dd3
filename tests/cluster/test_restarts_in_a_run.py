"""What is restarted while the others run comes back as they know it, whatever has changed on its disk."""

import os
import shutil

import harness.cluster
from checker.detector import MS
from harness.client import decision
from harness.layout import THREE_SERVERS
from harness.waiting import now


def assert_takes_complete_records(cluster):
    (outcome,) = cluster.submit(decision("after", now() + 200 * MS, modules="all"))
    assert cluster.record(outcome)["complete"]


def test_a_node_restarts_as_its_supervisors_version_after_the_program_is_replaced(
    running, tmp_path, monkeypatch
):
    built, installed = harness.cluster.BINARY, tmp_path / "pluck"
    shutil.copy(built, installed)
    monkeypatch.setattr(harness.cluster, "BINARY", installed)
    cluster = running(restart=True)
    first_version = installed.stat().st_ino
    installed.unlink()
    shutil.copy(built, installed)
    cluster.kill("readout-0")
    cluster.wait_until_healthy()
    (pid,) = cluster.pids("readout-0")
    assert os.stat(f"/proc/{pid}/exe").st_ino == first_version
    assert_takes_complete_records(cluster)


def test_a_host_that_is_restarted_in_a_run_keeps_the_address_that_the_others_know(running):
    cluster = running(hosts=THREE_SERVERS)
    own = cluster.root / "detector" / "pluck.toml"
    shutil.copytree(cluster.root / "state" / "credentials", own.parent / "state" / "credentials")
    address, text = cluster.layout.addresses()["detector"], cluster.config.read_text()
    cluster.pluck("down", "--keep-run", "--host", "detector")
    for used in (address, "127.0.0.99"):
        own.write_text(text.replace(address, used))
        cluster.pluck("down", "--keep-run", "--host", "detector", "-c", own)
        cluster.pluck("up", "--detach", "--host", "detector", "-c", own)
        nodes = {node["name"]: node for node in cluster.objects("nodes", "-c", own)}
        assert nodes["readout-0"]["address"] == address
    cluster.wait_until_healthy()
    assert_takes_complete_records(cluster)
