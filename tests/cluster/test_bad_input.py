"""Bad input gets a message that names the place and the cause, and harms nothing else."""

import contextlib
import json
import random
import re
import socket
import struct
import subprocess

import pytest

from checker.detector import MS, Detector
from harness.client import decision, encode
from harness.cluster import BINARY
from harness.waiting import PATIENCE_S, now

MOST = 2**63 - 1


def without(line, name):
    return {key: value for key, value in line.items() if key != name}


def bad_lines():
    """Each with a word that its refusal must hold."""
    good = decision("bad")
    bare = without(good, "modules")
    hit = {"link": 0, "t": good["t"], "charge": 5}
    wrong_values = {
        "key": ["x" * 65, "é" * 33, 17, None],
        "t": ["now", 1.5, 1.8e18, 2**64, True],
        "before": [-1, "1", 0.5, 2**64],
        "after": [-1, -good["before"] - 1, MOST, 2**63, None],
        "send": ["soon", 0.5],
        "type": [3, ["beam"]],
        "modules": [[], [8], [-1], [2**32], [0.5], ["0"], [[0]], "some", 3],
    }
    wrong_selectors = {
        "random": [{"count": 0}, {"count": 9}, {"count": -1}, {"count": 2**32 + 1}, {}, 2],
        "sequential": [{"count": 0}, {"count": 9}, {"count": "1"}],
        "activity": [
            {"hits": [], "neighbours": 1},
            {"hits": [{**hit, "link": 16}], "neighbours": 1},
            {"hits": [{**hit, "link": 2**32}], "neighbours": 1},
            {"hits": [{**hit, "charge": -1}], "neighbours": 1},
            {"hits": [hit], "neighbours": -1},
            {"neighbours": 1},
        ],
    }
    return [
        *((name, {**good, name: value}) for name, values in wrong_values.items() for value in values),
        *((name, {**bare, name: value}) for name, values in wrong_selectors.items() for value in values),
        *((name, without(good, name)) for name in ("key", "t", "before", "after")),
        ("before", {**good, "before": 0, "after": 0}),
        ("selector", bare),
        ("selector", {**good, "random": {"count": 1}}),
        *(("", text) for text in (b"not json", b"[1]", b"null", b"{", b"\0\0", b"[" * 100_000)),
        ("", encode(good)[:-1]),
        ("", encode(good) + encode(good)),
        ("", encode(good).replace(b"bad", b"b\xffd")),
    ]


@pytest.mark.smoke
@pytest.mark.parametrize("source", ["file", "stream"])
def test_bad_lines_are_refused_by_name_and_the_others_go_on(cluster, source):
    cases = bad_lines()
    lines = [each for n, (_, line) in enumerate(cases) for each in (line, b"", decision(f"good{n}"), b" \t")]
    client = cluster.client(lines if source == "file" else None)
    if source == "stream":
        client.feed(*lines)
    outcomes = client.finish()
    assert [outcome.result for outcome in outcomes] == ["invalid", "saved"] * len(cases)
    for (word, line), outcome in zip(cases, outcomes[::2]):
        assert re.search(rf"\b{word}", outcome.last["detail"]), (line, outcome.last)
    cluster.check(refusals=["invalid"])


def test_a_huge_line_is_refused_and_the_next_is_read(cluster):
    assert cluster.results(b'{"key":"' + b"x" * 40_000_000 + b'"}', decision("next")) == ["invalid", "saved"]


def test_decisions_as_a_windows_editor_saves_them(cluster):
    file = cluster.root / "windows.jsonl"
    file.write_bytes(b"\xef\xbb\xbf" + encode(decision("a")) + b"\r\n\r\n" + encode(decision("b")))
    events = map(json.loads, cluster.pluck("submit", file, "--origin", 0).stdout.splitlines())
    assert sorted((e["line"], e["key"]) for e in events if e["event"] == "saved") == [(1, "a"), (3, "b")]


BAD_CONFIGURATIONS = {
    "misspelt key": ("buffer_s =", "bufer_s =", "bufer_s"),
    "unknown table": ("[simulation]", "[simulator]", "simulator"),
    "missing key": ("channels = 2", "", "channels"),
    "text for a number": ("modules = 8", 'modules = "8"', "modules"),
    "fraction for a count": ("channels = 2", "channels = 2.5", "channels"),
    "no modules": ("modules = 8", "modules = 0", "modules"),
    "negative period": ("sample_period_ns = 20000", "sample_period_ns = -1", "sample_period_ns"),
    "buffer not a number": ("buffer_s = 10", "buffer_s = nan", "buffer_s"),
    "count past 32 bits": ("modules = 8", "modules = 4294967304", "modules"),
    "more readouts than links": ("readouts = 2", "readouts = 17", "readouts"),
    "no builder": ("builders = 2", "builders = 0", "builders"),
    "one storage node": ("storage = 3", "storage = 1", "storage"),
    "bad syntax": ("modules = 8", "modules 8", ":2"),
}


