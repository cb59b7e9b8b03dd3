"""Folders from two times, or two clusters, are not taken for one without a word."""

import shutil
import time

import pytest

from harness import processes
from harness.client import decision
from harness.folders import back_up, contents, put_in_place
from harness.layout import THREE_SERVERS
from harness.stored_cluster import install
from harness.waiting import eventually
from test_identity import GOSSIP_S, SMALL, STORAGE, back_up_all, release, restore, save
from test_separate_machines import machine
from test_salvage import alarms, assert_takes_data, listed, start_in_doubt


def test_folders_from_before_the_upgrade_do_not_pass_the_bookmarks(configured):
    cluster = configured(**SMALL)
    install(cluster)
    old = {name: back_up(cluster, name) for name in STORAGE}
    cluster.up()
    cluster.stop_run()
    assert cluster.start_run() == 4
    save(cluster, "key", 3)
    time.sleep(1)  # For the bookmarks.
    cluster.kill_everything()
    for name in STORAGE:
        put_in_place(cluster, name, old[name])

    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    assert "log_end_unknown" in cluster.status()["alarm_kinds"]


@pytest.mark.parametrize("meant", ["the backup", "the later history"])
def test_one_forgotten_folder_does_not_delete_the_restored_run(running, meant):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    backups = back_up_all(cluster)
    release(cluster, 1)
    cluster.down()
    for name in STORAGE[:2]:
        put_in_place(cluster, name, backups[name])
    packs = [file for name in STORAGE[:2] for file in cluster.folder(name).glob("blobs/run1-*")]
    assert packs

    start_in_doubt(cluster)
    assert "restore every folder" in alarms(cluster)
    time.sleep(cluster.allow(GOSSIP_S))
    assert all(file.exists() for file in packs)

    if meant == "the backup":
        restore(cluster, {STORAGE[2]: backups[STORAGE[2]]})
        assert len(listed(cluster, 1)) == 3 and cluster.verifies(1)
    else:
        cluster.pluck("salvage", "--yes")
        assert "released" in cluster.pluck("verify", "--run", 1, expect=1).stderr
    assert_takes_data(cluster)


def test_a_foreign_folder_that_is_swapped_in_gets_no_files(running):
    other, cluster = running(**SMALL), running(**SMALL, storage=2)
    save(other, "other", 1)
    other.down()
    foreign, own = back_up(other, "storage-0"), cluster.folder("storage-0") / "blobs"
    before = contents(foreign)
    client = cluster.client(timeout=4)
    resume = cluster.pause("storage-0")
    own.rename(own.with_name("aside"))
    foreign.rename(own)
    client.feed(decision("first"))
    time.sleep(0.05)
    resume()
    time.sleep(GOSSIP_S)
    assert contents(own) == before


def test_a_blank_folder_does_not_go_to_a_cluster_that_names_its_host_by_mistake(configured):
    rest = [name for names in THREE_SERVERS.values() for name in names if name != "storage-2"]
    hosts = {"server": rest, "store": ["storage-2"]}
    owner, copy = configured(hosts=hosts), configured(hosts=hosts)
    owner.pluck("credentials")
    shutil.copytree(owner.root / "state" / "credentials", copy.root / "state" / "credentials")
    copy.config.write_text(owner.config.read_text().replace(owner.layout.addresses()["server"], "127.0.0.9"))
    owner.pluck("up", "--detach", "--no-restart", "--host", "store")

    copy.pluck("up", "--detach", "--no-restart", "--host", "server", expect=None)
    copy.shared_memory |= processes.shared_memory_folders(copy.processes())

    def taken():
        return [
            file for kind in ("stamp", "pages") for file in owner.folder("storage-2").glob(f"blobs/{kind}-*")
        ]

    eventually(lambda: taken() or "is kept from" in " ".join(copy.alarms_of("storage-2")), "the alarm")
    time.sleep(GOSSIP_S)
    assert not taken()


def test_a_blank_folder_goes_to_its_own_cluster_though_the_files_differ_in_an_address(configured):
    rest = [name for names in THREE_SERVERS.values() for name in names if name != "storage-2"]
    rest.remove("monitor-0")
    cluster = configured(hosts={"server": rest, "store": ["storage-2"], "screen": ["monitor-0"]})
    files = {host: machine(cluster, host) for host in ("server", "store")}
    address = cluster.layout.addresses()["screen"]
    files["store"].write_text(files["store"].read_text().replace(address, "127.0.0.19"))
    # By hand, since a supervisor would take up the leader's addresses.
    cluster.spawn("node", "storage-2", "-c", files["store"])
    cluster.pluck("up", "--detach", "--host", "server", "-c", files["server"])
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    eventually(lambda: list(files["store"].parent.glob("**/blobs/stamp-*")), "a stamp")
