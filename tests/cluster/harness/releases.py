"""Exports against which a run is released, and checks that are held up."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .disks import compiled, preloading

RELEASE = ("release", "--run", 1, "a", "b", "--same-filesystem", "--accept-losses")


def two_copies(cluster, run=1):
    cluster.pluck("export", "--run", run, "a", "--file-size", "1MB")
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    return cluster.root / "a", cluster.root / "b"


def release(cluster, *arguments, **options):
    return cluster.pluck("release", "--run", 1, "--same-filesystem", *arguments, **options)


class Mounts:
    """New disks, and ways to show a folder somewhere else, so that nothing can be written to it there."""

    def __init__(self, root, cleanup):
        self._root, self._cleanup = root, cleanup

    def _folder(self):
        return Path(tempfile.mkdtemp(dir=self._root))

    def _mount(self, *arguments):
        point = self._folder()
        if subprocess.run(["mount", *arguments, point]).returncode != 0:
            pytest.skip(f"cannot mount {arguments}")
        self._cleanup.callback(subprocess.run, ["umount", "--lazy", point], check=True)
        return point

    def new_disk(self):
        image = self._folder() / "image"
        subprocess.run(["/sbin/mkfs.ext4", "-q", image, "64m"], check=True)
        return self._mount("-o", "loop", image)

    def bind(self, folder):
        return self._mount("--bind", "-o", "ro", folder)

    def overlay(self, folder, xino="off"):
        memory = self._mount("-t", "tmpfs", "tmpfs")
        return self._mount("-t", "overlay", "-o", f"ro,xino={xino},lowerdir={memory}:{folder}", "overlay")

    def overlay_with_its_own_inode_numbers(self, folder):
        return self.overlay(folder, xino="on")

    def overlay_that_writes_elsewhere(self, folder):
        layers = f"lowerdir={folder},upperdir={self._folder()},workdir={self._folder()}"
        return self._mount("-t", "overlay", "-o", layers, "overlay")

    def overlay_with_its_own_modes(self, folder):
        disk = self.new_disk()
        for name in ("upper", "work"):
            (disk / name).mkdir()
        layers = f"metacopy=on,lowerdir={folder},upperdir={disk}/upper,workdir={disk}/work"
        view = self._mount("-t", "overlay", "-o", layers, "overlay")
        for file in view.iterdir():
            file.chmod(0o444)
        return view

    def links_into_an_overlay(self, folder):
        links = self._folder()
        for file in self.overlay(folder).iterdir():
            (links / file.name).symlink_to(file)
        return links


def await_hold(release):
    assert os.WIFSTOPPED(os.waitpid(release.pid, os.WUNTRACED)[1])


def held_before_worker(cluster, *numbers):
    """Each look has a worker for each copy's file, and only the first of those reads the cluster."""
    env = {**preloading(compiled("stop_at_fork")), "STOP_AT_FORK": "".join(f",{n}," for n in numbers)}
    release = cluster.spawn(*RELEASE, "--jobs", 1, env=env)
    await_hold(release)
    return release
