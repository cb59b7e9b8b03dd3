"""Servers that left a run running keep an absent readout host's configuration, whatever another one runs."""

import pytest

from checker.detector import SECOND
from harness.client import decision
from harness.waiting import now
from test_readout_hosts_that_boot_in_turn_agree_on_an_edit import SERVERS, Machines


@pytest.mark.parametrize("storage", [[], ["storage-3"]], ids=["readout-host", "data-host"])
def test_the_absent_hosts_samples_are_saved(configured, storage):
    hosts = {**SERVERS, "absent": ["readout-0", "monitor-0"], "restarted": ["readout-1", *storage]}
    machines = Machines(configured, hosts)
    cluster = machines.cluster
    cluster.start_run()
    machines.run(SERVERS, "down", "--keep-run")
    machines.run(["restarted"], "down")  # It finds no leader, so the run stays open.
    machines.edit()

    cluster.network.split(["absent"], cluster.network.others("absent"))
    machines.run(["restarted"], "up", "--detach")
    machines.run(SERVERS, "up", "--detach")
    cluster.network.heal()
    machines.assert_all_work_together()

    env = {"PLUCK_CONFIG": str(machines.files["a"])}
    (outcome,) = cluster.client([decision("later", now() + 2 * SECOND, modules=[0])], env=env).finish()
    assert outcome.result == "saved" and outcome.last["complete"]
