"""init, up, down, node and nodes, and what is left of a cluster between them."""

import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections import Counter
from pathlib import Path

import pytest

from checker.detector import SECOND
from harness import processes
from harness.client import decision
from harness.cluster import BINARY
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually, now


def servers(cluster):
    return [pid for pid in cluster.processes() if processes.is_server(pid)]


def test_nodes_describes_every_process(configured):
    cluster = configured()
    assert all(node["pid"] is None and node["leader"] is False for node in cluster.nodes().values())
    cluster.up()
    nodes = list(cluster.nodes().values())
    roles = {"link": 2, "readout": 2, "trigger": 3, "etcd": 3, "builder": 2, "storage": 3, "monitor": 1}
    assert Counter(node["role"] for node in nodes) == roles
    assert {node["pid"] for node in nodes} <= set(cluster.processes())
    assert len({node["pid"] for node in nodes}) == len({node["dir"] for node in nodes}) == len(nodes)
    assert [node["role"] for node in nodes if node["leader"] is not False] == ["trigger"]
    for node in nodes:
        assert Path(node["dir"]).parent == cluster.root / "state"
        assert Path(f"/proc/{node['pid']}/exe").resolve().name == (
            "etcd" if node["role"] == "etcd" else BINARY.name
        )
        assert node["name"] in cluster.pluck("nodes").stdout


def test_up_leaves_running_nodes_alone_and_starts_dead_ones(cluster):
    before = cluster.nodes()
    cluster.kill("builder-0")
    cluster.up()
    after = cluster.nodes()
    assert after["builder-0"]["pid"]
    assert [name for name in before if before[name]["pid"] != after[name]["pid"]] == ["builder-0"]


def test_up_restarts_a_dead_node_of_every_role(running):
    cluster = running(restart=True)
    for name in ("link-0", "readout-1", cluster.leader(), "etcd-0", "builder-0", "storage-0", "monitor-0"):
        (old,) = cluster.pids(name)
        cluster.kill(name)
        eventually(lambda: cluster.nodes()[name]["pid"] not in (None, old), f"{name} to be restarted")
    assert cluster.results(decision("after", now() + SECOND, modules="all")) == ["saved"]
    cluster.check()


def test_no_restart_leaves_dead_nodes_dead(cluster):
    dead = ["builder-0", "etcd-1", "link-1"]
    cluster.kill(*dead)
    time.sleep(3)
    assert sorted(name for name, node in cluster.nodes().items() if node["pid"] is None) == dead


@pytest.mark.smoke
def test_down_stops_the_run_and_frees_everything_but_the_records(cluster):
    client = cluster.client([decision("early", now() + 2 * SECOND, send=0)])
    client.wait_for("accepted")
    cluster.down()
    assert [outcome.result for outcome in client.finish()] == ["saved"]
    assert servers(cluster) == []
    assert cluster.shared_memory and not any(folder.exists() for folder in cluster.shared_memory)
    cluster.down()
    cluster.up()
    assert cluster.results(decision("stopped")) == ["no_run"]
    assert cluster.start_run() == 2
    assert cluster.results(decision("next", now())) == ["saved"]
    cluster.check(refusals=["no_run"])


def test_down_ends_a_cluster_that_cannot_stop_its_run(cluster):
    cluster.kill(*cluster.names("storage"))
    cluster.pause("builder-0", "etcd-0", "link-0")
    cluster.pluck("down", "--timeout", 3, expect=None)
    assert servers(cluster) == []


@pytest.mark.parametrize("moved, renamed", [(True, False), (False, True), (True, True)])
def test_down_finds_the_nodes_after_their_folder_has_changed(cluster, moved, renamed):
    if moved:
        (cluster.root / "state").rename(cluster.root / "elsewhere")
    if renamed:
        cluster.reconfigure(settings={"cluster.dir": "elsewhere"})
    cluster.down()
    eventually(lambda: servers(cluster) == [], "etcd to follow its node")
    assert cluster.shared_memory and not any(folder.exists() for folder in cluster.shared_memory)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=["ctrl-c", "term"])
