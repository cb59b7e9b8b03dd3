"""A data host leaves a run with `down --keep-run`. The rest later have a plain `down` and an edit."""

import pytest

from test_readout_hosts_that_boot_in_turn_agree_on_an_edit import SERVERS, Machines

REST = {**SERVERS, "stays": ["readout-0", "storage-3", "monitor-0"]}
HOSTS = {**REST, "leaves": ["readout-1", "storage-4"]}


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_leader_starts(configured, is_cut_off):
    machines = Machines(configured, HOSTS)
    cluster = machines.cluster
    cluster.start_run()
    machines.run(["leaves"], "down", "--keep-run")
    machines.run(REST, "down")
    machines.edit()
    machines.run(REST, "up", "--detach")

    if is_cut_off:
        cluster.network.split(["leaves"], list(REST))
    machines.run(["leaves"], "up", "--detach")
    cluster.network.heal()
    machines.assert_all_work_together()


def test_a_server_that_left_the_run_starts_between_two_data_hosts(configured):
    machines = Machines(configured, HOSTS)
    machines.cluster.start_run()
    machines.run("a", "down", "--keep-run")
    machines.run(HOSTS.keys() - {"a"}, "down")
    machines.edit()
    for hosts in (["stays"], "a", ["leaves"], "bc"):
        machines.run(hosts, "up", "--detach")
    machines.assert_all_work_together()
