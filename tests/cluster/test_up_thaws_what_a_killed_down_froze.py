"""`down` freezes the readout nodes. If it is killed just then, `up` gets the host going again."""

import contextlib
import os

from harness.known_bugs import known_bug, open_bug


def is_frozen(stat):
    with contextlib.suppress(ProcessLookupError):
        return os.pread(stat.fileno(), 200, 0).split()[2] == b"T"
    return False


@open_bug(150, "a killed down leaves the readout nodes frozen", always_shows=False)
def test_up_works_after_a_down_that_was_ended(running):
    cluster = running(restart=True)
    (pid,) = cluster.pids("readout-0")
    with open(f"/proc/{pid}/stat", "rb") as stat:
        down = cluster.spawn("down")
        while down.poll() is None and not is_frozen(stat):
            pass
        down.kill()
        down.wait()
        up = cluster.pluck("up", "--detach", "--timeout", 8, expect=None)
        with known_bug():
            assert up.returncode == 0 and not is_frozen(stat), up.stderr
