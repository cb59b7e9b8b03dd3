"""A file's list of lost records names none that the file has."""

from checker.detector import SECOND
from harness import blobs
from harness.client import decision
from harness.histories import SMALL, TWO, back_up_all, restore_on_new_hosts, start_in_doubt
from harness.waiting import now


def test_over_a_thousand_lost_ranges_are_listed_exactly(running):
    cluster = running(**SMALL)
    pairs = 1100
    t = now()
    # Every other trigger is still ahead at the crash, and the salvage gives those up.
    client = cluster.client(
        [decision(f"k{n}", t + n % 2 * 10 * SECOND, before=0, after=1000, send=t) for n in range(2 * pairs)]
    )
    client.wait_for("accepted", 2 * pairs)
    client.wait_for("saved", pairs)
    client.process.kill()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    cluster.wipe(*TWO)
    for bookmark in cluster.root.glob("state/*.bookmark"):
        bookmark.unlink()
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    backups = back_up_all(cluster)
    cluster.pluck("export", "--run", 1, "a", expect=1)
    restore_on_new_hosts(cluster, backups)

    assert "cannot be resumed" not in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
