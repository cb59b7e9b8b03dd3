"""Unless the operator says so, neither one disk nor another user can take both copies of a record."""

import stat

import pytest

from harness.archives import archive, folders
from harness.histories import SMALL, save


def test_only_the_owner_may_write_what_is_archived_by_hand(running):
    cluster = running(**SMALL)
    save(cluster, "key", 2)
    cluster.stop_run()
    archive(cluster, pair := folders(cluster), umask=0)
    written = [path for folder in pair for path in folder.rglob("*")]
    assert sum(path.name == "manifest.json" for path in written) == 2
    assert not [path for path in written if path.stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH)]


@pytest.mark.parametrize("source", ["udp", "external"])
def test_real_links_are_refused_while_all_storage_is_on_one_disk(configured, source):
    cluster = configured(**SMALL | {"settings": {"links.source": source, "cluster.same_disk": False}})
    cluster.config.write_text(cluster.config.read_text().replace("same_disk = false\n", ""))
    assert "same_disk" in cluster.pluck("check", expect=1).stdout
    for start in (("up", "--detach", "--no-restart"), ("node", "storage-0")):
        assert "same_disk" in cluster.pluck(*start, expect=2).stderr
