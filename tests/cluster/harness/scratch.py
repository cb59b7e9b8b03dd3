"""Where the tests' folders lie: on a disk in memory for each worker, so that none waits for others' syncs.

It is ext4 in an image, and no tmpfs, so direct writes, allocation, extents and inodes are as on a real disk.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .disks import keep_mounts_private

# A smaller machine runs so few clusters at once that its disk keeps up.
LEAST_MEMORY_BYTES = 16 * 10**9
DISK_GIGABYTES = 64  # Only what is written takes memory.

FAILED = pytest.StashKey[bool]()
KEPT = pytest.StashKey[list]()


@pytest.fixture(scope="session")
def scratch_disk():
    """The folder for temporary files where there can be no disk in memory, as without root."""
    with contextlib.ExitStack() as stack:
        folder = Path(tempfile.gettempdir())
        if os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >= LEAST_MEMORY_BYTES:
            with contextlib.suppress(OSError, subprocess.CalledProcessError):
                folder = _mount_memory_disk(stack)
        yield folder.resolve()


def _mount_memory_disk(stack):
    """Only this worker and its children see it, so it ends with them, however they end."""

    def mount(*arguments):
        subprocess.run(["mount", *arguments, point], check=True, capture_output=True)
        stack.callback(subprocess.run, ["umount", "--lazy", point], check=True)

    keep_mounts_private()
    point = Path(tempfile.mkdtemp(prefix="pluck-"))
    stack.callback(point.rmdir)
    mount("-t", "tmpfs", "tmpfs")
    options = "-q", "-m", "0", "-J", "size=32", "-N", "500000"
    subprocess.run(
        ["/sbin/mkfs.ext4", *options, point / "image", f"{DISK_GIGABYTES}g"], check=True, capture_output=True
    )
    # It covers its own image. Pluck thus takes it for a lasting disk, and accepts archives on it.
    mount("-o", "loop,discard,noinit_itable", point / "image")
    point.chmod(0o1777)
    return point


@pytest.fixture
def make_scratch_folder(request, scratch_disk):
    """Makes a folder for this test. If that fails, it is kept among the machine's temporary files."""
    folders = {}

    def make():
        folder = Path(tempfile.mkdtemp(prefix="pluck-test-", dir=scratch_disk))
        folders[folder] = Path(tempfile.gettempdir()).resolve() / folder.name
        request.node.stash[KEPT] = list(folders.values())
        return folder

    yield make
    for folder, kept in folders.items():
        if not request.node.stash.get(FAILED, False):
            shutil.rmtree(folder)
        elif folder != kept:
            subprocess.run(["mv", folder, kept])


@pytest.fixture
def tmp_path(make_scratch_folder):
    """Unlike pytest's own, it is on the same disk as the test's clusters."""
    return make_scratch_folder()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        item.stash[FAILED] = True
        report.sections.append(("logs and data", "\n".join(map(str, item.stash.get(KEPT, [])))))
