"""Accepted triggers are saved in the room that was allocated for them, if something else fills the disks."""

import os
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.detector import SECOND, Detector
from harness.client import window
from harness.disks import SmallDisk
from harness.waiting import eventually, now, sleep_until

pytestmark = pytest.mark.heavy

DETECTOR = Detector(modules=40, links_per_module=1, channels=16, buffer_s=6)
RECORDS = 24  # Of 8 MB each. One more would make the leader ask for more room.


@pytest.mark.parametrize("are_filled", [False, True])
def test_accepted_triggers_get_all_of_their_room(configured, cleanup, tmp_path, are_filled):
    """The samples are random, so they do not compress."""
    (waveform := tmp_path / "waveform").write_bytes(os.urandom(96 * 2 * 65_536))
    keys = tomllib.loads(configured().pluck("init", "--waveform", waveform, "-").stdout)["simulation"]
    settings = {f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")}
    cluster = configured(detector=DETECTOR, storage=2, settings={**settings, "detector.hold_s": 10})
    folders = list(map(cluster.folder, cluster.names("storage")))
    disks = [cleanup.enter_context(SmallDisk(folder, 1400)) for folder in folders]
    cluster.up()
    cluster.start_run()
    client, begin = cluster.client(), now() + 4 * SECOND
    for count in range(1, RECORDS + 1):
        client.feed(window(f"k{count}", begin, begin + 5 * SECOND, modules=[count], send=0))
        client.wait_for("accepted", count, every=0.01)
        time.sleep(0.03)
    with ThreadPoolExecutor() as pool:
        list(pool.map(SmallDisk.fill, disks if are_filled else []))
    sleep_until(begin + 5 * SECOND)
    eventually(lambda: len(client.heard("saved")) == RECORDS, "all to be saved", cluster.allow(10))
