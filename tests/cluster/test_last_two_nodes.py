"""Two storage nodes are in service beside a retired one, which takes no page until it is reinstated."""

import contextlib
import subprocess
import time

import pytest

from harness import blobs
from harness.client import decision
from harness.copies import fill
from harness.folders import back_up, put_in_place
from harness.histories import (
    GOSSIP_S,
    LISTED_ERAS,
    NOTES,
    SMALL,
    STORAGE,
    TWO,
    Machines,
    alarms,
    assert_in_doubt,
    cut_power,
    forget,
    listed,
    put_all_in_place,
    release,
    remember,
    restart_with,
    retire_and_drain,
    save,
    start_in_doubt,
    start_without,
    stored,
    take_run,
)
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually


def await_the_wait_for(cluster, name):
    eventually(lambda: f"waiting for {name})" in cluster.pluck("status", expect=None).stdout, "the wait")


def replace(cluster, name):
    """By a new machine."""
    cluster.wipe(name)
    forget(cluster, f"{name}*.bookmark")
    cluster.start(name)


def assert_saves_without(cluster, name):
    cluster.wait_until_healthy()
    cluster.kill(name)
    time.sleep(1)
    assert cluster.results(decision("new")) == ["saved"]


@pytest.mark.parametrize("is_cold", [False, True])
def test_the_retired_node_is_reinstated_once_the_dead_one_is_replaced(running, is_cold):
    cluster = running(**SMALL)
    save(cluster, "before", 3)
    retire_and_drain(cluster, "storage-2")
    if is_cold:
        cut_power(cluster)
        start_without(cluster, "storage-1")
        await_the_wait_for(cluster, "storage-1")
    else:
        cluster.kill("storage-1")

    def pages_of_the_retired_node():
        return {number for number, page in blobs.pages(cluster).items() if "storage-2" in page.holders()}

    before = pages_of_the_retired_node()
    early = cluster.spawn("reinstate", "storage-2")
    time.sleep(cluster.allow(2))
    assert early.poll() != 0 and pages_of_the_retired_node() == before
    replace(cluster, "storage-1")
    early.wait(PATIENCE_S)
    cluster.leader()
    cluster.pluck("reinstate", "storage-2")
    assert_saves_without(cluster, "storage-1")
    assert len(cluster.objects("get", "--run", 1, "1-4")) == 4


@pytest.mark.parametrize(("starts", "leader"), [(2, "lives"), (LISTED_ERAS, "lives"), (LISTED_ERAS, "dies")])
def test_it_does_not_matter_how_long_ago_the_node_was_retired(running, starts, leader):
    cluster = running(**SMALL)
    save(cluster, "kept", 3)
    cluster.kill("storage-2")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()
    away = back_up(cluster, "storage-2")
    roll_back = remember(cluster, "storage-2*.bookmark")
    for _ in range(starts):
        restart_with(cluster, {})
    cluster.start_run()
    running_ones = [name for name, node in cluster.nodes().items() if node["pid"]]
    dead = {"storage-1", "storage-2", *([cluster.leader()] if leader == "dies" else [])}
    cluster.kill(*dead.intersection(running_ones))
    put_in_place(cluster, "storage-2", away)
    roll_back()
    cluster.start("storage-2")
    replace(cluster, "storage-1")

    cluster.pluck("reinstate", "storage-2")
    cluster.start(*dead - set(STORAGE))
    assert_saves_without(cluster, "storage-1")


def test_a_decision_that_waits_for_a_second_node_is_saved_and_the_retirement_undone(cluster):
    fill(cluster)
    retire_and_drain(cluster, "storage-1")
    cluster.kill("storage-0")
    waiting = cluster.client([decision("waiting")])
    eventually(lambda: cluster.status()["busy"], "saving to stop")
    cluster.start("storage-0")
    cluster.pluck("reinstate", "storage-1")
    assert [outcome.result for outcome in waiting.finish()] == ["saved"]
    cluster.wait_until_healthy()
    recover = cluster.kill("storage-0")
    eventually(lambda: not cluster.status()["busy"], "saving to go on")
    fill(cluster)
    recover()
    cluster.check()


