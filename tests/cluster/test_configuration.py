"""The file is a proposal: what is in force stays so until `pluck apply`, or an `up` after a `down`."""

import re
import shutil

import pytest

from harness.cluster import json_lines
from harness.edits import assert_all_modules_are_saved, min_charge_is_nine
from harness.layout import THREE_SERVERS
from harness.waiting import eventually

OWN_FOLDERS = {host: f"disk-{host}" for host in "abc"}


def edit(cluster, old, new):
    text = cluster.config.read_text()
    assert old in text
    cluster.config.write_text(text.replace(old, new))


def ports(cluster, *options):
    return {node["name"]: node["port"] for node in cluster.objects("nodes", *options)}


def hosts(cluster):
    return {name: node["host"] for name, node in cluster.nodes().items()}


def count_and_rotate_hosts(cluster):
    """Counts the nodes where the tables listed their numbers. The result rotates the tables."""
    head, *tables = re.sub(r"\[0, 1\]", "2", re.sub(r"\[\d\]", "1", cluster.config.read_text())).split(
        "[[host]]"
    )
    cluster.config.write_text("[[host]]".join([head, *tables]))
    return lambda: cluster.config.write_text("[[host]]".join([head, *tables[1:3], tables[0], *tables[3:]]))


def take_a_run(cluster):
    cluster.up()
    cluster.start_run()
    assert_all_modules_are_saved(cluster, "first")
    cluster.down()


def test_reordered_hosts_keep_their_nodes_and_data(configured):
    cluster = configured(hosts=THREE_SERVERS, dirs=OWN_FOLDERS)
    rotate = count_and_rotate_hosts(cluster)
    before = hosts(cluster)
    take_a_run(cluster)
    rotate()
    cluster.up()
    assert cluster.start_run() == 2
    assert hosts(cluster) == before
    cluster.check()


def test_hosts_that_are_reordered_with_no_copy_to_go_by_are_refused(configured):
    cluster = configured(hosts=THREE_SERVERS, dirs=OWN_FOLDERS)
    rotate = count_and_rotate_hosts(cluster)
    take_a_run(cluster)
    shutil.rmtree(cluster.root / "state")
    rotate()
    assert "storage = [0]" in cluster.pluck("up", "--detach", "--host", "a", expect=2).stderr
    assert "disk-a/storage-0" in cluster.pluck("check", "--host", "a", expect=1).stdout
    assert cluster.servers() == []


@pytest.mark.parametrize(
    "old, new, cause",
    [("storage = 3", "storage = 2", "storage-2"), ('"disk-a"', '"other"', "disk-a/storage-0")],
)
def test_a_file_that_would_leave_a_storage_folder_behind_is_refused(configured, old, new, cause):
    cluster = configured(**({} if "storage" in old else {"hosts": THREE_SERVERS, "dirs": OWN_FOLDERS}))
    take_a_run(cluster)
    edit(cluster, old, new)
    assert (
        cause
        in cluster.pluck(
            "up", "--detach", "--host", cluster.layout.host_of("storage-0") or "localhost", expect=2
        ).stderr
    )
    edit(cluster, new, old)
    cluster.up()
    cluster.check()


def test_no_leader_starts_without_a_storage_node_that_the_log_names(configured):
    cluster = configured(storage=4)
    take_a_run(cluster)
    cluster.folder("storage-3").rename(cluster.root / "elsewhere")
    cluster.reconfigure(storage=3)
    cluster.pluck("up", "--detach", "--timeout", 0, expect=1)
    cause = "storage-3, which the log names"
    eventually(lambda: cause in cluster.pluck("status", expect=None).stdout, "the cause to be named")


def test_one_more_builder_moves_no_port_and_a_client_machine_finds_them(configured):
    cluster = configured()
    before = ports(cluster)
    assert before["storage-0"] == cluster.layout.base_port + 18
    take_a_run(cluster)
    cluster.reconfigure(builders=3)
    cluster.up()
    after = ports(cluster)
    assert after == {**before, "builder-2": max(filter(None, before.values())) + 1}

    client = cluster.root / "client"
    shutil.copytree(cluster.root / "state" / "credentials", client / "state" / "credentials")
    file = shutil.copy(cluster.config, client)
    assert ports(cluster, "-c", file) == after
    assert cluster.objects("get", "--run", 1, 1, "-c", file) == cluster.objects("get", "--run", 1, 1)


def test_a_new_host_that_starts_first_takes_up_the_cluster_s_ports(configured):
    cluster = configured(hosts=THREE_SERVERS)
    take_a_run(cluster)
    cluster.reconfigure(hosts={**THREE_SERVERS, "new": ["builder-3"]})
    machine = cluster.root / "new"
    shutil.copytree(cluster.root / "state" / "credentials", machine / "state" / "credentials")
    cluster.pluck("up", "--detach", "--host", "new", "-c", shutil.copy(cluster.config, machine))
    for host in THREE_SERVERS:
        cluster.pluck("up", "--detach", "--host", host)
    cluster.wait_until_healthy()
    assert ports(cluster, "-c", machine / "pluck.toml") == ports(cluster)


