"""A storage node can be added as the manual says, also under the number of one that was dropped."""

import pytest

from harness.waiting import eventually
from test_identity import SMALL, save
from test_separate_machines import machine
from test_servers_that_reboot_together_apply_no_edit import on_hosts


@pytest.mark.parametrize("has_note", [False, True])
def test_the_cluster_starts(running, has_note):
    cluster = running(**SMALL, storage=4)
    save(cluster, "kept", 3)
    cluster.pluck("retire", "storage-3", "--yes")
    eventually(lambda: not (cluster.root / "state" / "storage-3.draining").exists(), "it to be drained")
    cluster.down()
    cluster.reconfigure(storage=3)
    cluster.wipe("storage-3")
    cluster.up()
    cluster.down()
    if not has_note:
        (cluster.root / "state" / "storage-3.retired").unlink(missing_ok=True)

    cluster.reconfigure(storage=4)
    started = cluster.pluck("up", "--detach", "--timeout", 12, expect=None)
    assert "waiting for storage-3" not in started.stderr
    assert started.returncode == 0


@pytest.mark.parametrize("nodes", [4, 5])
def test_a_cluster_that_began_anew_without_them_grows_again(running, nodes):
    cluster = running(**SMALL, storage=nodes)
    save(cluster, "old", 20)
    cluster.stop_run()
    dropped = [f"storage-{n}" for n in range(2, nodes)]
    for name in reversed(dropped):
        cluster.pluck("retire", name, "--yes")
        eventually(lambda: not list(cluster.root.glob("state/*.draining")), "it to be drained")
    cluster.kill_everything()  # So the retired nodes are off, and their bookmarks hear of no `down`.
    cluster.up()
    cluster.down()
    cluster.wipe("storage-0", "storage-1", *dropped)
    cluster.reconfigure(storage=2)
    cluster.up()
    assert cluster.start_run() == 1
    save(cluster, "new", 1)
    cluster.down()

    cluster.reconfigure(storage=nodes)
    cluster.up()
    assert [record["key"] for record in cluster.objects("list", "--run", 1)] == ["new0"]


def test_a_restore_takes_back_retired_nodes_of_two_hosts(configured):
    rest = ["readout-0", "builder-0", "monitor-0", "storage-0"]
    rest += [f"{role}-{n}" for role in ("trigger", "etcd") for n in range(3)]
    hosts = {"main": rest, **{f"store{n}": [f"storage-{n}"] for n in (1, 2, 3)}}
    cluster = configured(hosts=hosts, detector=SMALL["detector"])
    files = {host: machine(cluster, host) for host in hosts}
    on_hosts(cluster, files, hosts, "up", "--detach")
    cluster.wait_until_healthy()
    on_hosts(cluster, files, hosts, "down", "--timeout", 2)
    # What a restore from before their retirement leaves: the notes, and a log that has the nodes in service.
    for n in (2, 3):
        (files[f"store{n}"].parent / "state" / f"storage-{n}.retired").touch()
    on_hosts(cluster, files, hosts, "up", "--detach")
    cluster.wait_until_healthy()