@pytest.mark.parametrize("name", BAD_CONFIGURATIONS)
def test_a_bad_configuration_is_refused_by_place_and_cause(configured, name):
    old, new, word = BAD_CONFIGURATIONS[name]
    cluster = configured()
    cluster.config.write_text(cluster.config.read_text().replace(old, new))
    for command in (["up", "--detach"], ["nodes"]):
        message = cluster.pluck(*command, expect=2).stderr
        assert "pluck.toml" in message and word in message
    assert not (cluster.root / "state").exists()


def test_a_configuration_too_big_for_memory_is_refused_with_the_amount(configured):
    cluster = configured(detector=Detector(150, 10, 64, 640, buffer_s=100))
    done = cluster.pluck("up", "--detach", expect=None)
    assert done.returncode != 0 and "memory" in done.stderr and re.search(r"\d ?[GT]i?B", done.stderr)
    assert cluster.processes() == []


def test_bad_usage_exits_with_2(configured):
    cluster = configured()
    for command in (
        [],
        ["frobnicate"],
        ["run"],
        ["run", "sideways"],
        ["list", "--run", "x"],
        ["node", "storage-99"],
        ["nodes", "--nonsense"],
        ["nodes", "-c", "absent.toml"],
        ["submit", "absent.jsonl"],
        ["submit", "-", "--origin", "noon"],
        ["init", "--profile", "huge", "-c", "new.toml"],
        ["bench", "--find-sustained", "--mix", "bystanders"],
        # These would fit, if they were read as octal.
        ["init", "--base-port", "070000", "-"],
        ["bench", "--base-port", "070000"],
    ):
        done = cluster.pluck(*command, expect=2)
        assert done.stderr and not done.stdout


def test_an_option_with_an_empty_value_does_not_swallow_the_next(cluster):
    cluster.submit(decision("plain"), decision("typed", type="beam"))
    assert [record["key"] for record in cluster.objects("list", "--run", 1, "--type=")] == ["plain"]


def test_closed_and_full_streams_are_named_as_the_cause(cluster):
    cluster.submit(decision("a", after=50 * MS, modules="all"))
    for command, cause in [
        ("submit - <&-", "Bad file descriptor"),
        ("submit - </dev/null >&-", "Bad file descriptor"),
        ("get --run 1 --json 1 >/dev/full", "No space left"),
    ]:
        words = ["sh", "-c", f'exec "$0" -c "$1" {command}', BINARY, cluster.config]
        done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode in (1, 2) and cause in done.stderr, done


def test_up_names_a_port_that_is_taken(configured):
    cluster = configured()
    port = cluster.layout.base_port + 3
    with socket.create_server(("127.0.0.1", port)):
        assert str(port) in cluster.pluck("up", "--detach", expect=1).stderr


def garbage(rng):
    return [
        b"",
        b"\0",
        b"GET / HTTP/1.1\r\n\r\n",
        b"\0" * 4096,
        b"\xff" * 4096,
        struct.pack("<IIQ", 2**31, 2**31, 2**62),
        *(rng.randbytes(size) for size in (7, 64, 1000, 300_000)),
    ]


@pytest.mark.smoke
def test_garbage_on_the_cluster_s_own_ports_closes_only_its_connection(cluster):
    pids = {name: node["pid"] for name, node in cluster.nodes().items()}
    ports = cluster.listening_ports()
    assert len(ports) >= len(pids) - 2
    rng = random.Random(1)
    with cluster.load() as load, contextlib.ExitStack() as left_open:
        for port in ports:
            for data in garbage(rng):
                connection = left_open.enter_context(
                    socket.create_connection(("127.0.0.1", port), timeout=10)
                )
                with contextlib.suppress(ConnectionError):
                    connection.sendall(data)
        load.run_for(1)
        assert cluster.results(decision("newcomer", now())) == ["saved"]
    assert {name: node["pid"] for name, node in cluster.nodes().items()} == pids
    cluster.check()


def test_a_file_that_shrinks_while_it_is_played_is_named_as_the_cause(cluster):
    file = cluster.root / "decisions.jsonl"
    line = {"key": "k", "t": 5 * 10**9, "before": 1, "after": 1, "modules": [0]}
    file.write_text(json.dumps(line) + "\n")
    submit = cluster.spawn("submit", file, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert b"start" in submit.stdout.readline()
    file.write_text("")
    assert b"line 1: the file changed" in submit.communicate()[1] and submit.returncode == 2
