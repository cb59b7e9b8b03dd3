"""Measures how slow the machine itself is, so that time limits are about Pluck alone.

The rule for every limit that the product promises: it is extended by the longest time that this probe, a
process that only sleeps 20 ms and then syncs 4 kB to the cluster's disk, lost in one round during the test.
On an idle machine that is a few milliseconds.

A single loss of `max_wait_s` or more is an overload, in which refusing is right. The probe tells when it was.
"""

import json
import os
import select
import subprocess
import sys
import time

ROUND_S = 0.02
MAX_WAIT_S = 2  # the default


def busy_after_s(settings):
    """The shortest stall that can cause `busy`: by the wait, or by filling small hold areas."""
    wait_s = settings.get("admission.max_wait_s", MAX_WAIT_S)
    return min(wait_s, settings.get("detector.hold_s", wait_s))


class StallProbe:
    def __init__(self, folder):
        command = [sys.executable, "-I", __file__, str(folder / "stall-probe")]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def longest_s(self):
        return self._ask()[0]

    def overloads(self):
        """The begin and the end of each, in nanoseconds since the epoch."""
        return self._ask()[1]

    def _ask(self):
        self._process.stdin.write(b"?")
        return json.loads(self._process.stdout.readline())

    def close(self):
        self._process.communicate()


def _probe(path):
    file = os.open(path, os.O_WRONLY | os.O_CREAT)
    longest, overloads, last = 0.0, [], time.monotonic()
    while True:
        asked, _, _ = select.select([0], [], [], ROUND_S)
        os.pwrite(file, bytes(4096), 0)
        os.fdatasync(file)
        lost, last = time.monotonic() - last - ROUND_S, time.monotonic()
        longest = max(longest, lost)
        if lost >= MAX_WAIT_S:
            end = time.time_ns()
            overloads.append((end - round((lost + ROUND_S) * 1e9), end))
        if asked:
            if not os.read(0, 1):
                return
            print(json.dumps([longest, overloads]), flush=True)


if __name__ == "__main__":
    _probe(sys.argv[1])
