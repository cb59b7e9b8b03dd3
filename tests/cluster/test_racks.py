"""The copies of every blob lie in different racks, so the loss of one leaves all records readable."""

import pytest

from harness.blobs import stored_blobs
from harness.client import decision
from harness.copies import racks_for, shape
from harness.waiting import eventually


def rack_of(cluster, name):
    return cluster.layout.racks[cluster.layout.host_of(name)]


def in_one_rack(cluster):
    """By what is in the files."""
    racks = [
        {rack_of(cluster, file.parent.parent.name) for file, _ in b.places} for b in stored_blobs(cluster)
    ]
    return sum(len(each) < 2 for each in racks)


def save(cluster, prefix, modules, count=20):
    """Each has packs of its own."""
    client = cluster.client()
    for n in range(count):
        client.feed(decision(f"{prefix}{n}", modules=modules))
        client.wait_for("saved", n + 1, every=0.01)
    return [outcome.trigger[1] for outcome in client.finish()]


def verified_in_one_rack(cluster):
    (report,) = cluster.objects("verify", "--run", 1)
    return report["single_rack_blobs"]


def wait_for_two_racks(cluster):
    eventually(lambda: cluster.status()["single_rack_blobs"] == 0, "every blob to be in two racks")
    assert verified_in_one_rack(cluster) == 0
    eventually(lambda: in_one_rack(cluster) == 0, "the newest page to be written")


@pytest.mark.parametrize("fault", ["cut", "kill"])
def test_every_record_reads_without_the_leaders_rack(running, fault):
    cluster = running(**shape(6), racks=racks_for(6), isolated=fault == "cut")
    triggers = save(cluster, "before", list(range(6)))
    records = cluster.objects("get", "--run", 1, *triggers)
    rack = rack_of(cluster, cluster.leader())
    hosts = [host for host, its in cluster.layout.racks.items() if its == rack]
    if fault == "cut":
        cluster.network.split(hosts, cluster.network.others(*hosts))
    else:
        cluster.kill(*(name for host in hosts for name in cluster.layout.hosts[host]))

    eventually(lambda: cluster.status()["leader"], "another leader")
    assert cluster.objects("get", "--run", 1, *triggers) == records
    later = save(cluster, "after", [module for module in range(6) if f"r{module % 3}" != rack], count=5)
    assert all(record["complete"] for record in cluster.objects("get", "--run", 1, *later))

    def has_one_alarm():
        status = cluster.status()
        silent = {kind for kind in status["alarm_kinds"] if kind.endswith("_silent")}
        return silent == {"rack_silent"} and [f"rack {rack}" in text for text in status["alarms"]] == [True]

    eventually(has_one_alarm, "one alarm for the rack")


def test_saving_goes_on_in_two_racks_with_one_rack_of_data_hosts_left(running):
    cluster = running(**shape(4), racks=racks_for(4))
    restart = cluster.kill("storage-2", "storage-3")
    save(cluster, "alone", [0, 1], count=5)
    assert verified_in_one_rack(cluster) == 0
    restart()
    cluster.wait_until_healthy()
    wait_for_two_racks(cluster)
    cluster.check()


def test_an_alarm_says_that_nothing_can_be_saved_in_the_last_rack(running):
    cluster = running(**shape(4), racks=racks_for(4))
    restart = cluster.kill(*(name for name in cluster.names("storage") if rack_of(cluster, name) != "r0"))
    eventually(lambda: "two copies need two racks" in str(cluster.status()["alarms"]), "the alarm")
    restart()
    cluster.wait_until_healthy()
    wait_for_two_racks(cluster)


def test_stored_data_spreads_when_racks_are_first_set(running):
    cluster = running(**shape(4))
    save(cluster, "old", [0, 1])
    cluster.reconfigure(racks=racks_for(4))
    assert "rack of" in cluster.status()["file_differs"]
    cluster.stop_run()
    cluster.down()
    assert in_one_rack(cluster) > 0
    cluster.up()
    wait_for_two_racks(cluster)


def test_check_names_a_rack_with_two_trigger_or_etcd_nodes(configured):
    def findings(**racks):
        cluster = configured(**shape(4), racks=racks_for(4) | racks)
        found = cluster.objects("check", "--host", "data0", expect=None)
        return [(each["verdict"], each["text"].split(",")[0]) for each in found if each["check"] == "racks"]

    assert [verdict for verdict, _ in findings()] == ["ok"]
    assert findings(control2="r0") == [
        ("note", "rack r0 holds trigger-0 and trigger-2"),
        ("note", "rack r0 holds etcd-0 and etcd-2"),
    ]
    assert findings(data2="r0", data3="r0") == [("note", "rack r0 holds all storage nodes that take samples")]
