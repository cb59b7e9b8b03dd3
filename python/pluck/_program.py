"""Calls that the `pluck` program carries out. An export forks, which a process with threads must not."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any

from ._errors import BadInput, PluckError
from ._native import set_worker_program


def _program() -> Path:
    """The one that was built or installed with this package."""
    packages = Path(os.path.abspath(__file__)).parents[1]
    return (
        packages.parents[2] / "bin/pluck" if packages.name == "dist-packages" else packages.parent / "pluck"
    )


set_worker_program(bytes(_program()))


def objects_from(*arguments: str, given: str = "") -> Iterator[dict[str, Any]]:
    """What a command prints with --json, if its standard input is `given`."""
    with ExitStack() as stack:
        feed, errors = stack.enter_context(TemporaryFile()), stack.enter_context(TemporaryFile())
        feed.write(given.encode())
        feed.seek(0)
        # The program goes on when its reader ends, so the kernel must end it if this process is killed.
        command = ["/usr/bin/setpriv", "--pdeathsig", "TERM", str(_program()), *arguments, "--json"]
        process = stack.enter_context(
            subprocess.Popen(command, stdin=feed, stdout=subprocess.PIPE, stderr=errors)
        )
        stack.callback(process.kill)
        yield from map(json.loads, process.stdout or ())
        if status := process.wait():
            errors.seek(0)
            message = ("\n" + errors.read().decode(errors="replace")).rpartition("\npluck: ")[2].strip()
            raise (BadInput if status == 2 else PluckError)(message or f"pluck ended with status {status}")
