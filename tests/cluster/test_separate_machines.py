"""Machines with folders of their own, which know different things about the cluster."""

import json
import subprocess

from harness import blobs
from harness.disks import compiled, preloading
from harness.edits import assert_all_modules_are_saved, machine, min_charge_is_nine
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def test_a_client_that_took_an_edited_file_while_no_trigger_node_answered_is_refused(running):
    cluster = running(settings={"simulation.tracks_hz": 20})
    file = machine(cluster, "client")
    file.write_text(file.read_text().replace("tracks_hz = 20", "tracks_hz = 50"))
    recover = cluster.kill(*cluster.names("trigger"))

    # These are decisions for tracks that the links do not have.
    tracks = cluster.root / "tracks.jsonl"
    tracks.write_text(cluster.pluck("tracks", "--seconds", 0.5, "-c", file).stdout)
    errors = cluster.root / "errors"
    with errors.open("w") as stream:
        client = cluster.spawn(
            "submit", "--origin", 0, tracks, "-c", file, stdout=subprocess.PIPE, stderr=stream
        )
    assert json.loads(client.stdout.readline())["event"] == "start"
    recover()
    cluster.wait_until_healthy()
    cause = "where the samples come from"
    eventually(lambda: cause in errors.read_text() or client.poll() is not None, "an outcome")
    assert cluster.objects("list", "--run", 1, "-c", file) == []
    assert cause in errors.read_text()


def test_a_trigger_host_that_was_down_through_a_power_cut_does_not_undo_an_applied_selection(configured):
    servers = {host: names[1:] if host in "abc" else names for host, names in THREE_SERVERS.items()}
    cluster = configured(hosts={**servers, "first": ["trigger-0"], "others": ["trigger-1", "trigger-2"]})
    first = ("--host", "first", "-c", machine(cluster, "first"))
    for host in (*servers, "others"):
        cluster.pluck("up", "--detach", "--no-restart", "--host", host)
    cluster.pluck("up", "--detach", *first)
    cluster.wait_until_healthy()
    cluster.start_run()
    cluster.pluck("down", "--keep-run", *first)
    cluster.reconfigure(settings={"selection.min_charge": 9})
    cluster.pluck("apply")
    cluster.kill_everything()

    for host in servers:
        cluster.pluck("up", "--detach", "--host", host)
    cluster.pluck("up", "--detach", *first)
    assert cluster.leader() == "trigger-0"
    cluster.pluck("run", "roll")
    assert min_charge_is_nine(cluster)


def test_a_takeover_while_the_hosts_go_down_keeps_the_clean_end(running):
    cluster = running(hosts=THREE_SERVERS)
    assert_all_modules_are_saved(cluster, "before")
    records = cluster.objects("list", "--run", 1)
    leader = cluster.leader()
    cluster.pluck("down", "--host", cluster.layout.host_of(leader))
    # The other hosts stand for ones whose `down` has had its answer, and is slow to end the nodes.
    eventually(lambda: cluster.leader() != leader, "a takeover")
    cluster.pluck("list", "--run", 1)
    cluster.kill_everything()

    gone = int(leader[-1])
    cluster.wipe(f"storage-{gone}", f"storage-{(gone + 1) % 3}")
    # If both copies of its samples were on those disks, `list` says so as soon as the monitor knows.
    truths = [records] if blobs.packs(cluster, 1) else [records, [{**records[0], "complete": False}]]
    for host in THREE_SERVERS:
        cluster.pluck("up", "--detach", "--host", host)
    assert cluster.start_run() == 2
    assert cluster.objects("list", "--run", 1) in truths


def test_etcd_needs_no_name_server_where_a_host_s_name_means_loopback(configured):
    """The etcd program cannot look these names up at all."""
    cluster = configured(hosts=THREE_SERVERS, isolated=True)
    addresses = cluster.layout.addresses()
    options = {}
    for host in THREE_SERVERS:
        file = machine(cluster, host)
        for named in "abc":
            file.write_text(file.read_text().replace(f'"{addresses[named]}"', f'"{named}.test"'))
            (file.parent / f"{named}.test").write_text("127.0.1.1" if named == host else addresses[named])
        names = {
            **preloading(compiled("slow_names")),
            "TEST_NAMES": str(file.parent),
            "PLUCK_CONFIG": str(file),
        }
        options[host] = {"host": host, "env": names}
        cluster.pluck("up", "--detach", "--host", host, **options[host])
    cluster.wait_until_healthy()

    (member,) = (node for node in cluster.objects("nodes", **options["a"]) if node["name"] == "etcd-0")
    for host in THREE_SERVERS:
        (cluster.root / host / "away").touch()
    cluster.fail("kill", "etcd-0", pids=[member["pid"]])
    cluster.wait_until_healthy()
    cluster.start_run()
    assert_all_modules_are_saved(cluster, "after")
