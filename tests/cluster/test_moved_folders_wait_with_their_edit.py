"""A start that puts an edit off does not run in the storage folders that the edit leaves."""

import shutil

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.edits import SERVERS, Machines
from harness.layout import THREE_SERVERS
from harness.waiting import now


def servers_down_after_a_record(configured):
    machines = Machines(configured, THREE_SERVERS)
    cluster = machines.cluster
    cluster.start_run()
    env = {"PLUCK_CONFIG": str(machines.files["a"])}
    (outcome,) = cluster.client([decision("old", now() + SECOND)], env=env).finish()
    assert outcome.result == "saved"
    machines.run(SERVERS, "down")  # The readout host runs on, so the edit must wait.
    return machines, cluster


def assert_the_advice_keeps_the_record(machines):
    machines.run(THREE_SERVERS, "down")
    machines.run(THREE_SERVERS, "up", "--detach")
    machines.assert_all_work_together()
    assert machines.cluster.objects("list", "--run", 1, "--key", "old", "-c", machines.files["a"])


@pytest.mark.parametrize("carry", [shutil.move, shutil.copytree])
def test_up_refuses_and_its_advice_keeps_the_records(configured, carry):
    machines, cluster = servers_down_after_a_record(configured)
    cluster.reconfigure(dirs=dict.fromkeys(SERVERS, "disk"), detector=Detector(modules=2, buffer_s=4))
    for file in machines.files.values():
        file.write_text(cluster.config.read_text())
    for number, host in enumerate(SERVERS):
        (cluster.root / host / "disk").mkdir()
        carry(*(cluster.root / host / place / f"storage-{number}" for place in ("state", "disk")))
    for refusal in machines.run(SERVERS, "up", "--detach", expect=2):
        assert "disk/storage-" in refusal.stderr and "`pluck down` on every host" in refusal.stderr
    assert_the_advice_keeps_the_record(machines)


def test_up_refuses_if_the_folders_have_gone_to_other_hosts(configured):
    machines, cluster = servers_down_after_a_record(configured)
    hosts = {host: list(nodes) for host, nodes in THREE_SERVERS.items()}
    for number, (old, new) in enumerate(zip("abc", "bca")):
        name = f"storage-{number}"
        hosts[old].remove(name)
        hosts[new].append(name)
        shutil.move(cluster.root / old / "state" / name, cluster.root / new / "state")
    cluster.reconfigure(hosts=hosts)
    for file in machines.files.values():
        file.write_text(cluster.config.read_text())
    for refusal in machines.run(SERVERS, "up", "--detach", expect=2):
        assert "the emptied" in refusal.stderr and "`pluck down` on every host" in refusal.stderr
    assert_the_advice_keeps_the_record(machines)
