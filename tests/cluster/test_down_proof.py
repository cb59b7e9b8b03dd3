"""Unless it is forced, `down` frees the rings only on proof that no accepted trigger needs them."""

import shutil

import pytest

from checker.detector import MS, SECOND
from harness import processes
from harness.client import decision, window
from harness.command_path import CommandPath
from harness.layout import THREE_SERVERS, striped_hosts
from harness.waiting import PATIENCE_S, eventually, now


def submit_an_open_window(cluster, seconds=3):
    return cluster.client([window("open", now() - 50 * MS, now() + seconds * SECOND, send=0)])


def accept_what_cannot_be_saved(cluster):
    cluster.kill(*cluster.names("builder"))
    client = cluster.client([decision("stalled")])
    client.wait_for("accepted")
    return client


def assert_complete(cluster, client):
    (outcome,) = client.finish()
    assert cluster.record(outcome)["complete"]


def overtake_down(cluster, action, meanwhile, *options):
    """While one of down's commands is on its way, something happens, and a trigger is submitted."""
    with CommandPath(cluster) as path:
        path.hold(action)
        # Beside the cluster's own file, one with other ports would pass for another cluster's.
        aside = cluster.config.rename(cluster.root / "aside")
        down = path.spawn("down", *options)
        path.wait_until_caught()
        aside.rename(cluster.config)
        meanwhile()
        client = submit_an_open_window(cluster)
        eventually(lambda: client.heard("accepted", "refused") or down.poll() is not None, "an answer")
        accepted = client.heard("accepted")
        path.release()
        assert down.wait(PATIENCE_S) == 0
    assert cluster.servers() == []
    cluster.up()
    if accepted:
        assert_complete(cluster, client)


def test_down_stops_the_run_of_a_roll_that_overtakes_it(cluster):
    overtake_down(cluster, "phase", lambda: cluster.pluck("run", "roll"))
    assert cluster.status()["phase"] == "stopped"


def test_down_loses_nothing_of_a_run_that_starts_while_it_finishes(cluster):
    overtake_down(cluster, "mark_end", cluster.start_run)


def test_down_that_keeps_the_run_loses_nothing_if_the_leader_changes_while_it_finishes(cluster):
    overtake_down(cluster, "mark_end", lambda: cluster.kill(cluster.leader()), "--keep-run")


@pytest.mark.parametrize("credentials", ["gone", "other"])
def test_down_that_cannot_talk_to_the_nodes_says_why_and_ends_nothing(cluster, credentials):
    client = accept_what_cannot_be_saved(cluster)
    before, folder = set(cluster.servers()), cluster.root / "state" / "credentials"
    kept = folder.rename(cluster.root / "kept")
    if credentials == "other":
        cluster.pluck("credentials")
    assert "credentials" in cluster.pluck("down", "--timeout", 2, expect=1).stderr
    assert set(cluster.servers()) == before
    shutil.rmtree(folder, ignore_errors=True)
    kept.rename(folder)
    cluster.up()
    assert_complete(cluster, client)


@pytest.mark.parametrize("dead", ["leaders and readouts", "all"])
def test_down_keeps_the_claims_of_dead_processes(cluster, dead):
    client = accept_what_cannot_be_saved(cluster)
    if dead == "all":
        cluster.kill_everything()
    else:
        cluster.kill(*cluster.names("trigger", "readout"))
    assert "pluck up" in cluster.pluck("down", "--timeout", 0.2, expect=1).stderr
    cluster.up()
    assert_complete(cluster, client)


def test_down_finds_claims_whose_file_has_lost_its_name(cluster):
    accept_what_cannot_be_saved(cluster)
    cluster.kill(*cluster.names("trigger"))
    for folder in cluster.shared_memory:
        shutil.rmtree(folder / "rings", ignore_errors=True)
    assert "readout-0" in cluster.pluck("down", "--timeout", 0.2, expect=1).stderr


def test_the_last_host_of_a_machine_leaves_the_claims_of_a_dead_one(running):
    cluster = running(hosts=THREE_SERVERS)
    accept_what_cannot_be_saved(cluster)
    cluster.kill_everything()
    cluster.pluck("down", "--host", "a")
    assert all(folder.exists() for folder in cluster.shared_memory)
    cluster.pluck("down", "--host", "detector", "--timeout", 0.2, expect=1)
    cluster.pluck("down", "--host", "detector", "--timeout", 0.2, "--force")
    assert not any(folder.exists() for folder in cluster.shared_memory)


def test_claims_that_a_dead_node_has_left_for_saved_triggers_do_not_hold_down_up(cluster):
    client = accept_what_cannot_be_saved(cluster)
    (file,) = (f for f in processes.shared_memory_files(cluster.pids("readout-0")) if f.suffix == ".holds")
    resume = cluster.pause("readout-0")
    claimed = file.read_bytes()
    resume()
    cluster.up()
    assert_complete(cluster, client)
    cluster.kill("readout-0")
    file.write_bytes(claimed)  # As if it had died before it heard of the record.
    cluster.down()
    assert not file.exists()


def test_a_host_whose_links_are_excluded_goes_down_while_its_modules_take_triggers(running):
    cluster = running(hosts=striped_hosts(2), settings={"cluster.layout": "striped"})
    links = range(1, cluster.layout.detector.links, 2)
    cluster.pluck("exclude", *(word for link in links for word in ("--link", link)))
    client = cluster.client()
    down = cluster.spawn("down", "--keep-run", "--host", "data1")
    count = 0
    while down.poll() is None:
        count += 1
        client.feed(window(f"k{count}", now(), now() + 200 * MS, send=0))
        eventually(lambda: len(client.heard("accepted", "refused")) >= count, "an answer", every=0.01)
    assert down.returncode == 0
    client.finish()
    assert not [each for each in client.heard("refused") if "going down" in each["detail"]]
