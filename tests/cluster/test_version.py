"""`pluck --version` names the release and the commit, however the sources came."""

import re
import shutil
import subprocess
from pathlib import Path

from harness.cluster import BINARY

SOURCE = Path(__file__).parents[2]


def test_the_version_is_the_changelogs_latest():
    latest = re.search(
        r"^## (?:Unreleased \()?([^\s)]+)", (SOURCE / "CHANGELOG.md").read_text(), re.MULTILINE
    )[1]
    said = subprocess.check_output([BINARY, "--version"], text=True)
    assert re.fullmatch(rf"pluck {re.escape(latest)} \(commit ([0-9a-f]{{8}}(-modified)?|unknown)\)\n", said)


def test_the_commit_is_that_of_the_clone_or_the_tarball(tmp_path):
    clone = tmp_path / "a clone"
    shutil.copytree(SOURCE / "cmake", clone / "cmake")
    shutil.copy(SOURCE / ".gitattributes", clone)
    (clone / "cmake/commit.txt").write_text("$Format:%H$\n")

    def git(*arguments):
        who = ["-c", "user.name=Test", "-c", "user.email=test@pluck.example"]
        return subprocess.check_output(["git", *who, *arguments], cwd=clone, text=True)

    def named(tree):
        header = tmp_path / "version.h"
        settings = [f"-DSOURCE={tree}", "-DVERSION=1", f"-DOUTPUT={header}"]
        subprocess.run(["cmake", *settings, "-P", tree / "cmake/version.cmake"], check=True)
        return re.search(r"commit (.*)\)", header.read_text())[1]

    git("init", "--quiet")
    git("add", ".")
    git("commit", "--message", "First")
    commit = git("rev-parse", "HEAD")[:8]
    assert named(clone) == commit

    git("archive", "--output", tmp_path / "sources.tar", "HEAD")
    shutil.unpack_archive(tmp_path / "sources.tar", tmp_path / "unpacked")
    assert named(tmp_path / "unpacked") == commit

    shutil.copytree(clone / "cmake", clone / "copy/cmake")
    assert named(clone / "copy") == "unknown"

    (clone / ".gitattributes").unlink()
    assert named(clone) == f"{commit}-modified"
