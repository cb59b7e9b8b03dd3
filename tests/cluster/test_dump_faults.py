"""A dump outlasts its leader, its run and its cluster. The simulator has the other faults."""

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision
from harness.disks import FailingDisk, ImageDisk, keep_mounts_private
from harness.dumps import accepted, dump
from harness.histories import SMALL, SMALL_DETECTOR, assert_in_doubt, salvage, start_hosts
from harness.layout import THREE_SERVERS
from harness.waiting import eventually, now, sleep_until


def test_a_dump_outlasts_a_takeover_a_restart_and_a_stall_of_all_trigger_nodes(running):
    cluster = running(detector=SMALL_DETECTOR)
    line = dump("supernova", 8)
    client = accepted(cluster, line)
    status = cluster.status()
    assert status["dumps"] and status["single_copy_blobs"] != 0
    cluster.kill(cluster.leader())()
    cluster.wait_until_healthy()
    assert cluster.results(decision("beside it")) == ["saved"]
    readout = cluster.pids("readout-0")
    resume = cluster.pause(*cluster.names("trigger"))
    cluster.fail("kill", "readout-0", pids=readout)()
    sleep_until(line["t"] + line["after"])
    resume()
    (outcome,) = client.finish()
    assert outcome.result == "saved" and outcome.last["complete"]
    assert cluster.submit(line)[0].trigger == outcome.trigger
    assert cluster.results({**line, "after": SECOND}) == ["conflict"]
    cluster.pluck("verify")


def test_down_waits_for_the_first_copy_and_the_dump_is_saved_after_up(running):
    cluster = running(detector=SMALL_DETECTOR)
    line = dump("supernova", 3)
    client = accepted(cluster, line)
    cluster.pluck("run", "roll")
    cluster.down()
    assert now() > line["t"] + line["after"]
    client.process.kill()
    cluster.up()
    (outcome,) = cluster.submit(line)
    assert outcome.trigger == (1, 1) and outcome.last["complete"]
    cluster.pluck("verify", "--run", 1)


def dump_segments(cluster, name):
    return list(cluster.folder(name).glob("blobs/run1-*-v21474836*"))


def with_failing_disk(cluster, name):
    """For the node of a dump's first copies. It makes no second ones while its reads hang."""
    disk = FailingDisk(cluster.root)
    cluster.kill(name)
    cluster.start(name, env=disk.env)
    cluster.wait_until_healthy()
    return disk


def test_a_dump_that_drains_at_down_is_saved_after_an_up_with_fewer_modules(running):
    def detector(modules):
        return Detector(modules, links_per_module=1, channels=1, sample_period_ns=MS, buffer_s=4)

    cluster = running(**{**SMALL, "detector": detector(1500)})
    disk = with_failing_disk(cluster, "storage-0")
    line = dump("supernova", 4)
    client = accepted(cluster, line)
    with disk.fault("reads-hang"):
        assert "still draining" in cluster.pluck("down").stderr
    client.process.kill()
    cluster.reconfigure(detector=detector(150))
    cluster.up()
    eventually(lambda: not cluster.status()["dumps"], "the dump to be saved")
    assert [record["complete"] for record in cluster.objects("list", "--run", 1)] == [True]
    eventually(lambda: cluster.verifies(1), "the run to be whole")


def lose_the_pages_that_saved_a_dump(running):
    """Server a has a clean end in which the dump is open. The other two save it, and lose their disks."""
    hosts = {host: list(THREE_SERVERS[host]) for host in "abc"}
    hosts["b"].append("readout-0")
    hosts["c"].append("monitor-0")
    cluster = running(hosts=hosts, detector=SMALL_DETECTOR)
    disk = with_failing_disk(cluster, "storage-1")
    line = dump("supernova", 4)
    client = accepted(cluster, line)
    eventually(lambda: dump_segments(cluster, "storage-2"), "a second copy")
    with disk.fault("reads-hang"):
        assert "still draining" in cluster.pluck("down", "--host", "a").stderr
    (outcome,) = client.finish()
    assert outcome.result == "saved" and outcome.last["complete"]
    for host in "bc":
        cluster.pluck("down", "--host", host)
    cluster.wipe("storage-1", "storage-2")
    for segment in dump_segments(cluster, "storage-0"):  # It stands in for a node that is slow.
        segment.unlink()
    start_hosts(cluster)
    return cluster, line


