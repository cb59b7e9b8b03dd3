"""A restore that misses one of three folders waits for the operator, whichever nodes took the last pages."""

import time

import pytest

from harness.folders import put_in_place
from test_identity import GOSSIP_S, SMALL, STORAGE, back_up_all, release, save


@pytest.mark.parametrize("was_away", [False, True])
def test_the_restored_run_is_not_deleted(running, was_away):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    backups = back_up_all(cluster)
    if was_away:  # It only makes certain that the newest page does not name that node, as chance often does.
        cluster.kill("storage-1")
        cluster.start_run()
        save(cluster, "later", 40)
        cluster.stop_run()
    release(cluster, 1)
    cluster.down()
    for name in STORAGE[:2]:
        put_in_place(cluster, name, backups[name])
    packs = [file for name in STORAGE[:2] for file in cluster.folder(name).glob("blobs/run1-*")]
    assert packs

    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    time.sleep(cluster.allow(GOSSIP_S))
    assert all(file.exists() for file in packs), cluster.status()["alarms"]
