"""The log takes room too. It spares full disks, and when it fills them the alarm says what helps."""

import time

import pytest

from checker.detector import MS, US, Detector
from harness import blobs
from harness.archives import archive, folders
from harness.client import decision
from harness.releases import release, two_copies
from harness.room import on_disks
from harness.waiting import eventually, now


def log_bytes(cluster):
    return sum(file.stat().st_size for file in cluster.folder("storage-0").rglob("pages-*"))


def test_a_paused_run_logs_no_link_losses_on_full_disks(configured, cleanup):
    detector = Detector(modules=20, links_per_module=1, channels=1, buffer_s=2)
    faults = [
        {"kind": "drop", "link": n, "start_s": n / 20, "length_s": 0.01, "every_s": 1} for n in range(20)
    ]
    cluster, disks = on_disks(configured, cleanup, [{}] * 3, detector=detector, faults=faults)
    assert cluster.results(decision("k")) == ["saved"]
    for disk in disks:
        disk.fill()
    eventually(lambda: cluster.status()["busy"] == "storage", "busy")
    cluster.pluck("run", "pause")
    time.sleep(1)
    before = log_bytes(cluster)
    time.sleep(3)
    assert log_bytes(cluster) - before <= 4 * 4096
    cluster.stop_run()
    release(cluster, *two_copies(cluster))


def raise_the_quota(cluster):
    cluster.down()
    cluster.reconfigure(settings={"cluster.storage_quota_bytes": 100_000_000})
    cluster.up()


def archive_the_run(cluster):
    cluster.stop_run()
    archive(cluster, folders(cluster))
    eventually(lambda: not any(map(cluster.alarms_of, cluster.names("storage"))), "room")
    eventually(lambda: len(blobs.pages(cluster)) < 10, "the log to go")


@pytest.mark.parametrize("remedy", [raise_the_quota, archive_the_run])
def test_a_log_that_fills_the_quota_names_two_remedies_and_goes_on_with_either(running, remedy):
    detector = Detector(links_per_module=1, channels=1)
    cluster = running(detector=detector, settings={"cluster.storage_quota_bytes": 3_000_000})
    first = cluster.submit(decision("first"))[0]

    def fills_up():
        t = now() + 500 * MS
        cluster.results(*(decision(f"{t}-{n:040}", t, before=0, after=20 * US) for n in range(3000)))
        return cluster.status()["busy"] == "storage"

    eventually(fills_up, "the log to fill the quota")

    # Triggers are refused a little before the alarm comes, and commands still add to the log.
    def commands_raise_the_alarm():
        for command in ("pause", "resume") * 10:
            cluster.pluck("run", command)
        return cluster.alarms_of("storage-0")

    (alarm,) = eventually(commands_raise_the_alarm, "the alarm")
    assert "raise storage_quota_bytes" in alarm and "export and release" not in alarm
    assert "`pluck archive` every run" in alarm
    remedy(cluster)
    cluster.start_run()
    assert cluster.results(decision("after")) == ["saved"]
    assert cluster.alarms_of("storage-0") == []
    assert cluster.record(first)["complete"]