@pytest.mark.parametrize("is_reinstating", [False, True])
def test_saved_records_come_back_with_a_silent_node(running, is_reinstating):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    retire_and_drain(cluster, "storage-2")
    save(cluster, "second", 4)
    roll_back_the_rest = remember(cluster, "storage-0*.bookmark", NOTES)
    roll_back = cluster.snapshot("storage-0")
    cluster.wait_until_healthy()
    save(cluster, "victim", 2)
    saved = cluster.objects("list", "--run", 1)
    cut_power(cluster)

    roll_back()
    roll_back_the_rest()  # They lie on the same disk by default.
    start_without(cluster, "storage-1")
    await_the_wait_for(cluster, "storage-1")
    if is_reinstating:
        reinstate = cluster.spawn("reinstate", "storage-2")
        with contextlib.suppress(subprocess.TimeoutExpired):
            reinstate.wait(cluster.allow(6))
    cluster.start("storage-1")
    if is_reinstating:
        assert reinstate.wait(PATIENCE_S) == 0
    cluster.leader()
    assert cluster.objects("list", "--run", 1) == saved


@pytest.mark.parametrize("with_bookmarks", [False, True])
def test_records_that_a_reinstated_node_took_do_not_go_silently(running, with_bookmarks):
    cluster = running(**SMALL)
    cluster.pluck("retire", "storage-2", "--yes")
    save(cluster, "first", 2)
    roll_back = cluster.snapshot("storage-0")
    roll_back_the_rest = remember(cluster, NOTES, *(["storage-0*.bookmark"] if with_bookmarks else []))
    save(cluster, "second", 6)
    cluster.pluck("reinstate", "storage-2")
    cluster.kill("storage-1")
    save(cluster, "victim", 2)
    cut_power(cluster)

    roll_back()
    roll_back_the_rest()
    cluster.wipe("storage-2")
    forget(cluster, "storage-2*.bookmark")
    start_in_doubt(cluster)


def test_a_retirement_that_was_undone_on_another_machine_does_not_discard_the_log(configured):
    cluster = configured(hosts=THREE_SERVERS)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    save(cluster, "kept", 2)
    cluster.pluck("retire", "storage-2", "--yes", "-c", machines.files["a"])
    cluster.pluck("reinstate", "storage-2", "-c", machines.files["b"])
    cluster.wait_for_two_copies()
    machines.down()
    machines.wipe(*TWO)
    machines.up()
    assert len(listed(cluster, 1)) == 2 and cluster.start_run() == 2


def start_on_the_old_end(configured, second_disk, keeps_the_note=True):
    """A node that was replaced after `down` returns, the other fails, and their stand-in boots late."""
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster, "first")
    retire_and_drain(cluster, "storage-0")
    cluster.down()
    old = {name: back_up(cluster, name) for name in STORAGE[1:]}
    roll_back = remember(cluster, "storage-[12]*.bookmark", *([] if keeps_the_note else [NOTES]))

    start_without(cluster, "storage-2")
    await_the_wait_for(cluster, "storage-2")
    replace(cluster, "storage-2")
    cluster.leader()
    cluster.pluck("reinstate", "storage-0")
    cluster.wait_until_healthy()
    cluster.kill("storage-2")
    eventually(lambda: cluster.pluck("retire", "storage-2", "--yes", expect=None).returncode == 0, "retire")
    saved = take_run(cluster, "second")
    cluster.wait_for_two_copies()
    cut_power(cluster)

    put_all_in_place(cluster, old)
    roll_back()
    if second_disk == "lost":
        cluster.wipe("storage-1")
        forget(cluster, "storage-1*.bookmark")
    start_without(cluster, "storage-0")
    return cluster, saved


@pytest.mark.parametrize("second_disk", ["lost", "old"])
def test_an_old_clean_end_hides_no_later_run(configured, second_disk):
    cluster, saved = start_on_the_old_end(configured, second_disk)
    assert_in_doubt(cluster)
    cluster.start("storage-0")
    cluster.leader()
    assert cluster.read_run(2).records == saved


@pytest.mark.parametrize("second_disk", ["lost", "old"])
def test_a_late_node_that_alone_has_heard_of_a_run_raises_an_alarm_and_keeps_it(configured, second_disk):
    cluster, _ = start_on_the_old_end(configured, second_disk, keeps_the_note=False)
    later = stored(cluster, ["storage-0"])
    cluster.leader()
    take_run(cluster, "again")
    cluster.start("storage-0")
    eventually(lambda: "other_history" in cluster.status()["alarm_kinds"], "the alarm", cluster.allow(10))
    assert "storage-0" in alarms(cluster)
    for run in (1, 2):
        release(cluster, run, f"export{run}")
    time.sleep(cluster.allow(GOSSIP_S))
    assert stored(cluster, ["storage-0"]) == later
