"""A trigger for which there is room is not refused as `busy`."""

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.disks import SmallDisk
from harness.layout import striped_hosts
from harness.waiting import now


def steady(cluster, seconds, every):
    begin = now()
    return cluster.client([decision(str(t), t) for t in range(begin, begin + seconds * SECOND, every)])


def refused_for_storage(client):
    client.finish()
    return [event for event in client.heard("refused") if "storage" in event.get("detail", "")]


def test_storage_is_not_full_when_one_of_two_data_hosts_loses_its_node(running):
    """The leader awaits the node for only 0.3 s, which a busy machine may sleep through. So it dies often."""
    cluster = running(hosts=striped_hosts(2), isolated=True, settings={"cluster.layout": "striped"})
    for _ in range(4):
        pids = cluster.pids("storage-0")
        client = steady(cluster, 3, 5 * MS)
        client.wait_for("saved", 50)
        restart = cluster.fail("kill", "storage-0", pids=pids)
        assert not refused_for_storage(client)
        restart()
        cluster.wait_until_healthy()


@pytest.mark.heavy
def test_storage_is_not_full_while_a_neighbour_saves_a_record_that_fits(configured, cleanup, tmp_path):
    """The record has 154 MB, and the disk 1,200."""
    disk = tmp_path / "disk"
    cleanup.enter_context(SmallDisk(disk, 1200))

    def start_on_the_disk(detector):
        cluster = configured(detector=detector, readouts=1, settings={"detector.hold_s": 7})
        (cluster.root / "state").mkdir()
        for name in cluster.names("storage"):
            folder = disk / cluster.root.name / name
            folder.mkdir(parents=True)
            cluster.folder(name).symlink_to(folder)
        cluster.up()
        cluster.start_run()
        return cluster

    neighbour = start_on_the_disk(Detector(modules=1, links_per_module=1, channels=256, buffer_s=7))
    cluster = start_on_the_disk(Detector())
    begin = now()
    neighbour.client([window("large", begin, begin + 6 * SECOND, send=0)]).wait_for("accepted")
    assert not refused_for_storage(steady(cluster, 8, 100 * MS))


def test_a_type_that_stays_within_its_share_leaves_the_rest_to_others(running):
    cluster = running(settings={"detector.hold_s": 4, "admission.shares.beam": 0.5})
    end = now() + 9 * SECOND
    client = cluster.client(
        [
            window("beam", end - 1990 * MS, end, type="beam", send=0),
            window("within the rest", end - 3 * SECOND, end - 2 * SECOND, send=0),
            window("beyond the rest", end - 4500 * MS, end - 3 * SECOND, send=0),
        ]
    )
    assert [outcome.result for outcome in client.finish()] == ["saved", "saved", "busy"]
