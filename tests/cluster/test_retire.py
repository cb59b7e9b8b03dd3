"""An operator declares a node gone for good, and later replaces it."""

import os
import pty

import pytest

from harness.copies import assert_readable_without, destroy, fill
from harness.histories import start_hosts
from harness.layout import striped_hosts
from harness.waiting import eventually


def test_a_retired_storage_node_is_made_up_for_and_not_missed(running):
    cluster = running(storage=4)
    fill(cluster)
    cluster.kill("storage-1")
    destroy(cluster, "storage-1")
    cluster.pluck("retire", "storage-1", "--yes")
    cluster.wait_for_two_copies()
    status = cluster.status()
    assert (status["retired"], status["not_answering"]) == (["storage-1"], [])
    for name in ("storage-0", "storage-2", "storage-3"):
        assert_readable_without(cluster, name)
    cluster.check()

    cluster.down()
    cluster.up(restart=True)
    cluster.start_run()
    fill(cluster)
    cluster.check()
    assert not (cluster.folder("logs") / "storage-1.error").exists(), "it was started"


@pytest.mark.parametrize("name", ["storage-0", "etcd-0", "etcd-2"])
def test_retiring_frees_a_cold_start_and_a_replacement_takes_the_name(cluster, name):
    fill(cluster)
    cluster.check()
    cluster.down()
    destroy(cluster, name)
    assert f"pluck retire {name}" in cluster.pluck("up", "--detach", expect=1).stderr
    assert cluster.status()["leader"] is None
    cluster.pluck("retire", name, "--yes")
    cluster.wait_until_healthy()
    cluster.wait_for_two_copies()
    cluster.down()
    cluster.up()
    assert cluster.status()["retired"] == [name]
    cluster.start_run()
    fill(cluster)

    cluster.folder(name).unlink()
    cluster.pluck("reinstate", name)
    cluster.up()
    eventually(lambda: cluster.status()["retired"] == [], "the node to be back")
    cluster.wait_until_healthy()
    recover = cluster.fail("kill", name[:-1] + "1")
    fill(cluster)  # Which takes the replacement's vote, or its disk.
    recover()
    cluster.wait_until_healthy()
    cluster.check()


def test_one_more_storage_node_takes_the_place_of_one_of_two(running):
    cluster = running(storage=2)
    fill(cluster)
    assert "fewer than two" in cluster.pluck("retire", "storage-0", "--yes", expect=1).stderr
    cluster.check()
    cluster.down()
    destroy(cluster, "storage-0")
    cluster.reconfigure(storage=3)
    cluster.pluck("up", "--detach", "--no-restart", expect=1)
    cluster.pluck("retire", "storage-0", "--yes")
    cluster.wait_for_two_copies()
    assert_readable_without(cluster, "storage-1")
    cluster.check()


def test_a_storage_node_that_still_runs_hands_over_its_copies(cluster):
    fill(cluster)
    cluster.pluck("retire", "storage-2", "--yes")
    fill(cluster)
    cluster.wait_for_two_copies()
    cluster.kill("storage-2")
    assert_readable_without(cluster, "storage-0")
    cluster.check()


def test_retiring_takes_confirmation_and_a_fitting_node(cluster):
    def retire_on_terminal(typed):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, typed)
        done = cluster.pluck("retire", "storage-2", stdin=terminal, expect=None)
        os.close(keyboard)
        os.close(terminal)
        return done.returncode

    assert "The risk" in cluster.pluck("retire", "storage-2", expect=2).stderr
    assert retire_on_terminal(b"yes\n") == 1
    for name in ("builder-0", "storage-9"):
        cluster.pluck("retire", name, "--yes", expect=2)
    assert "not gone" in cluster.pluck("retire", "etcd-1", "--yes", expect=1).stderr
    assert cluster.status()["retired"] == []
    assert retire_on_terminal(b"storage-2\n") == 0
    assert cluster.status()["retired"] == ["storage-2"]
    cluster.kill("etcd-0", "etcd-1")
    assert "two members" in cluster.pluck("retire", "etcd-1", "--yes", expect=1).stderr


def test_one_command_that_the_alarm_names_retires_a_dead_control_host(running):
    """The alarm comes after 30 s, until which the cluster counts as starting."""
    cluster = running(hosts=striped_hosts(2))
    fill(cluster)
    cluster.down()
    start_hosts(cluster, [host for host in cluster.layout.hosts if host != "control2"])
    advice = "`pluck retire etcd-2 storage-4` if all of control2 is"
    eventually(lambda: any(advice in alarm for alarm in cluster.alarms_of("etcd-0")), "the advice")
    cluster.pluck("retire", "storage-4", "etcd-2", "--yes")
    eventually(lambda: cluster.status()["leader"], "a leader")
    assert sorted(cluster.status()["retired"]) == ["etcd-2", "storage-4"]
