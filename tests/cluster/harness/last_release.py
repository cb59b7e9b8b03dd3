"""The program of the last release, for tests of upgrades."""

import contextlib
import functools
import os
import subprocess
from pathlib import Path

from . import cluster

THIS_VERSION = cluster.BINARY


@functools.cache
def last_release():
    script = Path(__file__).parents[3] / "scripts" / "build-release"
    return Path(os.environ.get("PLUCK_EARLIER_BINARY") or subprocess.check_output(script, text=True).strip())


@contextlib.contextmanager
def installed(program):
    """Commands and nodes that are started meanwhile are of that program."""
    before, cluster.BINARY = cluster.BINARY, program
    try:
        yield
    finally:
        cluster.BINARY = before
