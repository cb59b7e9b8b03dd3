"""The room of a dump that waits for a readout node is promised to nobody else, however much it is."""

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.dumps import accepted
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually, within


@open_bug(1401, "a waiting dump keeps only half of the disks")
def test_a_waiting_dump_keeps_more_than_half_of_the_disks(running):
    detector = Detector(modules=2, channels=1, sample_period_ns=20_000, buffer_s=2)
    cluster = running(detector=detector, builders=1, settings={"cluster.storage_quota_bytes": 50_000_000})
    eventually(lambda: (cluster.status()["dump_room"] or {}).get("now_s", 0) > 100, "the room")

    def second_is_taken():
        options = ("--before", 0, "--after", 60, "--modules", 0, "--no-wait")
        return cluster.pluck("dump", *options, expect=None).returncode == 0

    # They need 36 and 12 MB.
    accepted(cluster, decision("first", after=180 * SECOND, modules=[1], dump=True))
    assert not second_is_taken()
    cluster.pause("readout-1")
    eventually(lambda: "readout_awaited" in cluster.status()["alarm_kinds"], "the wait")
    with known_bug():
        assert not within(cluster.allow(30), second_is_taken)
