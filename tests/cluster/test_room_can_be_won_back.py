"""Full disks hold up neither accepted triggers nor a start, and runs that are safe elsewhere leave them."""

from checker.detector import SECOND
from harness import archives, blobs
from harness.archivers import SHORT_VOLUMES
from harness.client import decision
from harness.disks import stored_bytes
from harness.fillers import MEGABYTES, ROOTS_RESERVE, fill_under_accepted_triggers
from harness.histories import SMALL, STORAGE, release, save
from harness.known_bugs import known_bug, open_bug
from harness.room import on_disks, replace_the_leader, start_with_a_record_that_waits
from harness.waiting import eventually, now


@open_bug(958, "the log is freed only from its start, and never by `release`")
def test_a_released_run_gives_back_its_room_also_if_that_is_mostly_log(running):
    cluster = running(**SMALL)
    activity = {"hits": [{"link": n % 2, "t": SECOND + n * 977, "charge": 900 + n} for n in range(3000)]}
    folder = cluster.folder("storage-0")

    def log_more():
        lines = [decision(f"{now()}-{n}", SECOND, 0, 20_000, activity=activity) for n in range(30)]
        cluster.client(lines, origin=None).transcript()
        return stored_bytes(folder)

    eventually(lambda: log_more() > 500_000, "a large log")
    cluster.stop_run()
    before = stored_bytes(folder)
    release(cluster, 1)
    with known_bug():
        eventually(lambda: stored_bytes(folder) < before / 2, "half of the room", cluster.allow(15))


def test_a_run_is_archived_by_hand_after_the_archivers_were_removed(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "early", 1)
    eventually(lambda: cluster.status()["archived"] == 1, "a volume")
    away = pair[1].rename(cluster.root / "away")
    save(cluster, "late", 1)
    cluster.down()
    away.rename(pair[1])
    cluster.reconfigure(settings={})
    cluster.up()
    archives.archive(cluster, pair)
    eventually(lambda: not blobs.packs(cluster, 1), "the packs to go", cluster.allow(10), every=0.5)
    for source in ((), *(("--archive", folder) for folder in pair)):
        assert cluster.objects("verify", "--run", 1, *source)[0]["records_checked"] == 2


def test_commands_are_logged_after_every_start_on_disks_without_inodes(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{"inodes": 200}] * 3, **SMALL)
    save(cluster, "key", 2)
    for disk in disks:
        disk.use_up_inodes()
    for action in ["pause", "resume"] * 25:  # More starts than inodes are kept back.
        cluster.kill(*STORAGE)()
        command = cluster.spawn("run", action)
        eventually(lambda command=command: command.poll() == 0, f"`run {action}`", cluster.allow(8))


@open_bug(240, "takeovers beside restarts of the builders overfill the room")
def test_an_accepted_record_is_saved_however_often_it_is_stored(configured, running, tmp_path):
    cluster, client, _ = start_with_a_record_that_waits(configured, running, tmp_path)
    for _ in range(4):
        cluster.kill(*cluster.names("builder"))
        replace_the_leader(cluster)
    cluster.pluck("exclude", "--link", 7)
    with known_bug():
        eventually(lambda: client.heard("saved"), "the record", cluster.allow(8))


@open_bug(271, "on disks that root has filled, a third run's triggers wait")
def test_the_accepted_triggers_of_four_runs_are_saved_on_filled_disks(configured, cleanup):
    cluster, client = fill_under_accepted_triggers(configured, cleanup, *ROOTS_RESERVE, runs=4, timeout=None)
    with known_bug():
        eventually(lambda: len(client.heard("saved")) == MEGABYTES, "every record", cluster.allow(8))
