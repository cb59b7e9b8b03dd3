"""No secret goes into a folder that another local user has made in the cluster's place."""

import os

import pytest

NOBODY = 65534
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="making another user's folder needs root")


def make_foreign(folder):
    folder.mkdir()
    os.chown(folder, NOBODY, NOBODY)


@pytest.mark.parametrize("foreign", ["cluster's", "member's"])
def test_etcd_refuses_another_users_folder_in_shared_memory(cluster, foreign):
    cluster.down()
    (memory,) = cluster.shared_memory
    make_foreign(memory) if foreign == "cluster's" else memory.mkdir()
    make_foreign(memory / "etcd-0")
    assert "belongs to this user" in cluster.pluck("node", "etcd-0", expect=1).stderr
    assert "belongs to this user" in cluster.pluck("up", "--detach", expect=1).stderr
    assert list((memory / "etcd-0").iterdir()) == []


@pytest.mark.parametrize("command", [["credentials"], ["up", "--detach"]], ids=["credentials", "up"])
def test_no_credentials_are_made_in_a_folder_that_another_user_has_put_in_a_public_place(configured, command):
    cluster = configured()
    cluster.root.chmod(0o1777)
    make_foreign(cluster.root / "state")
    assert "another user" in cluster.pluck(*command, expect=1).stderr
    assert not (cluster.root / "state" / "credentials").exists()
