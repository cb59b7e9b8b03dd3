"""A retired storage node may have the only copies until it has drained, or an operator has given it up."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import blobs
from harness.histories import GOSSIP_S, SMALL_DETECTOR, alarms, save
from harness.waiting import eventually

STAYING = {
    **{host: [f"trigger-{n}", f"etcd-{n}"] for n, host in enumerate("abc")},
    "detector": ["readout-0", "builder-0", "monitor-0"],
    "store0": ["storage-0"],
    "store1": ["storage-1"],
}
LEAVING = {"store2": ["storage-2"], "store3": ["storage-3"]}
OLD = {"storage-2", "storage-3"}


@pytest.fixture
def draining(running):
    """Two retired nodes have both copies of a pack, and no path to the nodes that stay."""
    cluster = running(hosts=STAYING | LEAVING, isolated=True, detector=SMALL_DETECTOR)
    for batch in range(40):
        save(cluster, f"key{batch}-", 5)
        if any(pack.holders() == OLD for pack in blobs.packs(cluster, 1)):
            break
    cluster.stop_run()
    cluster.network.split(["store0", "store1"], list(LEAVING))
    for name in OLD:
        cluster.pluck("retire", name, "--yes")
    assert any(pack.holders() == OLD for pack in blobs.packs(cluster, 1))
    return cluster


@pytest.mark.parametrize("then", ["they return", "they are given up"])
def test_silent_ones_show_neither_two_copies_nor_a_loss(draining, then):
    cluster = draining
    restart = cluster.kill(*OLD)
    cluster.network.heal()
    time.sleep(GOSSIP_S)
    status = cluster.status()
    assert status["single_copy_blobs"] != 0 and "data_lost" not in status["alarm_kinds"]
    eventually(lambda: "may have the only copies" in alarms(cluster), "the alarm")

    if then == "they return":
        restart()
    else:
        for name in OLD:
            cluster.pluck("retire", name, "--yes")
        eventually(lambda: "data_lost" in cluster.status()["alarm_kinds"], "the loss to show")
    cluster.wait_for_two_copies()
    assert cluster.verifies(1) == (then == "they return")


def test_no_loss_is_archived_while_they_are_silent(draining):
    cluster = draining
    restart = cluster.kill(*OLD)
    cluster.network.heal()
    folders = [cluster.root / name for name in "AB"]
    for folder in folders:
        folder.mkdir()
    archive = ("archive", "--run", 1, "--same-filesystem", *folders)
    assert "does not answer" in cluster.pluck(*archive, "--accept-losses", expect=1).stderr
    restart()
    cluster.wait_for_two_copies()
    cluster.pluck(*archive)
    assert cluster.verifies(1)


def test_no_leader_starts_with_a_file_that_drops_them(draining):
    cluster = draining
    cluster.down()
    cluster.network.heal()
    # As on other machines, where no `pluck up` can see them.
    aside = {cluster.folder(name).rename(cluster.root / name): cluster.folder(name) for name in OLD}
    cluster.reconfigure(hosts=STAYING)
    with ThreadPoolExecutor(len(STAYING)) as pool:
        list(pool.map(lambda host: cluster.pluck("up", "--detach", "--host", host, host=host), STAYING))

    def outcome():
        (status,) = cluster.objects("status", expect=None)
        return status["leader"] or ("the configuration leaves out" in str(status) and "a wait")

    assert eventually(outcome, "a leader, or the reason for none") == "a wait"
    cluster.down()
    for folder, place in aside.items():
        folder.rename(place)
    cluster.reconfigure(hosts=STAYING | LEAVING)
    cluster.up()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
