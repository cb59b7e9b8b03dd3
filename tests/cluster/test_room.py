"""However room is spread or taken away, a trigger is saved or busy, and a run can be stopped and released."""

import ctypes
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import MS
from harness.client import decision, window
from harness.disks import Disk
from harness.heavy import HEAVY, play
from harness.releases import Mounts, release, two_copies
from harness.room import NOISY, NOISY_LINKS, kept_full, on_disks, send_noise
from harness.waiting import eventually, now

PR_CAPBSET_DROP, CAP_SYS_RESOURCE = 24, 24


def test_uneven_disks_accept_only_what_they_can_save(configured, cleanup):
    """The two small disks could take 52 MB with a copy of each pack on the large one. Records count twice."""
    sizes = [{"megabytes": size} for size in (200, 32, 32)]
    cluster, _ = on_disks(configured, cleanup, sizes, detector=NOISY, readouts=1, settings=NOISY_LINKS)
    begin = send_noise(cluster, 1600)
    results = []
    for megabytes in (25, 10):
        length = megabytes * 10**6 // (2 * NOISY.channels) * NOISY.sample_period_ns
        (outcome,) = cluster.submit(window(f"{megabytes} MB", begin, begin + length), timeout=20)
        results.append(outcome.result)
    assert results == ["busy", "saved"]
    cluster.stop_run()


def test_disks_without_inodes_mean_busy_and_keep_some_for_stop_and_release(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{"inodes": 200}] * 3)
    early = cluster.client([decision("accepted before", now() + 3000 * MS, send=0)], timeout=20)
    early.wait_for("accepted")
    for disk in disks:
        disk.use_up_inodes()
    eventually(lambda: cluster.status()["busy"] == "storage", "busy", 10)
    assert "inodes" in cluster.alarms_of("storage-0")[0]
    assert cluster.results(decision("no room")) == ["busy"]
    assert [outcome.result for outcome in early.finish()] == ["saved"]
    cluster.down()
    cluster.up()
    release(cluster, *two_copies(cluster))
    for disk in disks:
        disk.free_inodes()
    cluster.start_run()
    eventually(lambda: cluster.results(decision(str(now()))) == ["saved"], "room again")


def test_a_run_is_stopped_and_released_on_disks_that_are_kept_full(configured, cleanup):
    cluster, disks = on_disks(configured, cleanup, [{}] * 3, detector=HEAVY)
    assert set(play(cluster, 5)) == {"saved"}
    with kept_full(disks):
        eventually(lambda: cluster.status()["busy"] == "storage", "busy")
        for command in ("pause", "resume") * 10:
            cluster.pluck("run", command)
            time.sleep(0.05)
        cluster.stop_run()
        release(cluster, *two_copies(cluster))
        cluster.down()
        cluster.up()
    assert "released" in cluster.pluck("get", 1, "--run", 1, expect=1).stderr


@pytest.mark.parametrize("left_bytes", [0, 4 << 20])
def test_triggers_are_saved_that_were_accepted_before_something_else_took_the_room(
    configured, cleanup, left_bytes
):
    cluster, disks = on_disks(configured, cleanup, [{}] * 3)
    resume = cluster.pause(*cluster.names("builder"))  # However long the filling takes, it comes first.
    client = cluster.client(
        [decision(f"k{n}", now() + (2000 + 20 * n) * MS, send=0) for n in range(20)], timeout=20
    )
    client.wait_for("accepted", 20)
    for disk in disks:
        disk.fill(leaving=left_bytes)
    assert client.heard("saved") == []
    resume()
    assert {outcome.result for outcome in client.finish()} == {"saved"}
    assert cluster.status()["busy"] == "storage"
    cluster.check()


def start_as_an_ordinary_user(cluster):
    """As far as disks can tell. A thread passes its capabilities on only to what it starts."""

    def start():
        assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_RESOURCE, 0, 0, 0) == 0
        cluster.up()

    with ThreadPoolExecutor(1) as thread:
        thread.submit(start).result()


def test_a_run_is_stopped_and_released_when_root_has_taken_its_own_blocks_too(configured, cleanup):
    cluster = configured(detector=HEAVY)
    mounts = Mounts(cluster.root, cleanup)
    points = [mounts.new_disk() for _ in range(3)]
    cluster.folder("storage-0").parent.mkdir()
    for number, point in enumerate(points):
        cluster.folder(f"storage-{number}").symlink_to(point)
    start_as_an_ordinary_user(cluster)
    cluster.start_run()
    assert set(play(cluster, 5)) == {"saved"}
    time.sleep(0.5)  # For the ballast to be made.
    for point in points:
        Disk(point, 64).fill()
        # The nodes run as root too, so the reserved blocks pass to another user once root has taken them.
        subprocess.run(["mount", "-o", "remount,resuid=65534,resgid=65534", point], check=True)
    eventually(lambda: cluster.status()["busy"] == "storage", "busy")
    for command in ("pause", "resume") * 5:
        cluster.pluck("run", command)
    cluster.stop_run()
    release(cluster, *two_copies(cluster))


def test_two_copies_on_one_disk_release_nothing_without_the_operator_s_word(cluster, cleanup):
    play(cluster, 3)
    cluster.stop_run()
    a, b = two_copies(cluster)
    mounts = Mounts(cluster.root, cleanup)
    elsewhere = mounts.new_disk()
    for file in b.iterdir():
        (elsewhere / file.name).symlink_to(file)
    for second in (b, mounts.bind(b), elsewhere):
        assert "--same-filesystem" in cluster.pluck("release", "--run", 1, a, second, expect=1).stderr
    assert cluster.verifies(1)
    assert "It is released" in cluster.pluck("release", "--run", 1, a, b, "--same-filesystem").stdout
