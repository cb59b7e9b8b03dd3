"""However long ago two histories parted, each has only its own volumes in the folders that they share."""

import shutil

from harness.archivers import await_freed, retried
from harness.archives import archive, folders, volumes
from harness.client import decision
from harness.histories import (
    BOOKMARKS,
    LISTED_ERAS,
    NOTES,
    SMALL,
    back_up_all,
    forget,
    listed,
    restart_with,
    restore_on_new_hosts,
    save,
)
from harness.waiting import eventually


def test_a_run_that_was_given_up_is_never_read_or_moved_in_place_of_its_namesake(running):
    cluster = running(**SMALL)
    a, b, c, d = folders(cluster, *"abcd")
    save(cluster, "shared", 1)
    backups = back_up_all(cluster, "--keep-run")
    save(cluster, "given up", 1)
    cluster.stop_run()
    archive(cluster, (a, b))
    (other,) = volumes(a)
    restore_on_new_hosts(cluster, backups)
    cluster.submit(real := decision("real", modules="all"))
    cluster.stop_run()
    archive(cluster, (a, b))
    (own,) = set(volumes(a)) - {other}
    cluster.start_run()
    cluster.stop_run()
    archive(cluster, (a, b), run=2)
    await_freed(cluster, a, 2)
    records = [(1, "shared0"), (2, "real")]
    for _ in range(LISTED_ERAS + 1):
        restart_with(cluster, {})

    assert listed(cluster, 1) == records and cluster.verifies(1)
    # Which of the two sorts first is a matter of chance, so the other one is also offered alone.
    shutil.copytree(other, d / other.relative_to(a))
    assert "neither folder has" in archive(cluster, (d, c), expect=1).stderr
    archive(cluster, (a, c))
    assert [each.name for each in volumes(c)] == [own.name]

    # As after an upgrade from a release that kept the oldest eras only in the oldest pages.
    cluster.down()
    forget(cluster, BOOKMARKS, NOTES, "stamp-*")
    cluster.up()
    eventually(lambda: listed(cluster, 1, expect=None) == records, "the leader to find the oldest eras")
    cluster.start_run()
    assert retried(cluster, real) == ("saved", 1, 2)