@pytest.mark.parametrize(
    "old, new",
    [("builders = 2", "builders = 3"), ("[cluster]", "[clus"), ('"state"', '"other"')],
    ids=["more builders", "half edited", "another folder"],
)
def test_nodes_and_commands_ignore_an_edit_of_the_file(running, old, new):
    cluster = running(restart=True)
    assert cluster.status().get("file_differs") is None
    (pid,) = cluster.pids("readout-0")
    edit(cluster, old, new)
    cluster.fail("kill", "readout-0", pids=[pid])
    assert cluster.status()["leader"]
    assert_all_modules_are_saved(cluster, "after")
    assert "differs from the configuration in force" in cluster.status()["file_differs"]
    for command in ("status", "check"):
        assert "differs from the configuration in force" in cluster.pluck(command).stdout
    cluster.check()


def test_a_power_cut_does_not_apply_the_file_and_down_does(cluster):
    cluster.reconfigure(builders=3)
    cluster.kill_everything()
    cluster.lose_memory()
    assert "cluster.builders" in cluster.pluck("up", "--detach").stderr
    assert "builder-2" not in cluster.nodes()
    cluster.down()
    cluster.up()
    assert cluster.nodes()["builder-2"]["pid"]
    assert cluster.status()["file_differs"] is None


def test_a_host_that_restarts_on_an_edited_file_rejoins_with_what_is_in_force(configured):
    cluster = configured(hosts={**THREE_SERVERS, "own": ["builder-3"]})
    cluster.pluck("credentials")
    machine = cluster.root / "own"
    shutil.copytree(cluster.root / "state", machine / "state")
    own = ("--host", "own", "-c", shutil.copy(cluster.config, machine))
    for host in THREE_SERVERS:
        cluster.pluck("up", "--detach", "--host", host)
    cluster.pluck("up", "--detach", *own)
    cluster.wait_until_healthy()
    cluster.pluck("down", "--keep-run", *own)
    (machine / "pluck.toml").write_text(
        re.sub(r"buffer_s = .*", "buffer_s = 1.5", cluster.config.read_text())
    )
    assert "detector.buffer_s" in cluster.pluck("up", "--detach", *own).stderr
    cluster.wait_until_healthy()


def restart_trigger_nodes(cluster):
    cluster.kill(*cluster.names("trigger"))()
    cluster.wait_until_healthy()


def test_the_selection_changes_only_when_it_is_applied_and_at_a_run_boundary(cluster):
    cluster.reconfigure(settings={"selection.min_charge": 9})
    restart_trigger_nodes(cluster)
    cluster.pluck("run", "roll")
    assert not min_charge_is_nine(cluster)

    assert cluster.objects("apply", "--dry-run") == [
        {"key": "selection.min_charge", "in_force": "0", "file": "9", "needs_restart": False}
    ]
    assert "selection.min_charge: 0 -> 9" in cluster.pluck("apply").stdout
    assert not min_charge_is_nine(cluster)
    assert cluster.status()["file_differs"] is None
    cluster.pluck("check")

    cluster.kill(cluster.leader())
    cluster.pluck("run", "roll")
    assert min_charge_is_nine(cluster)
    assert cluster.pluck("apply").stdout == ""
    for run in (2, 3):
        cluster.pluck("replay", "--run", run)


def test_an_applied_selection_outlasts_a_power_cut_on_hosts_that_never_had_its_file(cluster):
    cluster.pluck("apply", "-c", cluster.other_file(settings={"selection.min_charge": 9}))
    cluster.kill_everything()
    cluster.lose_memory()
    cluster.up()
    cluster.pluck("run", "roll")
    assert min_charge_is_nine(cluster)
    assert "selection.min_charge" in cluster.status()["file_differs"]

    cluster.down()
    cluster.up()
    cluster.start_run()
    assert not min_charge_is_nine(cluster)


def test_apply_refuses_all_if_a_key_needs_a_restart(cluster):
    cluster.reconfigure(builders=3, settings={"selection.min_charge": 9, "detector.link_wait_s": 3})
    done = cluster.pluck("apply", "--json", expect=1)
    assert {line["key"] for line in json_lines(done) if line["needs_restart"]} == {
        "cluster.builders",
        "detector.link_wait_s",
        "host of builder-2",
    }
    assert "cluster.builders" in done.stderr and "detector.link_wait_s" in done.stderr
    edit(cluster, "min_charge", "min_chrage")
    assert "min_chrage" in cluster.pluck("apply", expect=2).stderr
    cluster.pluck("run", "roll")
    assert not min_charge_is_nine(cluster)
