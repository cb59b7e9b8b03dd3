"""Clients send what is due, end with their callers, and follow the cluster."""

import json
import subprocess
import sys

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.cluster import BINARY
from harness.histories import SMALL
from harness.known_bugs import known_bug, open_bug
from harness.processes import is_server
from harness.waiting import eventually, now
from test_python import PACKAGE_PATH


def test_a_python_pulse_ends_with_its_program(running):
    cluster = running(**SMALL)
    env = {"PYTHONPATH": PACKAGE_PATH, "PLUCK_CONFIG": cluster.config, "PLUCK_TEST": cluster.root}
    script = subprocess.Popen([sys.executable, "-Bc", "import pluck; pluck.Cluster().pulse(20)"], env=env)
    eventually(lambda: cluster.status()["saved"], "a pulse")
    script.terminate()
    script.wait()
    eventually(lambda: all(map(is_server, cluster.processes())), "the pulser to end", cluster.allow(5))


@open_bug(980, "a piped line that is due waits behind later ones")
def test_a_piped_line_is_not_held_up_by_150_mb_that_are_due_later(running):
    cluster = running(detector=Detector(modules=2, buffer_s=60))
    activity = {"hits": [{"link": 0, "t": 0, "charge": 1}] * 60_000}
    later = json.dumps(decision("KEY", now() + 600 * SECOND, activity=activity), separators=(",", ":"))
    lines, events = cluster.root / "lines.jsonl", cluster.root / "events.jsonl"
    with open(lines, "w") as file:
        file.writelines(later.replace("KEY", f"later{n}") + "\n" for n in range(100))
        print(json.dumps(decision("due")), file=file)
    with open(lines) as source, open(events, "w") as sink:
        cluster.spawn("submit", "--origin", 0, "-", stdin=source, stdout=sink)
    lines.unlink()
    with known_bug():
        eventually(lambda: '"saved"' in events.read_text(), "the line that is due", cluster.allow(10))


@open_bug(982, "a C++ client's status() calls a healthy cluster dead")
def test_a_cpp_clients_status_outlives_another_number_of_builders(running):
    cluster = running(**SMALL)
    command = [BINARY.with_name("piped_status"), cluster.config]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:

        def sees_a_leader():
            print(file=client.stdin, flush=True)
            return {"a leader\n": True, "no leader\n": False}[client.stdout.readline()]

        eventually(sees_a_leader, "a leader")
        cluster.down()
        cluster.reconfigure(builders=2)
        cluster.up()
        with known_bug():
            eventually(sees_a_leader, "a leader", cluster.allow(5))
