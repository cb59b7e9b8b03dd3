"""The folder of an abandoned history does not become the log when the folders in service are empty."""

import pytest

from harness.folders import back_up, put_in_place
from harness.waiting import eventually
from test_identity import SMALL, take_run

SERVING = ("storage-0", "storage-1")


@pytest.mark.parametrize(
    "is_reinstated, loses_a_bookmark, had_retired",
    [(False, False, False), (True, False, False), (True, True, False), (True, True, True)],
)
def test_the_abandoned_run_stays_away(configured, is_reinstated, loses_a_bookmark, had_retired):
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster, "first")
    cluster.pluck("retire", "storage-2", "--yes")
    cluster.wait_for_two_copies()
    cluster.down()
    backups = {name: back_up(cluster, name) for name in SERVING}
    cluster.up()
    cluster.pluck("reinstate", "storage-2")
    cluster.up()
    if had_retired:  # The node whose true bookmark will be left.
        cluster.wait_for_two_copies()
        cluster.pluck("retire", "storage-1", "--yes")
        eventually(lambda: not list(cluster.root.glob("state/*.draining")), "it to be drained")
    take_run(cluster, "abandoned")
    cluster.wait_for_two_copies()
    cluster.down()

    for name, backup in backups.items():
        put_in_place(cluster, name, backup)
    # It starts last, since its later folder would raise a doubt in a search that hears it first.
    note = cluster.folder("storage-2").with_suffix(".retired")
    note.touch()
    cluster.up()
    note.unlink()
    cluster.pluck("up", "--detach", "--timeout", 5, expect=None)
    assert (cluster.status()["run"], cluster.status()["retired"]) == (1, ["storage-2"])
    take_run(cluster, "true")
    take_run(cluster, "true too")
    if is_reinstated:  # Its folder stays refused.
        cluster.pluck("reinstate", "storage-2")
    cluster.down()

    cluster.wipe(*SERVING)  # Two lost disks, or a new beginning.
    if loses_a_bookmark:
        for bookmark in cluster.root.glob("state/storage-0*.bookmark"):
            bookmark.unlink()
    cluster.pluck("up", "--detach", "--timeout", 10, expect=None)

    def verdict():
        status = cluster.status()
        return (status["leader"] or "log_end_unknown" in status["alarm_kinds"]) and status

    status = eventually(verdict, "a leader or a doubt")
    assert not status["leader"], status["run"]
    assert "of another history" in str(status["alarms"])
