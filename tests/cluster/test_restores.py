"""A backup replaces the later history only on an operator's word, and nothing is deleted before that."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.copies import fill
from harness.disks import FailingDisk, SmallDisk
from harness.edits import many_hosts
from harness.folders import back_up, contents, put_in_place
from harness.histories import (
    GOSSIP_S,
    LISTED_ERAS,
    NOTES,
    SMALL,
    SMALL_DETECTOR,
    STORAGE,
    TWO,
    Machines,
    alarms,
    assert_in_doubt,
    assert_refused,
    assert_takes_data,
    back_up_all,
    begin_anew,
    cut_power,
    forget,
    listed,
    put_all_in_place,
    release,
    restart_on,
    restart_with,
    restore,
    restore_on_new_hosts,
    retire_and_drain,
    salvage,
    save,
    start_hosts,
    start_in_doubt,
    start_without,
    stored,
    take_run,
    verdict,
)
from harness.waiting import eventually


def assert_released_run_stays(cluster, backups, seconds=2 * GOSSIP_S):
    """The cluster is down, and has released run 1 since those folders were copied."""
    put_all_in_place(cluster, backups)
    packs = [file for name in backups for file in cluster.folder(name).glob("blobs/run1-*")]
    assert packs
    start_in_doubt(cluster)
    time.sleep(cluster.allow(seconds))
    assert_in_doubt(cluster)
    assert all(file.exists() for file in packs)


@pytest.mark.parametrize("hosts", ["the same", "new"])
def test_a_folder_from_before_a_restore_deletes_nothing(configured, hosts):
    cluster = configured(**SMALL)
    cluster.up()
    first = take_run(cluster, "first")
    backups = back_up_all(cluster)
    take_run(cluster, "abandoned")
    cluster.kill(cluster.leader())()
    release(cluster, 1, "one")
    release(cluster, 2, "two")
    take_run(cluster, "abandoned too")
    later = back_up(cluster, "storage-2")
    (restore_on_new_hosts if hosts == "new" else restore)(cluster, backups)
    second = take_run(cluster, "second")
    run = cluster.runs[-1]
    assert run == 2 if hosts == "new" else run > 3

    restart_on(cluster, "storage-2", later)
    time.sleep(GOSSIP_S)
    if hosts == "new":  # Nobody has given that history up yet.
        assert "other_history" in cluster.status()["alarm_kinds"]
        salvage(cluster)
    for _ in ("now", "and after a restart"):
        assert cluster.objects("get", "--run", run, "1-12") == second
        assert cluster.objects("get", "--run", 1, "1-12") == first
        assert_refused(cluster, "storage-2", later, "another history")
        restart_with(cluster, {})
    assert cluster.start_run() == run + 1


def test_a_backup_is_restored_twice_and_each_history_can_be_had_back(running):
    cluster = running(**SMALL)
    backups = back_up_all(cluster)
    assert assert_takes_data(cluster) == 2
    abandoned = back_up_all(cluster)
    restore(cluster, backups)
    runs = [assert_takes_data(cluster) for _ in range(2)]
    cluster.kill_everything()
    right = {name: back_up(cluster, name) for name in STORAGE}

    put_all_in_place(cluster, abandoned)
    start_in_doubt(cluster)
    assert "another history" in alarms(cluster)
    restart_with(cluster, right)
    assert assert_takes_data(cluster) == runs[-1] + 1

    for folders in (backups, abandoned):
        latest = cluster.runs[-1]
        cluster.down()
        put_all_in_place(cluster, folders)
        start_in_doubt(cluster)
        before = stored(cluster)
        assert f"run {latest}" in cluster.pluck("salvage", expect=1).stdout
        assert stored(cluster) == before
        salvage(cluster)
        assert assert_takes_data(cluster) > latest
    assert listed(cluster, 2) == [(1, "new in 2")] and cluster.verifies(2)
    cut_power(cluster)
    cluster.up()
    eventually(lambda: cluster.status()["alarms"] == [], "no alarm to be left", cluster.allow(20))


def test_a_backup_from_before_a_new_beginning_gives_no_run_number_again(running):
    cluster = running(**SMALL)
    backups = back_up_all(cluster)
    assert assert_takes_data(cluster) == 2
    begin_anew(cluster)
    restore(cluster, backups)
    assert assert_takes_data(cluster) > 2


def test_folders_that_were_copied_one_after_another_in_a_run_start(cluster):
    fill(cluster)
    early = listed(cluster, 1)
    with cluster.load(reader=False) as load:
        roll_backs = []
        for name in cluster.names("storage"):
            load.run_for(0.5)
            roll_backs.append(cluster.snapshot(name))
    cluster.down()
    for roll_back in roll_backs:
        roll_back()
    cluster.pluck("up", "--detach", "--no-restart", expect=None)
    cluster.pluck("salvage", "--yes")
    cluster.stop_run()
    assert set(early) < set(listed(cluster, 1, expect=None))  # It names the triggers that were given up.
    assert_takes_data(cluster)


@pytest.mark.parametrize("has_notes", [False, True])
def test_one_folder_of_a_trial_restore_does_not_pass_for_the_log(running, configured, has_notes):
    cluster = running(**SMALL)
    save(cluster, "before", 1)
    resume = cluster.pause(*STORAGE)
    snapshot = {name: back_up(cluster, name) for name in STORAGE}
    resume()
    save(cluster, "after", 3)
    saved = listed(cluster, 1)
    cluster.kill_everything()
    for name in STORAGE:  # However long that took, the stamps have not been renewed.
        for stamp in cluster.folder(name).rglob("stamp-*"):
            stamp.unlink()
        for stamp in snapshot[name].glob("stamp-*"):
            shutil.copy(stamp, cluster.folder(name) / "blobs")
    if not has_notes:
        forget(cluster, NOTES)

    trial = configured(**SMALL)
    for name in STORAGE:
        shutil.copytree(snapshot[name], trial.folder(name) / "blobs")
    trial.up()
    save(trial, "trial", 1)
    trial.down()
    foreign = back_up(trial, "storage-2")
    put_in_place(cluster, "storage-2", foreign)
    start_in_doubt(cluster)
    assert "--from" in cluster.pluck("salvage", "--yes", expect=1).stderr
    salvage(cluster, "--from", "storage-0")
    assert listed(cluster, 1) == saved
    eventually(lambda: cluster.alarms_of("storage-2"), "the refusal")
    assert_refused(cluster, "storage-2", foreign, "another history")


def test_all_folders_of_a_trial_restore_do_not_pass_although_it_was_salvaged(running, configured):
    cluster = running(**SMALL)
    save(cluster, "common", 1)
    backups = back_up_all(cluster)
    assert_takes_data(cluster)
    cluster.down()
    trial = configured(**SMALL)
    for name in STORAGE:
        shutil.copytree(backups[name], trial.folder(name) / "blobs")
    trial.up()
    trial.kill_everything()
    trial.wipe(*TWO)
    start_in_doubt(trial)
    salvage(trial)
    trial.down()

    put_all_in_place(cluster, {name: back_up(trial, name) for name in STORAGE})
    start_in_doubt(cluster)
    assert "another history" in alarms(cluster)


def test_a_folder_that_has_missed_all_listed_eras_is_admitted_only_if_the_log_went_through_it(running):
    cluster = running(**SMALL)
    save(cluster, "first", 2)
    backups = back_up_all(cluster)
    assert_takes_data(cluster)
    abandoned = back_up_all(cluster)["storage-2"]
    restore(cluster, backups)
    for _ in range(LISTED_ERAS + 2):
        restart_with(cluster, {})

    restart_on(cluster, "storage-2", abandoned)
    eventually(lambda: cluster.alarms_of("storage-2"), "the refusal", 20)
    for _ in ("now", "and after a restart"):
        assert_takes_data(cluster)
        assert_refused(cluster, "storage-2", abandoned, "another history")
        restart_with(cluster, {})

    restart_on(cluster, "storage-2", backups["storage-2"])
    cluster.wait_until_healthy()
    for _ in ("now", "and after a restart"):
        assert_takes_data(cluster)
        assert cluster.alarms_of("storage-2") == []
        assert contents(cluster.folder("storage-2") / "blobs") != contents(backups["storage-2"])
        restart_with(cluster, {})


# Restores that miss some folders.


@pytest.mark.parametrize(
    "was_away, meant",
    [(False, "every backup"), (False, "the later history"), (False, "two backups"), (True, "two backups")],
)
def test_one_forgotten_folder_does_not_delete_the_restored_run(running, was_away, meant):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    backups = back_up_all(cluster)
    if was_away:  # It only makes certain that the newest page does not name that node, as chance often does.
        cluster.kill("storage-1")
        cluster.start_run()
        save(cluster, "later", 40)
        cluster.stop_run()
    release(cluster, 1)
    cluster.down()
    later = back_up(cluster, "storage-2")
    assert_released_run_stays(cluster, {name: backups[name] for name in TWO}, GOSSIP_S)
    errors = cluster.pluck("salvage", "--yes", expect=1).stderr
    assert "--from storage-0" in errors and "--from storage-2" in errors

    if meant == "the later history":
        salvage(cluster, "--from", "storage-2")
        assert "released" in cluster.pluck("verify", "--run", 1, expect=1).stderr
    elif meant == "every backup":
        restore(cluster, {"storage-2": backups["storage-2"]})
    else:
        salvage(cluster, "--from", "storage-0")
        eventually(lambda: cluster.alarms_of("storage-2"), "the refusal")
        assert_refused(cluster, "storage-2", later, "another history")
        restart = cluster.kill("storage-2")
        cluster.wipe("storage-2")
        restart()
        cluster.wait_until_healthy()
        cluster.wait_for_two_copies()
    if meant != "the later history":
        assert len(listed(cluster, 1)) == 3 and cluster.verifies(1)
    if meant == "two backups":
        cluster.start_run()
        cluster.stop_run()
    assert_takes_data(cluster)


def test_a_node_that_was_added_after_the_backup_does_not_delete_the_restored_run(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.down()
    backups = {name: back_up(cluster, name) for name in STORAGE}
    cluster.reconfigure(storage=4)
    cluster.up()
    release(cluster, 1)
    cluster.down()
    assert_released_run_stays(cluster, backups, 0)
    assert "--from storage-0" in cluster.pluck("salvage", "--yes", expect=1).stderr
    salvage(cluster, "--from", "storage-0")
    assert_takes_data(cluster)
    assert cluster.verifies(1)


# Only eight data hosts take third copies of pages, which is under half of 17 nodes.
@pytest.mark.parametrize("data_hosts", [3, 14])
def test_a_restore_that_misses_the_control_hosts_deletes_nothing(running, data_hosts):
    cluster = running(hosts=many_hosts(data_hosts), detector=SMALL_DETECTOR)
    save(cluster, "key", 3)
    cluster.down()
    backups = {name: back_up(cluster, name) for name in cluster.names("storage")}
    cluster.up()
    release(cluster, 1)
    cluster.down()
    assert_released_run_stays(cluster, {name: backups[name] for name in backups.keys() - STORAGE})

    # The node that is named need not hold the backup's last page.
    restore(cluster, {name: backups[name] for name in STORAGE}, "--from", f"storage-{2 + data_hosts}")
    cluster.wait_until_healthy()
    assert len(listed(cluster, 1)) == 3 and cluster.verifies(1)


@pytest.mark.parametrize("last", ["run start", "release", "restart"])
def test_a_partial_restore_after_a_power_cut_deletes_nothing(running, last):
    cluster = running(hosts=many_hosts(14), detector=SMALL_DETECTOR)
    save(cluster, "key", 3)
    cluster.stop_run()
    time.sleep(cluster.allow(1))  # For every node to write its stamp.
    backups = {f"storage-{n}": back_up(cluster, f"storage-{n}") for n in range(3, 17)}
    release(cluster, 1)
    time.sleep(cluster.allow(1))
    if last == "run start":
        cluster.start_run()
    elif last == "restart":
        restart_with(cluster, {})
    time.sleep(cluster.allow(1))  # For every node to write its bookmark.
    cluster.kill_everything()
    cluster.down()
    assert_released_run_stays(cluster, backups)


@pytest.mark.parametrize("goes_down", ["last", "first"])
def test_a_partial_restore_after_downs_in_turn_deletes_nothing(running, goes_down):
    layout = {**many_hosts(8), "control2": ["trigger-2", "etcd-2"], "data8": ["storage-2"]}
    cluster = running(hosts=layout, detector=SMALL_DETECTOR)
    save(cluster, "key", 3)
    cluster.stop_run()
    time.sleep(cluster.allow(1))  # For every node to write its stamp.
    # Its node takes every page of the log, and its `down` needs no takeover.
    missed = min({"control0", "control1"} - {cluster.layout.host_of(cluster.leader())})
    restored = [name for name in cluster.names("storage") if cluster.layout.host_of(name) != missed]
    backups = {name: back_up(cluster, name) for name in restored}
    release(cluster, 1)
    cluster.pluck("down", "--host", missed if goes_down == "first" else "data0")
    with ThreadPoolExecutor(len(cluster.layout.hosts)) as pool:
        others = cluster.layout.hosts.keys() - {missed}
        list(pool.map(lambda host: cluster.pluck("down", "--host", host, "--timeout", 3), others))
    cluster.pluck("down", "--host", missed, "--timeout", 1)
    assert_released_run_stays(cluster, backups)


def test_folders_whose_writes_have_failed_since_a_start_are_no_restore(running):
    cluster = running(hosts=many_hosts(3), detector=SMALL_DETECTOR)
    save(cluster, "key", 30)
    cluster.stop_run()
    cluster.down()
    disk = FailingDisk(cluster.root)

    def up(host):
        start_hosts(cluster, [host], env=disk.env if host.startswith("data") else None)

    def start_all():
        with ThreadPoolExecutor(len(cluster.layout.hosts)) as pool:
            list(pool.map(up, cluster.layout.hosts))

    with disk.fault("read-only"):
        start_all()
        cluster.leader()
        time.sleep(cluster.allow(1))  # For every node to write its bookmark.
        cluster.kill_everything()
    cluster.down()
    start_all()
    assert verdict(cluster)["leader"], alarms(cluster)
    assert cluster.verifies(1)


# Restores and retired nodes.


@pytest.mark.parametrize("is_draining", [False, True])
def test_a_node_that_was_retired_after_the_backup_is_back_in_service(configured, cleanup, is_draining):
    cluster = configured(**SMALL)
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 64)) for name in TWO]
    cluster.up()
    cluster.start_run()
    save(cluster, "old", 20)
    backups = back_up_all(cluster)
    if is_draining:
        for disk in disks:  # In place of a copy that takes hours.
            disk.fill()
        eventually(lambda: all(map(cluster.alarms_of, TWO)), "the disks to be full")
        cluster.pluck("retire", "storage-2", "--yes")
    else:
        retire_and_drain(cluster, "storage-2")
    cluster.down()
    for disk in disks if is_draining else ():
        disk.free()
    put_all_in_place(cluster, backups)

    cluster.pluck("up", "--detach", expect=1)
    salvage(cluster)
    cluster.wait_until_healthy()
    assert cluster.status()["retired"] == []
    cluster.wait_for_two_copies()
    cluster.kill("storage-2")
    time.sleep(cluster.allow(GOSSIP_S))
    assert cluster.status()["not_answering"] == []


def test_a_restore_takes_back_retired_nodes_of_two_hosts(configured):
    rest = ["readout-0", "builder-0", "monitor-0", "storage-0"]
    rest += [f"{role}-{n}" for role in ("trigger", "etcd") for n in range(3)]
    hosts = {"main": rest, **{f"store{n}": [f"storage-{n}"] for n in (1, 2, 3)}}
    cluster = configured(hosts=hosts, detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    machines.up()
    machines.down("--timeout", 2)
    folders = list(map(machines.folder, cluster.names("storage")))
    backups = [shutil.copytree(folder, cluster.root / f"old-{folder.name}") for folder in folders]
    machines.up()
    for n in (2, 3):
        retire_and_drain(cluster, f"storage-{n}", "-c", machines.files[f"store{n}"])
    machines.down("--timeout", 2)
    for folder, backup in zip(folders, backups):
        shutil.rmtree(folder)
        shutil.copytree(backup, folder)

    machines.start()
    assert_in_doubt(cluster)
    salvage(cluster)
    cluster.wait_until_healthy()
    assert cluster.status()["retired"] == []


@pytest.mark.parametrize(
    "is_reinstated, loses_a_bookmark, had_retired",
    [(False, False, False), (True, False, False), (True, True, False), (True, True, True)],
)
def test_a_refused_folder_brings_no_abandoned_history_back(
    configured, is_reinstated, loses_a_bookmark, had_retired
):
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster, "first")
    retire_and_drain(cluster, "storage-2")
    cluster.down()
    backups = {name: back_up(cluster, name) for name in TWO}
    cluster.up()
    cluster.pluck("reinstate", "storage-2")
    cluster.up()
    if had_retired:  # The node whose true bookmark will be left.
        cluster.wait_for_two_copies()
        retire_and_drain(cluster, "storage-1")
    take_run(cluster, "abandoned")
    cluster.wait_for_two_copies()

    cluster.down()
    put_all_in_place(cluster, backups)
    start_without(cluster, "storage-2")  # It starts last, since its folder would be the later history.
    assert_in_doubt(cluster)
    salvage(cluster)
    cluster.start("storage-2")
    assert (cluster.status()["run"], cluster.status()["retired"]) == (1, ["storage-2"])
    assert "skipped" in cluster.pluck("list", "--run", 2, expect=1).stderr
    take_run(cluster, "true")
    take_run(cluster, "true too")
    if is_reinstated:  # Its folder stays refused.
        cluster.pluck("reinstate", "storage-2")
    cluster.down()

    cluster.wipe(*TWO)  # Two lost disks, or a new beginning.
    forget(cluster, NOTES, *(["storage-0*.bookmark"] if loses_a_bookmark else []))
    cluster.start(*cluster.nodes())
    assert_in_doubt(cluster)
    eventually(lambda: "of another history" in alarms(cluster), "the cause", cluster.allow(5))
    assert_in_doubt(cluster)
