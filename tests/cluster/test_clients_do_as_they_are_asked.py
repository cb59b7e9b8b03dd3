"""Clients send what is due, end with their callers, and follow the cluster."""

import json
import subprocess
import sys

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.cluster import BINARY
from harness.histories import SMALL
from harness.known_bugs import known_bug, open_bug
from harness.library import PACKAGE_PATH
from harness.processes import is_server
from harness.waiting import PATIENCE_S, eventually, within


def test_a_python_pulse_ends_with_its_program(running):
    cluster = running(**SMALL)
    env = {"PYTHONPATH": PACKAGE_PATH, "PLUCK_CONFIG": cluster.config, "PLUCK_TEST": cluster.root}
    script = subprocess.Popen([sys.executable, "-Bc", "import pluck; pluck.Cluster().pulse(20)"], env=env)
    eventually(lambda: cluster.status()["saved"], "a pulse")
    script.terminate()
    script.wait()
    eventually(lambda: all(map(is_server, cluster.processes())), "the pulser to end", cluster.allow(5))


def pipe_a_due_line_behind(cluster, count, send):
    """Each of the lines before it takes 1.44 MB of memory, and is refused, since its module is not there."""
    activity = {"hits": [{"link": 999, "t": 0, "charge": 1}] * 60_000}
    later = json.dumps(decision("KEY", send, activity=activity), separators=(",", ":"))
    lines, events = cluster.root / "lines.jsonl", cluster.root / "events.jsonl"
    with open(lines, "w") as file:
        file.writelines(later.replace("KEY", f"later{n}") + "\n" for n in range(count))
        print(json.dumps(decision("due", 0)), file=file)
    with open(lines) as source, open(events, "w") as sink:
        submit = cluster.spawn("submit", "-", stdin=source, stdout=sink, stderr=subprocess.PIPE)
    lines.unlink()
    return submit, events


def test_a_piped_line_is_not_held_up_by_150_mb_that_are_due_later(running):
    cluster = running(detector=Detector(modules=2, buffer_s=60))
    _, events = pipe_a_due_line_behind(cluster, 100, 600 * SECOND)
    eventually(lambda: '"saved"' in events.read_text(), "the line that is due", cluster.allow(10))


@pytest.mark.heavy
def test_submit_names_a_line_that_lay_too_far_ahead_in_its_stream(running):
    submit, _ = pipe_a_due_line_behind(running(**SMALL), 190, 20 * SECOND)
    errors = submit.communicate(timeout=20 + PATIENCE_S)[1].decode()
    assert submit.returncode == 2 and "line 191 is sent late" in errors


@pytest.mark.heavy
@open_bug(1208, "a piped line behind 256 MiB of waiting ones is late")
def test_a_piped_line_is_not_held_up_by_270_mb_that_are_due_later(running):
    cluster = running(detector=Detector(modules=2, buffer_s=60))
    _, events = pipe_a_due_line_behind(cluster, 190, 600 * SECOND)
    saved = within(cluster.allow(10), lambda: '"saved"' in events.read_text())
    with known_bug():
        assert saved


def test_a_cpp_clients_status_outlives_another_number_of_builders(running):
    cluster = running(**SMALL)
    command = [BINARY.with_name("piped_status"), cluster.config]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:

        def status():
            print(file=client.stdin, flush=True)
            return set(client.stdout.readline().split())

        first = {"leader", *cluster.names("trigger", "etcd", "storage", "readout", "builder", "monitor")}
        eventually(lambda: status() == first, "every node", cluster.allow(20))
        cluster.down()
        cluster.reconfigure(builders=2)
        cluster.up()
        cluster.kill("storage-1")
        running_now = first - {"storage-1"} | {"builder-1"}
        eventually(lambda: status() == running_now, "every node that runs", cluster.allow(5))
