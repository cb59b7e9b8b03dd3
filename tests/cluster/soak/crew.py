"""What operators do while the faults go on. Every command must succeed at its first try."""

import shutil
import threading
import time
from pathlib import Path

from checker.timing import DeadTime
from checker.violation import require
from harness.cluster import Cluster
from harness.waiting import now

# An export follows 20 kHz only with tens of cores, so the runs that are released are short.
SHORT_RUN_S = 0.5


def archive_of(cluster: Cluster, run: int) -> Path:
    return cluster.root / "archive" / str(run)


class Crew:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._run_control = cluster, threading.Lock()
        self.dead_times: list[DeadTime] = []
        self.released: dict[int, int] = {}  # For each run, when the command was given.

    def roll_and_release(self) -> None:
        with self._run_control:
            short_run = self._open_run("roll")
            time.sleep(SHORT_RUN_S)
            self._open_run("roll")
        self._release(short_run)

    def interrupt(self, reason: str, seconds: float) -> None:
        """Makes the cluster refuse for this reason."""
        with self._run_control:
            begin = now()
            self._cluster.pluck("run", "stop" if reason == "no_run" else "pause")
            surely_from = now()
            time.sleep(seconds)
            surely_until = now()
            if reason == "no_run":
                self._open_run("start")
            else:
                self._cluster.pluck("run", "resume")
            self.dead_times.append(DeadTime(reason, begin, surely_from, surely_until, now()))

    def _open_run(self, command: str) -> int:
        runs, run = self._cluster.runs, int(self._cluster.pluck("run", command).stdout)
        require(run == runs[-1] + 1, "numbering", command, runs, run)
        runs.append(run)
        return run

    def _release(self, run: int) -> None:
        """Leaves the audit one copy of the export, and what `get` printed."""
        archive = archive_of(self._cluster, run)
        first, second = archive / "a", archive / "b"
        (export,) = self._cluster.objects("export", "--run", run, "--follow", "--jobs", 2, first)
        get = "get", "--run", run, "--json", f"1-{export['records']}"
        (archive / "records.jsonl").write_text(self._cluster.pluck(*get).stdout if export["records"] else "")
        shutil.copytree(first, second)
        began = now()
        self._cluster.pluck("release", "--run", run, "--jobs", 2, "--same-filesystem", first, second)
        shutil.rmtree(second)
        self.released[run] = began
