"""A second mount of a read-only folder is no second copy, even if it alters inode numbers and times."""

import pytest

from harness.disks import keep_mounts_private
from harness.fuse_view import FuseView
from harness.heavy import play
from harness.releases import Mounts


@pytest.fixture
def mounts(cluster, cleanup):
    try:
        keep_mounts_private()
    except OSError:
        pytest.skip("mounting needs root")
    play(cluster, 3)
    cluster.stop_run()
    for name in "ab":
        cluster.pluck("export", "--run", 1, cluster.root / name)
    return Mounts(cluster.root, cleanup)


@pytest.mark.parametrize("options", [[], ["--same-filesystem"]])
def test_an_overlay_that_has_copied_only_the_modes(cluster, mounts, options):
    view_of = mounts.overlay_with_its_own_modes
    a, b = cluster.root / "a", cluster.root / "b"
    refused = cluster.pluck("release", "--run", 1, mounts.bind(a), view_of(a), *options, expect=1)
    assert "only one copy" in refused.stderr
    assert cluster.verifies(1)
    cluster.pluck("release", "--run", 1, mounts.bind(a), view_of(b), "--same-filesystem")


def test_a_read_only_fuse_mount(cluster, cleanup, mounts):
    a, b = cluster.root / "a", cluster.root / "b"
    for folder in (a, b):
        FuseView(folder, folder.with_suffix(".view"), cleanup)
    refused = cluster.pluck("release", "--run", 1, mounts.bind(a), a.with_suffix(".view"), expect=1)
    assert "may be two mounts" in refused.stderr
    assert cluster.verifies(1)
    cluster.pluck("release", "--run", 1, a, b.with_suffix(".view"))


@pytest.mark.parametrize("is_writable", [False, True])
def test_links_into_a_fuse_mount(cluster, cleanup, mounts, is_writable):
    a, view, links = cluster.root / "a", cluster.root / "view", mounts.new_disk()
    FuseView(a, view, cleanup)
    for file in a.iterdir():
        (links / file.name).symlink_to(view / file.name)
    refused = cluster.pluck("release", "--run", 1, a if is_writable else mounts.bind(a), links, expect=1)
    assert ("the same folder" if is_writable else "may be two mounts") in refused.stderr
    assert cluster.verifies(1)
