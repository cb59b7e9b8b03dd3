"""Folders from two times, or two clusters, are not taken for one without a word."""

import time

from harness.client import decision
from harness.folders import back_up, contents, put_in_place
from harness.known_bugs import known_bug, open_bug
from harness.stored_cluster import install
from test_identity import GOSSIP_S, SMALL, STORAGE, back_up_all, release, save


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


@open_bug(115, "one folder that was not restored wins")
def test_one_forgotten_folder_does_not_delete_the_restored_run(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    backups = back_up_all(cluster)
    release(cluster, 1)
    cluster.down()
    for name in STORAGE[:2]:
        put_in_place(cluster, name, backups[name])
    packs = [file for name in STORAGE[:2] for file in cluster.folder(name).glob("blobs/run1-*")]
    assert packs

    cluster.pluck("up", "--detach", "--no-restart", "--timeout", cluster.allow(10), expect=None)
    time.sleep(cluster.allow(GOSSIP_S))
    with known_bug():
        assert all(file.exists() for file in packs)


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
