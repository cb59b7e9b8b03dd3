"""What is set aside for an accepted dump stays its own."""

import contextlib

from checker.detector import SECOND, Detector
from harness import blobs
from harness.client import decision, window
from harness.disks import SmallDisk
from harness.dumps import accepted, dump
from harness.histories import SMALL
from harness.waiting import eventually, now, sleep_until, within


def test_a_later_trigger_leaves_a_dump_its_hold(running):
    cluster = running(**SMALL, settings={"detector.hold_s": 6})
    client = accepted(cluster, dump("supernova", 10))
    readout = cluster.pids("readout-0")
    begin = now() + 5 * SECOND
    accepted(cluster, window("later", begin, begin + 5 * SECOND, send=now()))
    resume = cluster.fail("pause", pids=readout)
    sleep_until(now() + 6 * SECOND)
    resume()
    (outcome,) = client.finish()
    assert outcome.last["complete"]


def test_another_program_leaves_a_dump_its_room(configured, cleanup):
    detector = Detector(modules=1, channels=64, sample_period_ns=20_000, buffer_s=1)
    cluster = configured(detector=detector, readouts=1, builders=1, settings={"detector.hold_s": 1})
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name), 600)) for name in cluster.names("storage")]
    cluster.up()
    cluster.start_run()
    sleep_until(now() + SECOND)  # For the rings to have the window's beginning.
    line = dump("supernova", 20)
    client = accepted(cluster, line)
    while now() < line["t"] + line["after"] + 3 * SECOND:
        for disk in disks:
            disk.fill()
        sleep_until(now() + SECOND // 5)
    (outcome,) = client.finish()
    assert outcome.last["complete"]
    eventually(lambda: kept_bytes(cluster) < 40_000_000, "the rest to be given back")


def kept_bytes(cluster):
    kept = 0
    for file in cluster.folder("storage-0").glob("blobs/ballast-promised*"):
        with contextlib.suppress(FileNotFoundError):
            kept += file.stat().st_size
    return kept


def test_a_dump_keeps_its_room_while_it_waits_for_a_readout_node(running):
    detector = Detector(modules=2, channels=1, sample_period_ns=20_000, buffer_s=1)
    cluster = running(detector=detector, readouts=2, builders=1, settings={"detector.hold_s": 1})

    def has_its_room():
        return kept_bytes(cluster) > 10_000_000

    accepted(cluster, decision("sn", after=200 * SECOND, modules=[1], dump=True))
    eventually(has_its_room, "the allocation")
    cluster.pause("readout-1")
    eventually(lambda: "readout_awaited" in cluster.status()["alarm_kinds"], "the wait")
    assert not within(3, lambda: not has_its_room())


def test_pages_do_not_grow_with_the_hits_of_open_dumps(running):
    cluster = running(**SMALL)
    hits = [{"link": n % 4, "t": now() + n, "charge": 4000 + n} for n in range(1000)]
    for n in range(4):
        accepted(cluster, decision(f"sn{n}", after=200 * SECOND, dump=True, activity={"hits": hits}))
    assert cluster.results(decision("beside them")) == ["saved"]
    cluster.kill_everything()
    page = blobs.page_with(cluster, "beside them")
    assert len(page.data) < 16_384
