"""Two storage disks are lost, or the end of the log with them. No number is used twice."""

import re
import shutil
import struct

import pytest

from harness import blobs
from harness.client import decision
from harness.disks import compiled, preloading
from harness.folders import back_up, put_in_place
from harness.layout import THREE_SERVERS
from harness.waiting import eventually

TWO = ("storage-0", "storage-1")


def fill(cluster, seconds=0.5):
    with cluster.load(reader=False) as load:
        load.run_for(seconds)


def listed(cluster, run, expect=0):
    records = cluster.objects("list", "--run", run, expect=expect)
    return [(record["trigger"], record["key"]) for record in records]


def alarms(cluster):
    return " ".join(cluster.status()["alarms"])


def start_in_doubt(cluster):
    assert "pluck salvage" in cluster.pluck("up", "--detach", "--no-restart", expect=1).stderr
    assert "end of the log is unknown" in alarms(cluster)


def assert_takes_data(cluster):
    run = cluster.start_run()
    assert cluster.results(decision(f"new in {run}")) == ["saved"]
    cluster.stop_run()
    assert cluster.verifies(run)
    return run


def lose_the_tail(cluster):
    """Run 1 goes on and run 2 begins while the third node is away. Returns what that node knows of."""
    fill(cluster)
    known = listed(cluster, 1)
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    fill(cluster)
    cluster.stop_run()
    cluster.start_run()
    fill(cluster, 0.2)
    cluster.kill_everything()
    return known


def test_two_disks_wiped_after_a_clean_stop_cost_only_samples_and_need_no_operator(cluster):
    fill(cluster)
    records = listed(cluster, 1)
    cluster.down()
    cluster.wipe(*TWO)
    cluster.up()
    assert listed(cluster, 1) == records
    assert "no good copy" in cluster.pluck("verify", "--run", 1, expect=1).stderr
    assert "nothing to salvage" in cluster.pluck("salvage", "--yes").stdout
    assert assert_takes_data(cluster) == 2

    # The two have the whole log again.
    cluster.down()
    cluster.wipe("storage-2")
    cluster.up()
    assert listed(cluster, 1) == records


def test_hosts_that_go_down_together_leave_a_clean_end(running):
    cluster = running(hosts=THREE_SERVERS)
    fill(cluster)
    records = listed(cluster, 1)
    cluster.down()
    cluster.wipe(*TWO)
    cluster.up()
    assert listed(cluster, 1) == records
    assert assert_takes_data(cluster) == 2


def test_two_disks_wiped_under_a_running_leader_need_no_operator(cluster):
    fill(cluster)
    cluster.stop_run()
    records = listed(cluster, 1)
    recover = cluster.kill(*TWO)
    cluster.wipe(*TWO)
    recover()
    cluster.wait_until_healthy()
    assert listed(cluster, 1) == records
    assert assert_takes_data(cluster) == 2


def test_a_lost_tail_is_served_for_reading_and_salvaged_at_new_numbers(cluster):
    known = lose_the_tail(cluster)
    cluster.lose_memory()  # A claim that the kill left behind would rightly hold up the `down` below.
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    assert listed(cluster, 1) == known
    cluster.pluck("export", "--run", 1, cluster.root / "out", expect=None)
    assert list((cluster.root / "out").rglob("*.h*5"))
    assert "pluck salvage" in cluster.pluck("run", "start", expect=1).stderr

    # Nothing hides the loss from the next start.
    cluster.down()
    start_in_doubt(cluster)
    asked = cluster.pluck("salvage", expect=1)
    assert "storage-0 is empty" in asked.stdout and "Run 1 was running" in asked.stdout
    assert cluster.status()["leader"] is None

    cluster.pluck("salvage", "--yes")
    assert assert_takes_data(cluster) == 1002
    assert "skipped" in cluster.pluck("list", "--run", 2, expect=1).stderr
    assert "end of run 1 was lost" in cluster.pluck("list", "--run", 1).stderr
    cluster.down()
    cluster.up()
    assert listed(cluster, 1) == known
    assert assert_takes_data(cluster) == 1003


