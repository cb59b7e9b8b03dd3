"""`salvage --from` gives up no folder of the history that it keeps."""

import re

import pytest

from harness.folders import back_up
from harness.histories import SMALL, SMALL_DETECTOR, listed, put_all_in_place, save, start_in_doubt
from test_restores import many_hosts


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
