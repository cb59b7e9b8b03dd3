"""A command on a host that is cut off from the leader alone is relayed by a standby."""

from harness.layout import HOST_FOR_EACH_NODE
from harness.network import CLIENTS
from harness.waiting import eventually


def seen_from_a_client(running, is_cut):
    cluster = running(hosts=HOST_FOR_EACH_NODE, isolated=True)
    if is_cut:
        cluster.network.split([cluster.leader()], [CLIENTS])
    cluster.pluck("run", "pause")  # This one is relayed.
    return cluster


def apply_a_change(running, is_cut):
    cluster = seen_from_a_client(running, is_cut)
    cluster.reconfigure(settings={"selection.min_charge": 5})
    return cluster.pluck("apply", expect=None)


def test_apply_works_with_a_path_to_the_leader(running):
    assert apply_a_change(running, is_cut=False).returncode == 0


def test_apply_is_relayed(running):
    done = apply_a_change(running, is_cut=True)
    assert done.returncode == 0, done.stderr


def test_retire_is_relayed(running):
    cluster = seen_from_a_client(running, is_cut=True)
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    eventually(
        lambda: cluster.objects("status", expect=None)[0]["retired"] == ["storage-2"], "a standby has read it"
    )


def test_salvage_knows_of_a_leader_that_only_the_standbys_reach(running):
    assert "nothing to salvage" in seen_from_a_client(running, is_cut=True).pluck("salvage").stdout
