"""One disk that fails its reads holds up no trigger for over 2 s, however large its record."""

import shutil

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.disks import FailingDisk
from harness.waiting import eventually, now

pytestmark = pytest.mark.heavy

# A second of all modules has 38 MB.
DETECTOR = Detector(modules=4, links_per_module=1, channels=96, buffer_s=10)
SETTINGS = {"detector.hold_s": 10, "cluster.storage_quota_bytes": 900 << 20}


@pytest.mark.parametrize("fails", [False, True])
def test_a_record_that_shares_its_packs_is_saved_within_two_seconds(running, cleanup, fails):
    """Room is short, so the second record shares the first one's packs although a node is in doubt."""
    cluster = running(detector=DETECTOR, settings=SETTINGS)
    for name in cluster.names("storage"):
        cleanup.callback(shutil.rmtree, cluster.folder(name), ignore_errors=True)
    disk = FailingDisk(cluster.root)
    cluster.kill("storage-0")
    cluster.start("storage-0", env=disk.env)
    cluster.wait_until_healthy()
    small = [f"small{n}" for n in range(6)]
    for key in small:
        cluster.submit(decision(key))
    begin = now()
    assert cluster.results(window("first", begin, begin + 5 * SECOND, modules="all", send=0)) == ["saved"]
    client = cluster.client([window("second", begin, now() + 2000 * MS, modules="all", send=0)])
    client.wait_for("accepted")
    if fails:
        with disk.fault("reads-fail"):
            for key in small:  # So that the node notices.
                cluster.spawn("explain", "--key", key)
            eventually(lambda: "reads from the disk fail" in str(cluster.alarms_of("storage-0")), "the alarm")
            # Or it soon gives its copies up, after a time that varies.
            (cluster.root / "reads-hang").touch()
    (second,) = client.finish()
    assert second.result == "saved"
    assert second.wait <= cluster.allow(2) * SECOND
