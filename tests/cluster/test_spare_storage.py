"""When too few storage nodes are left, Pluck says so, and no command makes it worse."""

from harness.copies import destroy, fill
from harness.layout import THREE_SERVERS
from harness.mounts import findings
from harness.waiting import eventually


def test_a_retirement_that_would_stop_all_saving_is_refused(cluster):
    cluster.kill("storage-0")
    assert "storage-0" in cluster.pluck("retire", "storage-1", "--yes", expect=1).stderr
    fill(cluster)
    assert cluster.status()["retired"] == []
    cluster.start("storage-0")
    cluster.check()


def test_a_retirement_is_undone_at_a_cold_start_that_has_lost_another_node(cluster):
    fill(cluster)
    cluster.pluck("retire", "storage-1", "--yes")
    cluster.check()
    cluster.down()
    destroy(cluster, "storage-0")
    cluster.pluck("up", "--detach", expect=1)
    assert "storage-0 is not retired" in cluster.pluck("retire", "storage-0", "--yes", expect=1).stderr
    cluster.folder("storage-0").unlink()
    cluster.pluck("reinstate", "storage-1")
    cluster.wait_until_healthy()
    cluster.start_run()
    fill(cluster)
    cluster.check()


def test_three_storage_nodes_on_two_hosts_need_both_hosts(running):
    hosts = {host: [name for name in names if name != "storage-2"] for host, names in THREE_SERVERS.items()}
    hosts["a"].append("storage-2")
    cluster = running(hosts=hosts)
    assert "nothing is saved while either a or b" in findings(cluster, "copies", "note")[0]
    cluster.kill("storage-1")
    alarm = "nothing can be saved: two copies need two hosts, and only a has storage nodes at work"
    eventually(lambda: any(alarm in text for text in cluster.status()["alarms"]), "the alarm", 10)
    assert "two hosts" in cluster.pluck("retire", "storage-1", "--yes", expect=1).stderr
    cluster.wipe("storage-1")
    cluster.start("storage-1")
    eventually(lambda: not cluster.status()["busy"], "saving to go on")
    fill(cluster)
    cluster.check()
