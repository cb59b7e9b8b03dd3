"""A real cluster, driven only through the `pluck` command, which remembers all that its clients saw."""

import dataclasses
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from checker.history import History, Reading, Run, check_history, no_gap

from . import processes
from .client import Client
from .load import Load
from .stalls import StallProbe, busy_after_s
from .waiting import PATIENCE_S, eventually, now

BINARY = Path(os.environ.get("PLUCK_BINARY", Path(__file__).parents[3] / "build" / "pluck")).resolve()
BUG_REPORT = re.compile(
    r"^.*(internal check failed|Sanitizer|runtime error:|terminate called|Assertion .* failed).*$",
    re.MULTILINE,
)


class FailedRead(NamedTuple):
    began: int
    ended: int
    run: int
    errors: str


class Cluster:
    def __init__(self, root, layout, network=None):
        self.root, self.layout, self.network = root, layout, network
        self.config = root / "pluck.toml"
        self.config.write_text(layout.toml())
        self.clients, self.readings, self.runs = [], [], []
        self.failed_reads = []
        self.shared_memory = set()
        self._children = []
        self._probe = StallProbe(root)
        self._log = open(root / "commands.log", "ab", buffering=0)

    @property
    def detector(self):
        return self.layout.detector

    def reconfigure(self, **changes):
        """Edits the file, which takes effect at the next `up` after a `down`."""
        self.layout = dataclasses.replace(self.layout, **changes)
        self.config.write_text(self.layout.toml())

    def other_file(self, **changes):
        """A second configuration file that differs so. A command that is given it takes it as it is."""
        file = self.root / "other.toml"
        file.write_text(dataclasses.replace(self.layout, **changes).toml())
        return file

    def allow(self, seconds):
        """A time limit that the product promises, by the rule in stalls.py."""
        return seconds + self._probe.longest_s()

    def note(self, text):
        self._log.write(f"--- {now() / 1e9:.3f} {text}\n".encode())

    # Commands.

    def spawn(self, *arguments, host=None, env=None, **streams):
        command = [str(BINARY), *map(str, arguments)]
        self.note(" ".join(command[1:]))
        if self.network:
            command = self.network.enter(host) + command
        env = {**os.environ, "PLUCK_CONFIG": str(self.config), "PLUCK_TEST": str(self.root), **(env or {})}
        if "user" in streams:  # Another user may be unable to write in that of the tests.
            env.pop("TMPDIR", None)
        streams = {"stdin": subprocess.DEVNULL, "stdout": self._log, "stderr": self._log, **streams}
        # Linux shares busy cores out by session, and `up` gives each node its own. Without one, a node that
        # is started by hand would have to share a single node's time with all the tests and their clients.
        child = subprocess.Popen(command, env=env, cwd=self.root, start_new_session=True, **streams)
        child.shifted_clock = "faketime" in env.get("LD_PRELOAD", "")
        self._children.append(child)
        return child

    def pluck(self, *arguments, expect=0, **options):
        """`expect=None` allows any of the documented exit statuses."""
        process = self.spawn(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)
        output, errors = process.communicate(timeout=PATIENCE_S)
        self._log.write(errors)
        done = subprocess.CompletedProcess(arguments, process.returncode, output.decode(), errors.decode())
        assert done.returncode in ((0, 1, 2) if expect is None else (expect,)), f"{done!s:.3000}"
        return done

    def objects(self, *arguments, **options):
        return json_lines(self.pluck(*arguments, "--json", **options))

    def up(self, restart=False):
        self._on_each_host("up", "--detach", *([] if restart else ["--no-restart"]))
        self.shared_memory |= processes.shared_memory_folders(self.processes())
        if self.layout.hosts:
            self.wait_until_healthy()
        time.sleep(0.15)  # So that tests can ask for the samples of a moment ago.

    def down(self):
        self._on_each_host("down")

    def _on_each_host(self, *command):
        if not self.layout.hosts:
            self.pluck(*command)
        with ThreadPoolExecutor(max(1, len(self.layout.hosts))) as pool:
            list(pool.map(lambda host: self.pluck(*command, "--host", host, host=host), self.layout.hosts))

    def start_run(self):
        self.runs.append(int(self.pluck("run", "start").stdout))
        return self.runs[-1]

    def stop_run(self):
        self.pluck("run", "stop")

    def status(self):
        (status,) = self.objects("status")
        return status

    def wait_for_two_copies(self):
        eventually(lambda: self.status()["single_copy_blobs"] == 0, "every blob to have two copies")

    # Decisions and records.

    def client(self, lines=None, **options):
        return Client(self, lines, **options)

    def submit(self, *lines, **options):
        return self.client(lines, **options).finish()

    def results(self, *lines):
        return [outcome.result for outcome in self.submit(*lines)]

    def load(self, **options):
        return Load(self, **options)

    def try_read(self, run, asked=None, host=None):
        """Gets the triggers in `asked`, or lists the run."""
        began = now()
        command = ["get", *asked] if asked else ["list"]
        done = self.pluck(*command, "--run", run, "--json", expect=None, host=host)
        if done.returncode != 0:
            self.failed_reads.append(FailedRead(began, now(), run, done.stderr))
            return None
        self.readings.append(Reading(began, run, json_lines(done), asked))
        return self.readings[-1]

    def record(self, outcome):
        assert outcome.result == "saved", outcome
        run, trigger = outcome.trigger
        (record,) = self.objects("get", "--run", run, trigger)
        self.readings.append(Reading(now(), run, [record], range(trigger, trigger + 1)))
        return record

    def read_run(self, run):
        listed = self.objects("list", "--run", run)
        records = (
            self.objects("get", "--run", run, f"1-{max(r['trigger'] for r in listed)}") if listed else []
        )
        return Run(listed, records, self.objects("replay", "--run", run), self.verifies(run))

    def verifies(self, run):
        return self.pluck("verify", "--run", run, expect=None).returncode == 0

    def check(self, refusals=(), may_miss=no_gap, loses_rings=False):
        """Stops the run, and checks all that has happened against every promise."""
        transcripts = [client.transcript() for client in self.clients]
        self.stop_run()
        self.wait_for_two_copies()
        runs = {run: self.read_run(run) for run in self.runs}
        history = History(self.detector, transcripts, list(self.readings), runs, self.status())
        history.overloads = self._probe.overloads()
        history.busy_after_s = busy_after_s(self.layout.settings)
        check_history(history, refusals, may_miss, loses_rings)
        self.readings += [Reading(now(), number, run.records) for number, run in runs.items()]
        return history

    # Nodes.

    def nodes(self):
        return {node["name"]: node for node in self.objects("nodes")}

    def names(self, *roles):
        return [name for name in self._names if name.split("-")[0] in roles]

    @functools.cached_property
    def _names(self):
        return list(self.nodes())

    def leader(self):
        def sole_leader():
            leaders = [name for name, node in self.nodes().items() if node["leader"]]
            return leaders[0] if len(leaders) == 1 else None

        return eventually(sole_leader, "one leader")

    def resolve(self, victim):
        """A node's name, for `leader`, `standby` or the name itself."""
        if victim == "standby":
            return min(set(self.names("trigger")) - {self.leader()})
        return self.leader() if victim == "leader" else victim

    def folder(self, name):
        return self.root / self.layout.dir_of(self.layout.host_of(name)) / name

    def pids(self, *names):
        def all_pids():
            nodes = self.nodes()
            return all(pids := [nodes[name]["pid"] for name in names]) and pids

        return eventually(all_pids, f"{names} to be running")

    def processes(self):
        return processes.started_in(self.root)

    def servers(self):
        return list(filter(processes.is_server, self.processes()))

    def listening_ports(self):
        return processes.listening_ports(self.servers())

    def fail(self, fault, *names, pids=None):
        """Kills or pauses them. Returns the function that brings them back."""
        pids = pids or self.pids(*names)
        self.note(f"{fault} {names}")
        if fault == "kill":
            processes.kill(pids)
            return lambda: self.start(*names)
        processes.pause(pids)

        def resume():
            self.note(f"resume {names}")
            processes.send(pids, signal.SIGCONT)

        return resume

    def kill(self, *names):
        return self.fail("kill", *names)

    def pause(self, *names):
        return self.fail("pause", *names)

    def start(self, *names, env=None):
        """By hand, as `pluck node` does it."""
        for name in names:
            with open(self.root / f"{name}.by-hand.log", "ab") as log:
                self.spawn("node", name, host=self.layout.host_of(name), env=env, stdout=log, stderr=log)

    def wait_until_healthy(self):
        def is_healthy():
            status = json.loads(self.pluck("status", "--json", expect=None).stdout or "{}")
            return status.get("leader") and not status["not_answering"] and not status["not_ready"]

        eventually(is_healthy, "every node to be ready")

    def alarms_of(self, name):
        causes = self.status()["alarm_details"]
        texts = [alarm["text"] for cause in causes for alarm in [cause, *cause["related"]]]
        return [text for text in texts if text.startswith(name)]

    def wipe(self, *names):
        self.note(f"wipe {names}")
        for folder in filter(Path.exists, map(self.folder, names)):
            shutil.rmtree(folder)

    def snapshot(self, *names):
        """Copies their folders. Returns the function that puts the old copies back."""
        copies = {folder: Path(tempfile.mkdtemp(dir=self.root)) for folder in map(self.folder, names)}
        resume = self.pause(*names)
        for folder in filter(Path.exists, copies):
            shutil.copytree(folder, copies[folder], dirs_exist_ok=True)
        resume()

        def roll_back():
            self.wipe(*names)
            for folder, copy in copies.items():
                shutil.copytree(copy, folder)

        return roll_back

    def kill_everything(self):
        """Every node and supervisor, but no client."""
        self.note("kill everything")
        while victims := self.servers():
            processes.kill(victims)

    def lose_memory(self):
        for folder in self.shared_memory:
            shutil.rmtree(folder, ignore_errors=True)

    # The end.

    def close(self):
        """Leaves no process and no shared memory. Returns what the logs say of bugs in the product."""
        self.shared_memory |= processes.shared_memory_folders(self.processes())
        while left := self.processes():
            processes.kill(left)
        for child in self._children:
            child.wait()
            if child.shifted_clock:
                processes.remove_faketime_files(child.pid)
        self.lose_memory()
        self._probe.close()
        self._log.close()
        logs = (log for log in self.root.rglob("*.log*") if log.is_file())
        return [
            f"{log}: {m[0]}" for log in logs for m in BUG_REPORT.finditer(log.read_text(errors="replace"))
        ]


def json_lines(done):
    return [json.loads(line) for line in done.stdout.splitlines()]
