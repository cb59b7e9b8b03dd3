"""Two storage disks are lost, or the end of the log with them. No number is used twice."""

import contextlib
import os
import re
import shutil
import struct

import pytest

from checker.detector import SECOND
from harness import blobs
from harness.client import decision
from harness.disks import compiled, preloading
from harness.folders import back_up
from harness.histories import (
    NOTES,
    SMALL,
    STORAGE,
    TWO,
    alarms,
    assert_in_doubt,
    assert_takes_data,
    cut_power,
    forget,
    listed,
    put_all_in_place,
    remember,
    salvage,
    save,
    start_in_doubt,
    wait_for_the_notes,
)
from harness.holes import is_called_lost
from harness.layout import THREE_SERVERS
from harness.users import NOBODY, run_as_nobody
from harness.waiting import eventually, now

KEYS = ["k0", "k1", "k2"]


def fill(cluster, seconds=0.5):
    with cluster.load(reader=False) as load:
        load.run_for(seconds)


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
    salvage(cluster)
    run = assert_takes_data(cluster)
    cluster.down()
    replacements = {name: back_up(cluster, name) for name in TWO}
    put_all_in_place(cluster, lost)
    errors = cluster.pluck("up", "--detach", "--no-restart", "--timeout", 8, expect=1).stderr
    assert "pluck salvage" in errors and "storage-0" in errors and "storage-1" in errors
    assert cluster.status()["leader"] is None

    cluster.kill_everything()
    put_all_in_place(cluster, replacements)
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


def test_files_that_cannot_be_read_are_not_given_up(configured):
    cluster = configured(**SMALL)
    run_as_nobody(cluster)
    cluster.up()
    cluster.start_run()
    cluster.kill("storage-2")
    client = cluster.client()  # Its user could not read a file of decisions.
    client.feed(*map(decision, KEYS))
    client.wait_for("saved", len(KEYS))
    cluster.kill_everything()
    cluster.wipe("storage-0")
    locked = list(cluster.folder("storage-1").rglob("pages-*"))
    for file in locked:  # As `sudo` leaves them.
        os.chown(file, 0, 0)
        file.chmod(0o600)

    start_in_doubt(cluster)
    for options in ([], ["--from", "storage-2"], ["--empty"]):
        errors = cluster.pluck("salvage", *options, "--yes", expect=1).stderr
        assert "cannot be read" in errors and "storage-1" in errors
    assert_in_doubt(cluster)
    cluster.kill_everything()
    for file in locked:
        os.chown(file, NOBODY, NOBODY)
    cluster.up()
    assert len(cluster.objects("get", "--run", 1, "1-3")) == 3


# Damage.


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


def take_name(draft):
    with contextlib.suppress(FileExistsError):
        draft.mkdir()
    return draft.is_dir()


def zero(page):
    """As if it had never been written."""
    for file, start in page.places:
        with open(file, "r+b") as opened:
            opened.seek(start - blobs.HEADER_BYTES)
            opened.write(bytes(blobs.HEADER_BYTES + len(page.data)))


def test_a_saved_record_does_not_silently_go_with_the_last_pages(running):
    cluster = running(**SMALL)
    cluster.kill("storage-2")
    assert cluster.results(decision("first")) == ["saved"]
    for name in TWO:  # So the bookmarks' files stay behind, as they do for a quarter of a second.
        eventually(lambda: take_name(cluster.root / "state" / f"{name}.bookmark.partial"), "no write")
    resume = cluster.pause(*TWO)
    stamps = {file: file.read_bytes() for file in cluster.root.glob("state/*/blobs/stamp-*")}
    resume()
    assert cluster.results(decision("the victim")) == ["saved"]
    cluster.kill_everything()
    cluster.lose_memory()
    forget(cluster, NOTES)
    for file in cluster.root.glob("state/*/blobs/stamp-*"):  # And the stamps, as they do for 5 s.
        file.unlink()
    for file, stamp in stamps.items():
        file.write_bytes(stamp)
    first = blobs.page_with(cluster, "the victim").page
    for number, page in blobs.pages(cluster).items():
        if number >= first:
            zero(page)

    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    assert "end of the log is unknown" in alarms(cluster)


# Triggers that were accepted, or saved, round the lost end.


def salvage_beside_accepted_triggers(cluster, loses_bookmarks=False, before_the_salvage=lambda: None):
    """Returns their decisions. Two disks are lost, and no page with them."""
    cluster.pause("builder-0")
    lines = list(map(decision, KEYS))
    client = cluster.client(lines)
    client.wait_for("accepted", len(KEYS))
    client.process.kill()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    # An idle page may have been written since, and be on only some nodes.
    newest = max(blobs.pages(cluster).items())[1]
    for name in set(STORAGE) - {newest.places[0][0].parents[1].name}:
        cluster.wipe(name)
        if loses_bookmarks:
            forget(cluster, f"{name}.bookmark")
    start_in_doubt(cluster)
    before_the_salvage()
    salvage(cluster)
    return lines


def recorded_keys(cluster):
    return [key for _, key in listed(cluster, 1, expect=None)]


