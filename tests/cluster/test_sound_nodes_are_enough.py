"""While enough nodes are sound and reach each other, records are saved and get their two copies."""

from pathlib import Path

from checker.detector import MS, Detector
from harness import processes
from harness.client import decision
from harness.histories import SMALL, SMALL_DETECTOR, Machines, retire_and_drain, save, wait_for_the_notes
from harness.known_bugs import known_bug, open_bug
from harness.layout import THREE_SERVERS, striped_hosts
from harness.waiting import eventually, now

# A partner is given up after 30 s.
REPAIR_S = 40
OTHER_NODES = [f"{role}-{n}" for role in ("trigger", "etcd") for n in range(3)]
OTHER_NODES += ["readout-0", "builder-0", "monitor-0"]
FOUR_HOSTS = {"main": [*OTHER_NODES, "storage-0"], **{f"s{n}": [f"storage-{n}"] for n in (1, 2, 3)}}


def test_a_leader_starts_once_a_host_that_was_off_has_the_edited_file_too(configured):
    cluster = configured(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    cluster.stop_run()
    wait_for_the_notes(cluster)
    own = bytes(cluster.root / "c") + b"/"
    processes.kill([pid for pid in cluster.servers() if own in Path(f"/proc/{pid}/cmdline").read_bytes()])
    others = ["a", "b", "detector"]
    cluster.leader()
    machines.on(others, "down")
    cluster.reconfigure(detector=Detector(modules=2, buffer_s=3))
    for file in machines.files.values():
        file.write_text(cluster.config.read_text())
    for hosts in (others, ["c"]):
        machines.on(hosts, "up", "--detach", "--timeout", 10, expect=None)
    eventually(lambda: has_a_leader(cluster), "a leader", cluster.allow(10))


def has_a_leader(cluster):
    return any(status["leader"] for status in cluster.objects("status", expect=None))


@open_bug(961, "a sound retired node cannot take a dead one's place")
def test_a_retired_node_is_reinstated_after_one_of_the_last_two_has_died(running):
    cluster = running(**SMALL)
    save(cluster, "before", 1)
    retire_and_drain(cluster, "storage-2")
    cluster.kill("storage-1")
    command = cluster.spawn("reinstate", "storage-2")
    with known_bug():
        eventually(lambda: command.poll() == 0, "`reinstate`", cluster.allow(8))
    eventually(lambda: cluster.results(decision(f"after {now()}")) == ["saved"], "a record")


def on_four_hosts(running):
    return running(isolated=True, detector=Detector(modules=2, channels=4), hosts=FOUR_HOSTS)


def drop_large_packets_to(cluster, host):
    cluster.network.drop(cluster.network.others(host), [host], over_bytes=1400, no_way_round=True)


def expect_a_dump_saved(cluster):
    client = cluster.client([decision("burst", after=500 * MS, dump=True)])
    client.wait_for("accepted")
    eventually(lambda: client.heard("saved"), "the dump", cluster.allow(REPAIR_S))


def test_a_dump_is_saved_past_a_partner_that_drops_large_packets(running):
    cluster = on_four_hosts(running)
    save(cluster, "before", 1)
    cluster.wait_for_two_copies()
    drop_large_packets_to(cluster, "s2")
    expect_a_dump_saved(cluster)


def test_a_dump_is_saved_while_two_data_hosts_cannot_reach_each_other(running):
    cluster = running(isolated=True, detector=Detector(modules=4), hosts=striped_hosts(4))
    save(cluster, "before", 1)
    cluster.wait_for_two_copies()
    cluster.network.split(["data0"], ["data3"])
    expect_a_dump_saved(cluster)
