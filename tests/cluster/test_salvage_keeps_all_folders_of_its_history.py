"""`salvage --from` gives up no folder of the history that it keeps."""

import re

import pytest

from harness.edits import many_hosts
from harness.folders import back_up
from harness.histories import (
    SMALL,
    SMALL_DETECTOR,
    forget,
    listed,
    put_all_in_place,
    release,
    retire_and_drain,
    salvage,
    save,
    start_hosts,
    start_in_doubt,
)
from harness.waiting import eventually


@pytest.mark.parametrize("wrong_folder", ["another cluster's", "missed in a restore"])
def test_only_the_wrong_folder_is_given_up(running, wrong_folder):
    cluster = running(hosts=many_hosts(2), detector=SMALL_DETECTOR)
    save(cluster, "key", 5)
    saved = listed(cluster, 1)
    cluster.pluck("run", "pause")
    for host in ("data1", "data0"):
        cluster.pluck("down", "--keep-run", "--host", host)
    cluster.down()
    if wrong_folder == "another cluster's":
        other = running(**SMALL)
        save(other, "other", 1)
        other.down()
        folders = {"storage-2": back_up(other, "storage-2")}
    else:
        folders = {name: back_up(cluster, name) for name in cluster.names("storage") if name != "storage-2"}
        cluster.up()
        cluster.start_run()
        save(cluster, "later", 1)
        cluster.down()
    put_all_in_place(cluster, folders)
    start_in_doubt(cluster)

    plan = cluster.pluck("salvage", "--from", "storage-4", "--yes").stdout
    assert re.findall("The folder of (.*) is then refused", plan) == ["storage-2"]
    assert listed(cluster, 1) == saved


def test_a_restored_folder_without_a_bookmark_stands_for_the_backup(running):
    cluster = running(hosts=many_hosts(5), detector=SMALL_DETECTOR)
    save(cluster, "key", 2)
    cluster.stop_run()
    first = ("data0", "data1", "data2", "data3")
    for host in first:
        cluster.pluck("down", "--host", host)
    stamps = set(cluster.folder("storage-7").glob("blobs/stamp-*"))
    cluster.start_run()
    eventually(lambda: not any(stamp.exists() for stamp in stamps), "the last one's stamp to get further")
    cluster.pluck("down", "--host", "data4")
    backups = {f"storage-{n}": back_up(cluster, f"storage-{n}") for n in range(3, 8)}
    start_hosts(cluster, first)
    eventually(lambda: not cluster.status()["not_ready"], "their nodes to be confirmed")
    release(cluster, 1)
    cluster.down()
    put_all_in_place(cluster, backups)
    forget(cluster, "storage-7*.bookmark")
    start_in_doubt(cluster)

    plan = cluster.pluck("salvage", "--from", "storage-7", expect=None).stdout
    assert "The folder of storage-0 and that of storage-1 and that of storage-2 is then refused" in plan


def test_a_plain_salvage_is_refused_if_the_missed_folder_has_only_old_pages(running):
    cluster = running(hosts=many_hosts(2), detector=SMALL_DETECTOR)
    restart = cluster.kill("storage-2")
    save(cluster, "key", 2)

    def with_pages():
        return [
            name for name in ("storage-3", "storage-4") if any(cluster.folder(name).glob("blobs/pages-*"))
        ]

    missed = eventually(with_pages, "a data host to take a page")[0]
    restart()
    cluster.wait_until_healthy()
    cluster.down()
    backups = {name: back_up(cluster, name) for name in cluster.names("storage") if name != missed}
    old_pages = set(cluster.folder(missed).glob("blobs/pages-*"))
    cluster.up()
    release(cluster, 1)
    cluster.down()
    for pages in set(cluster.folder(missed).glob("blobs/pages-*")) - old_pages:
        pages.unlink()  # It gets none unless a control host is late.
    put_all_in_place(cluster, backups)
    start_in_doubt(cluster)

    assert f"--from {missed} for the later one" in cluster.pluck("salvage", "--yes", expect=1).stderr


def test_a_restored_folder_counts_although_the_later_history_has_retired_its_node(running):
    cluster = running(**SMALL)
    save(cluster, "key", 2)
    cluster.down()
    backups = {name: back_up(cluster, name) for name in ("storage-0", "storage-2")}
    cluster.up()
    release(cluster, 1)
    retire_and_drain(cluster, "storage-2")
    cluster.down()
    put_all_in_place(cluster, backups)
    start_in_doubt(cluster)

    salvage(cluster, "--from", "storage-0")
    eventually(lambda: cluster.verifies(1), "two copies of the restored run")
