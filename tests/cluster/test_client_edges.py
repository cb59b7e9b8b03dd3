"""Clients beside forks and closed pipes, and searches at the edges of their filters."""

import json
import subprocess

from checker.detector import MS
from harness.client import decision
from harness.library import run_script
from harness.waiting import PATIENCE_S, now

# Each program is a process that has made no call yet. Its thread's first one meets forks at varying moments.
FORKS_BESIDE_A_FIRST_CALL = """
import os, signal, threading, time
import pluck

def in_child(work):
    if (pid := os.fork()) == 0:
        try:
            os._exit(work())
        finally:
            os._exit(2)
    return pid

def call():
    signal.alarm(30)
    daq.run_state()
    return 0

def program(delay):
    thread = threading.Thread(target=daq.run_state)
    thread.start()
    time.sleep(delay)
    children = [in_child(call) for _ in range(4)]
    thread.join()
    return int(any([os.waitpid(child, 0)[1] for child in children]))

daq = pluck.Cluster()
for attempt in range(100):
    assert os.waitpid(in_child(lambda: program(attempt % 10 * 0.0004)), 0)[1] == 0, "a child hung"
"""


def test_a_child_that_is_forked_during_the_first_call_can_call_too(cluster):
    assert run_script(cluster, FORKS_BESIDE_A_FIRST_CALL) == (0, b"", b"")


def test_submit_goes_on_when_the_reader_of_its_events_exits(cluster):
    t, file = now() + 500 * MS, cluster.root / "decisions.jsonl"
    file.write_text("".join(json.dumps(decision(str(n), t + n * 50 * MS)) + "\n" for n in range(20)))
    submit = cluster.spawn("submit", file, "--origin", 0, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    submit.stdout.readline()
    submit.stdout.close()
    assert submit.wait(PATIENCE_S) == 1
    assert len(cluster.objects("list", "--run", 1)) == 20


def test_equal_time_bounds_find_the_windows_round_that_time(cluster, pluck):
    line = decision("only")
    assert cluster.results(line) == ["saved"]
    for t, count in ((line["t"], 1), (line["t"] - line["before"], 0), (line["t"] + line["after"], 0)):
        assert len(cluster.objects("list", "--run", 1, "--from", t, "--to", t)) == count
        assert len(list(pluck.Cluster(cluster.config).records(1, pluck.Query(begin=t, end=t)))) == count


def test_get_with_a_filter_fails_only_for_a_number_without_a_record(cluster):
    assert cluster.results(decision("a", type="beam"), decision("b")) == ["saved"] * 2
    assert len(cluster.objects("get", "--run", 1, "1-2", "--type", "beam")) == 1
    assert "has no record 3" in cluster.pluck("get", "--run", 1, "1-3", "--type", "beam", expect=1).stderr


def test_a_query_with_generators_can_be_used_twice(cluster, pluck):
    assert cluster.results(decision("a"), decision("b")) == ["saved"] * 2
    daq, query = pluck.Cluster(cluster.config), pluck.Query(triggers=iter([1, 2]), modules=iter([0]))
    assert [len(list(daq.records(1, query))) for _ in range(2)] == [2, 2]