def test_a_dump_whose_pages_and_samples_are_lost_gets_no_second_record(running):
    cluster, line = lose_the_pages_that_saved_a_dump(running)
    assert_in_doubt(cluster)
    salvage(cluster)
    for _ in range(2):  # While the leader looks for its samples, and afterwards.
        (outcome,) = cluster.submit(line, timeout=30)
        assert outcome.result == "unknown" and "lost" in outcome.last["detail"]
        assert not cluster.status()["dumps"]
    assert not cluster.objects("list", "--run", 1, expect=None)
    assert "trigger 1 has no record" in cluster.pluck("verify", "--run", 1, expect=1).stderr


def test_a_dump_is_incomplete_although_another_ones_gaps_fill_their_list(running):
    def drop(link, length_s, every_s):
        return {"kind": "drop", "link": link, "length_s": length_s, "every_s": every_s}

    # Module 0 has 25,000 gaps a second, and the log lists 131,072 for each of two readout nodes.
    faults = [*(drop(link, 0.000001, 0.00032) for link in range(8)), drop(8, 0.1, 1)]
    detector = Detector(modules=4, links_per_module=8, channels=1, sample_period_ns=2500)
    cluster = running(detector=detector, faults=faults, builders=1)
    wide = dump("wide", 6)
    outcomes = cluster.submit(wide, {**wide, "key": "narrow", "after": 2 * SECOND, "modules": [1]})
    assert [outcome.last["complete"] for outcome in outcomes] == [False, False]


def test_a_silent_link_takes_no_hold_from_its_neighbour_after_restarts(running):
    faults = [{"kind": "stall", "link": 0, "length_s": 3600}]
    cluster = running(**SMALL, faults=faults, settings={"detector.hold_s": 8, "detector.link_wait_s": 1})
    client = accepted(cluster, dump("supernova", 18))
    for outage_s in (4, 4, 4):
        sleep_until(now() + 2 * SECOND)
        restart = cluster.kill("readout-0")
        sleep_until(now() + outage_s * SECOND)
        restart()
    (outcome,) = client.finish()
    missing = cluster.record(outcome)["fragments"][1]["missing"]
    assert "overwritten" not in [gap["reason"] for gap in missing]


def test_a_dead_readout_node_gives_gaps_and_no_refusal(running):
    cluster = running(detector=SMALL_DETECTOR)
    cluster.kill("readout-1")
    (outcome,) = cluster.submit(dump("supernova", 1))
    assert outcome.result == "saved" and not outcome.last["complete"]
    fragments = cluster.record(outcome)["fragments"]
    gaps = {(fragment["link"], gap["reason"]) for fragment in fragments for gap in fragment["missing"]}
    assert gaps == {(link, "readout_unreachable") for link in cluster.layout.links_of_readout(1)}


def test_a_dump_is_saved_while_a_disk_is_frozen(configured, cleanup):
    detector = Detector(modules=3, links_per_module=1, channels=16, sample_period_ns=100_000, buffer_s=5)
    cluster = configured(detector=detector, readouts=3, builders=1)
    keep_mounts_private()
    disk = cleanup.enter_context(ImageDisk(cluster.folder("storage-1"), 1024))
    cluster.up()
    cluster.start_run()
    line = dump("supernova", 30)
    client = accepted(cluster, line)
    sleep_until(line["t"] + 2 * SECOND)
    with disk.frozen():
        (outcome,) = client.finish()
    assert outcome.result == "saved" and outcome.last["complete"]


@pytest.mark.smoke
def test_a_dump_is_written_from_the_hold_areas_after_a_stall_of_all_storage(running):
    """The links are fast enough for the disk to be measured, and for several threads to have work."""
    detector = Detector(modules=1, channels=64, sample_period_ns=14_000, buffer_s=1)
    cluster = running(detector=detector, readouts=1, builders=1, settings={"detector.hold_s": 4})
    # With a sanitizer, a command can take longer to start than the buffer reaches.
    storage = cluster.names("storage")
    pids, client = cluster.pids(*storage), cluster.client()
    client.wait_for("start")
    client.feed(line := dump("supernova", 2))
    client.wait_for("accepted", every=0.01)
    resume = cluster.fail("pause", *storage, pids=pids)
    sleep_until(line["t"] + line["after"] + 2 * SECOND)
    resume()
    (outcome,) = client.finish()
    assert outcome.result == "saved" and outcome.last["complete"]
    cluster.pluck("verify")
