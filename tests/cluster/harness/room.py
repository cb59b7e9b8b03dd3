"""Storage nodes on disks that are small, full or failing."""

import contextlib
import random
import threading
import time
import tomllib

from checker.detector import MS, Detector

from .boards import Sender, introduce, packet
from .client import window
from .disks import FailingDisk, SmallDisk, stored_bytes
from .waiting import eventually, now

MIB = 1 << 20
# A second of all modules has 12.8 MB.
DETECTOR = Detector(modules=8, links_per_module=1, channels=16, sample_period_ns=20_000, buffer_s=4)
# So slow that its buffer outlasts send_noise() on a busy machine.
NOISY = Detector(modules=1, links_per_module=1, channels=256, sample_period_ns=400_000, buffer_s=200)
NOISY_LINKS = {"links.source": "udp", "detector.hold_s": 60, "admission.dump_s": 0}


def on_small_disks(configured, cleanup, *names):
    cluster = configured()
    disks = [cleanup.enter_context(SmallDisk(cluster.folder(name))) for name in names]
    cluster.up()
    cluster.start_run()
    return cluster, disks


def on_a_failing_disk(running, **options):
    cluster = running(**options)
    disk = FailingDisk(cluster.root)
    cluster.kill("storage-0")
    cluster.start("storage-0", env=disk.env)
    cluster.wait_until_healthy()
    return cluster, disk


def on_disks(configured, cleanup, disks, **options):
    cluster = configured(**options)
    disks = [
        cleanup.enter_context(SmallDisk(cluster.folder(f"storage-{n}"), **d)) for n, d in enumerate(disks)
    ]
    cluster.up()
    cluster.start_run()
    return cluster, disks


def send_noise(cluster, frames):
    """Samples that do not compress, from a moment ago. Returns their time."""
    detector = cluster.detector
    first = (now() // detector.sample_period_ns // 64 - frames) * 64
    with Sender(cluster) as sender:
        introduce(cluster, sender, [0], first)
        for frame in range(frames):
            noise = random.Random(frame).randbytes(128 * detector.channels)
            sender.send(packet(0, first + 64 * frame, payload=noise))
            time.sleep(0.001)
    return first * detector.sample_period_ns


@contextlib.contextmanager
def kept_full(disks):
    """Something else takes all room as it comes free."""
    over = threading.Event()

    def keep_filling():
        while not over.wait(0.01):
            for disk in disks:
                disk.fill()

    filler = threading.Thread(target=keep_filling)
    filler.start()
    try:
        yield
    finally:
        over.set()
        filler.join()


def stored(cluster, node=0):
    return stored_bytes(cluster.folder(f"storage-{node}"))


def start_with_a_record_that_waits(configured, running, tmp_path, first=lambda cluster: None):
    """As large a one as is accepted. It lacks only link 7, and its samples do not compress.

    With one readout node it never gets an interim record, whose packs the next leader would take over.
    """
    noise = tmp_path / "noise.bin"
    noise.write_bytes(random.Random(1).randbytes(MIB))
    keys = tomllib.loads(configured().pluck("init", "--waveform", noise, "-").stdout)["simulation"]
    settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
    settings |= {"cluster.storage_quota_bytes": 32 * MIB, "detector.link_wait_s": 60}
    stall = {"kind": "stall", "link": 7, "start_s": 0.1, "length_s": 3600}
    cluster = running(
        restart=True, detector=DETECTOR, readouts=1, storage=2, settings=settings, faults=[stall]
    )
    first(cluster)
    before = stored(cluster)
    client = cluster.client(timeout=60)
    for count, length in enumerate(range(2400 * MS, 0, -200 * MS), 1):
        client.feed(window(f"k{count}", now(), now() + length, modules="all", send=0))
        eventually(lambda count=count: len(client.heard("accepted", "refused")) == count, "an answer")
        if client.heard("accepted"):
            break
    size = length * 7 * 2 * DETECTOR.channels // DETECTOR.sample_period_ns
    eventually(lambda: stored(cluster) >= before + size, "the other links to be stored")
    return cluster, client, size


def replace_the_leader(cluster):
    cluster.kill(cluster.leader())
    cluster.leader()
    time.sleep(1)  # For it to store what it wants to.
