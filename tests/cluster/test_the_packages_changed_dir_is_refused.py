"""The package's service cannot write beside its file, and must not leave the records behind for that."""

import fcntl
import os

import pytest

from harness.disks import bind, keep_mounts_private
from harness.histories import SMALL, save

PACKAGED_DIR = "/var/lib/pluck"


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.parametrize("is_protected", [False, True])
def test_up_refuses_to_leave_the_packages_folder_behind(configured, cleanup, is_protected):
    # Two clusters of one folder's name cannot run on one machine, so the cases take turns.
    fcntl.flock(cleanup.enter_context(open(__file__)), fcntl.LOCK_EX)
    keep_mounts_private()
    cluster = configured(**SMALL, settings={"cluster.dir": PACKAGED_DIR})
    editable, etc, lib = (cluster.root / name for name in ("editable", "etc", "lib"))
    for folder in (editable, etc, lib):
        folder.mkdir()
    bind(cleanup, lib, "/var/lib")  # Only this test sees it.
    bind(cleanup, editable, etc, *(["-o", "ro"] if is_protected else []))  # As ProtectSystem=full does.
    cluster.config = etc / "pluck.toml"
    text = cluster.layout.toml()
    (editable / "pluck.toml").write_text(text)
    cluster.up()
    cluster.start_run()
    save(cluster, "kept", 2)
    cluster.down()

    (editable / "pluck.toml").write_text(text.replace(PACKAGED_DIR, str(cluster.root / "bigger-disk")))
    statuses = [cluster.pluck(*words, expect=None).returncode for words in (["check"], ["up", "--detach"])]
    next_run = cluster.start_run() if statuses[1] == 0 else None
    assert (statuses, next_run) == ([1, 2], None)
