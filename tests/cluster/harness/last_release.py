"""The programs of earlier releases, for tests of upgrades."""

import contextlib
import functools
import os
import subprocess
from pathlib import Path

from . import cluster

THIS_VERSION = cluster.BINARY


@functools.cache
def _build(**env):
    script = Path(__file__).parents[3] / "scripts" / "build-release"
    return Path(subprocess.check_output(script, text=True, env={**os.environ, **env}).strip())


def last_release():
    return Path(os.environ.get("PLUCK_EARLIER_BINARY") or _build())


def release_2f0afab():
    """For the states that only its bugs leave behind. It cannot talk to this version."""
    return _build(RELEASE="2f0afab")


@contextlib.contextmanager
def installed(program):
    """Commands and nodes that are started meanwhile are of that program."""
    before, cluster.BINARY = cluster.BINARY, program
    try:
        yield
    finally:
        cluster.BINARY = before