def test_up_in_the_foreground_takes_its_nodes_with_it(configured, number):
    cluster = configured()
    up = cluster.spawn("up")
    cluster.leader()
    cluster.start_run()
    assert up.poll() is None
    up.send_signal(number)
    up.wait(PATIENCE_S)
    assert servers(cluster) == []


def test_up_tells_systemd_once_the_nodes_are_ready(configured):
    cluster = configured()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"\0{cluster.root.name}")
        systemd.settimeout(PATIENCE_S)
        cluster.spawn("up", env={"NOTIFY_SOCKET": f"@{cluster.root.name}"})
        assert systemd.recv(100) == b"READY=1"
    assert cluster.start_run() == 1


def test_nodes_started_by_hand_work_and_down_ends_them(configured):
    cluster = configured()
    cluster.start(*cluster.nodes())
    cluster.leader()
    cluster.start_run()
    assert cluster.results(decision("a", now() + SECOND, modules="all")) == ["saved"]
    cluster.check()
    cluster.down()
    assert servers(cluster) == []


def test_a_node_does_not_run_twice(cluster):
    before = cluster.nodes()
    for name in ("link-0", "storage-0", "etcd-0"):
        assert name in cluster.pluck("node", name, expect=1).stderr
    assert cluster.nodes() == before
    assert cluster.results(decision("a", modules="all")) == ["saved"]
    cluster.check()


def test_two_clusters_on_one_machine_keep_apart(running):
    first, second = running(), running()
    assert first.results(decision("first")) == ["saved"]
    first.check()
    first.down()
    assert second.results(decision("second")) == ["saved"]
    second.check()


def test_each_host_starts_and_stops_its_own_share(running):
    cluster = running(hosts=THREE_SERVERS)
    with cluster.load() as load:
        load.run_for(2)
    cluster.check()
    on_a = cluster.pids(*THREE_SERVERS["a"])
    cluster.pluck("down", "--host", "a")
    assert not any(map(processes.is_alive, on_a))
    assert all(map(processes.is_alive, cluster.pids(*THREE_SERVERS["b"])))
    cluster.try_read(1)
    cluster.down()
    cluster.up()
    cluster.check()


@pytest.mark.parametrize("profile, links", [("demo", 1500), ("wide", 1500), ("deep", 50), ("full", 1500)])
def test_init_writes_a_commented_configuration(configured, profile, links):
    cluster = configured()
    file = cluster.root / "new.toml"
    cluster.pluck("init", "--profile", profile, "-c", file)
    text = file.read_text()
    detector = tomllib.loads(text)["detector"]
    assert detector["modules"] * detector["links_per_module"] == links and text.count("\n#") > 5
    file.write_text(text + "# An edit.\n")
    cluster.pluck("init", "--profile", profile, "-c", file, expect=1)
    assert file.read_text().endswith("# An edit.\n")


def test_the_binary_and_its_configuration_work_from_anywhere(cluster, tmp_path):
    moved = shutil.copy(BINARY, tmp_path / "pluck")
    config = os.path.relpath(cluster.config, tmp_path)
    for arguments in (["-c", config, "nodes", "--json"], ["nodes", "--json", "-c", config]):
        done = subprocess.run([moved, *arguments], cwd=tmp_path, capture_output=True, text=True, check=True)
        assert done.stdout == cluster.pluck("nodes", "--json").stdout
    os.remove(moved)


def test_up_says_that_it_cannot_use_a_pipe(configured):
    cluster = configured()
    command = [BINARY, "up", "--detach", "-c", "/dev/stdin"]
    done = subprocess.run(command, input=cluster.config.read_text(), capture_output=True, text=True)
    assert done.returncode == 2 and "not a pipe" in done.stderr


def test_records_survive_a_change_of_the_cluster_s_shape(cluster):
    for shape in (dict(readouts=5, builders=1, storage=4), dict(readouts=1, builders=3)):
        with cluster.load() as load:
            load.run_for(0.5)
        cluster.down()
        cluster.reconfigure(**shape)
        cluster.up()
        cluster.start_run()
    assert cluster.results(decision("last", modules="all")) == ["saved"]
    cluster.check()
