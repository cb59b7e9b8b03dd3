"""A builder lends large packs to the storage nodes of its host, in shared memory."""

from pathlib import Path

from checker.detector import Detector
from harness.heavy import play
from harness.waiting import eventually


def borrows(cluster, name):
    return any("pluck-payloads" in Path(f"/proc/{pid}/maps").read_text() for pid in cluster.pids(name))


def test_packs_stay_whole_while_the_borrower_is_frozen_and_the_lender_dies(running):
    cluster = running(detector=Detector(channels=32, buffer_s=2), builders=1)

    def saves_and_lends():
        assert set(play(cluster, 20)) == {"saved"}
        return borrows(cluster, "storage-0")

    eventually(saves_and_lends, "a storage node to map the builder's packs")
    resume = cluster.fail("pause", "storage-0")
    assert set(play(cluster, 20)) == {"saved"}
    cluster.fail("kill", "builder-0")()
    assert set(play(cluster, 20)) == {"saved"}
    resume()
    cluster.stop_run()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
    cluster.kill("builder-0")
    eventually(lambda: not borrows(cluster, "storage-0"), "the dead builder's memory to be let go")