def page_ends(cluster):
    """Each copy of each page: its number, its file, and the place of its last byte."""
    for file in (file for name in cluster.names("storage") for file in cluster.folder(name).rglob("pages-*")):
        data = file.read_bytes()
        for header in re.finditer(b"PLKE", data):
            offset, size, number = struct.unpack_from("<8xII16xQ", data, header.start())
            if offset == header.start():
                yield number, file, offset + 72 + size - 1


@pytest.mark.parametrize("pages", [1, 6])
def test_damage_to_every_copy_of_the_last_pages_is_not_taken_for_a_torn_write(cluster, pages):
    fill(cluster)
    cluster.stop_run()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    copies = list(page_ends(cluster))
    for number, file, place in copies:
        if number > max(copies)[0] - pages:
            data = bytearray(file.read_bytes())
            data[place] ^= 1
            file.write_bytes(data)
    for _ in range(2):
        cluster.kill_everything()
        start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    assert assert_takes_data(cluster) == 1002


def test_disks_that_come_back_before_a_salvage_end_the_doubt(cluster):
    lose_the_tail(cluster)
    for name in TWO:
        shutil.move(cluster.folder(name), cluster.root / f"{name}.away")
    start_in_doubt(cluster)
    recover = cluster.kill(*TWO)
    cluster.wipe(*TWO)
    for name in TWO:
        shutil.move(cluster.root / f"{name}.away", cluster.folder(name))
    recover()
    cluster.wait_until_healthy()
    cluster.stop_run()
    assert cluster.verifies(1) and cluster.verifies(2)
    assert assert_takes_data(cluster) == 3


def test_disks_that_come_back_after_a_salvage_do_not_outvote_it(cluster):
    lose_the_tail(cluster)
    lost = {name: back_up(cluster, name) for name in TWO}
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    run = assert_takes_data(cluster)
    cluster.down()
    replacements = {name: back_up(cluster, name) for name in TWO}
    for name, folder in lost.items():
        put_in_place(cluster, name, folder)
    errors = cluster.pluck("up", "--detach", "--no-restart", "--timeout", 8, expect=1).stderr
    assert "storage-2 went on after a `pluck salvage`" in errors

    cluster.kill_everything()
    for name, folder in replacements.items():
        put_in_place(cluster, name, folder)
    cluster.up()
    assert cluster.verifies(run)


def test_retiring_one_node_while_another_is_empty_reuses_no_number(cluster):
    lose_the_tail(cluster)
    cluster.wipe(*TWO)
    cluster.start(*(name for name in cluster.nodes() if name != "storage-0"))
    eventually(lambda: "storage-0" in cluster.pluck("status", expect=None).stdout, "the search to wait")
    eventually(
        lambda: "pluck salvage" in cluster.pluck("retire", "storage-0", "--yes", expect=1).stderr, "the doubt"
    )
    cluster.pluck("salvage", "--yes")
    cluster.pluck("retire", "storage-0", "--yes")
    assert assert_takes_data(cluster) == 1002


def test_folders_that_were_copied_one_after_another_in_a_run_start(cluster):
    fill(cluster)
    early = listed(cluster, 1)
    with cluster.load(reader=False) as load:
        restores = []
        for name in cluster.names("storage"):
            load.run_for(0.5)
            restores.append(cluster.snapshot(name))
    cluster.down()
    for restore in restores:
        restore()
    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    cluster.pluck("salvage", "--yes")
    cluster.stop_run()
    assert set(early) < set(listed(cluster, 1, expect=None))  # It names the triggers that were given up.
    assert_takes_data(cluster)


@pytest.mark.parametrize("repaired", [True, False], ids=["repaired", "found at the start"])
def test_a_bad_block_in_a_log_file_does_not_stop_a_cold_start(cluster, repaired):
    fill(cluster)
    file = max(cluster.folder("storage-0").rglob("pages-*"), key=lambda each: each.stat().st_size)
    env = {**preloading(compiled("bad_block")), "BAD_BLOCK_FILE": str(file)}
    if repaired:
        cluster.kill("storage-0")
        cluster.start("storage-0", env=env)
        eventually(lambda: cluster.alarms_of("storage-0"), "the block to be found")
        cluster.wait_for_two_copies()
    cluster.kill_everything()
    cluster.start("storage-0", env=env)
    cluster.start(*(name for name in cluster.nodes() if name != "storage-0"))
    cluster.wait_until_healthy()
    cluster.check()
    assert assert_takes_data(cluster) == 2