def test_a_salvage_saves_the_accepted_triggers(running):
    cluster = running(**SMALL)
    assert cluster.results(decision("saved")) == ["saved"]
    salvage_beside_accepted_triggers(cluster)
    cluster.stop_run()
    assert recorded_keys(cluster) == ["saved", *KEYS]


def test_without_the_bookmarks_they_get_no_record_and_retries_end_in_unknown(running):
    cluster = running(**SMALL)
    assert cluster.results(decision("saved")) == ["saved"]
    lines = salvage_beside_accepted_triggers(cluster, loses_bookmarks=True)
    cluster.stop_run()
    assert recorded_keys(cluster) == ["saved"]
    assert all(is_called_lost(cluster, line) for line in lines)


def salvaged_without_a_builder(running):
    cluster = running(**SMALL)
    salvage_beside_accepted_triggers(cluster, before_the_salvage=lambda: cluster.kill("builder-0"))
    cluster.wait_for_two_copies()
    return cluster


@pytest.mark.parametrize("takeover", [False, True])
def test_accepted_triggers_wait_for_a_builder_after_a_salvage(running, takeover):
    cluster = salvaged_without_a_builder(running)
    if takeover:
        cluster.kill(cluster.leader())
        cluster.leader()
    cluster.start("builder-0")
    cluster.stop_run()  # It is still stopping.
    cluster.start_run()
    eventually(lambda: cluster.results(decision("later")) == ["saved"], "a later trigger to be saved")
    cluster.stop_run()
    assert recorded_keys(cluster) == KEYS


def test_their_run_is_not_released_meanwhile(running):
    cluster = salvaged_without_a_builder(running)
    copies = [cluster.root / name for name in ("one", "two")]
    for copy in copies:
        cluster.pluck("export", "--run", 1, copy, expect=None)
    options = ("--same-filesystem", "--accept-losses")
    release = cluster.pluck("release", "--run", 1, *copies, *options, expect=None)
    assert release.returncode != 0, release.stdout


def read_a_record_that_only_two_nodes_have(cluster, meanwhile=lambda: None):
    resume = cluster.pause("builder-0")
    client = cluster.client([decision("victim")])
    client.wait_for("accepted")
    blobs.wait_for_third_copies(cluster)
    cluster.kill("storage-2")
    result = meanwhile()
    resume()
    assert cluster.record(*client.finish())["complete"]
    return result


def assert_no_second_record(cluster):
    cluster.stop_run()
    records = cluster.objects("list", "--run", 1, expect=None)
    assert [each for each in records if each["key"] == "victim" and not each["complete"]] == []


@pytest.mark.parametrize("with_bookmarks", [False, True])
def test_a_trigger_whose_record_was_read_gets_no_other(running, with_bookmarks):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    roll_back = cluster.snapshot(*TWO)
    roll_back_the_rest = remember(cluster, NOTES, *(["storage-[01]*.bookmark"] if with_bookmarks else []))
    cluster.wait_until_healthy()
    save(cluster, "second", 6)
    read_a_record_that_only_two_nodes_have(cluster)
    cut_power(cluster)

    roll_back()
    roll_back_the_rest()  # They lie on the same disk by default.
    start_in_doubt(cluster)
    salvage(cluster, "--from", "storage-2")
    assert_no_second_record(cluster)


@pytest.mark.parametrize("note", ["stays", "goes back"])
def test_all_disks_with_a_record_go_back(running, note):
    cluster = running(**SMALL)
    patterns = ["storage-[01]*.bookmark", *([] if note == "stays" else [NOTES])]
    roll_backs = read_a_record_that_only_two_nodes_have(
        cluster, lambda: [remember(cluster, *patterns), cluster.snapshot(*TWO)]
    )
    wait_for_the_notes(cluster)
    cut_power(cluster)

    for roll_back in roll_backs:
        roll_back()
    if note == "stays":
        start_in_doubt(cluster)
        salvage(cluster)
        assert_no_second_record(cluster)
    else:  # Nothing tells this from a power cut at that time, which costs the samples and says so.
        cluster.up()
        cluster.stop_run()
        (record,) = cluster.objects("get", "--run", 1, 1)
        assert record["key"] == "victim" and not record["complete"]
        assert all(fragment["missing"] and not fragment["spans"] for fragment in record["fragments"])


def salvage_without_two_disks(cluster):
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    salvage(cluster)


def test_retries_of_what_only_the_lost_pages_had_end_in_unknown_and_their_exclusions_stay(running):
    cluster = running(**SMALL)
    cluster.kill("storage-2")
    lost = decision("lost")
    assert cluster.results(lost) == ["saved"]
    cluster.pluck("exclude", "--link", 1)
    excluded = cluster.pluck("exclude").stdout
    ahead = decision("ahead", now() + 9 * SECOND, send=now())
    client = cluster.client([ahead])
    client.wait_for("accepted")
    client.process.kill()
    salvage_without_two_disks(cluster)

    assert cluster.pluck("exclude").stdout == excluded
    assert is_called_lost(cluster, lost)
    cluster.start_run()
    assert is_called_lost(cluster, ahead) and is_called_lost(cluster, lost)
    assert cluster.results(decision("new")) == ["saved"]
