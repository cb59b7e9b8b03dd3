"""A file of decisions that is rewritten while `pluck submit` plays it."""

import json
import subprocess

import pytest

from checker.detector import MS, SECOND
from harness.client import decision, encode
from harness.waiting import now


def lines(name):
    """Two decisions that lie far apart in the file. The second is due long after its rewriting."""
    first, second = decision(f"{name}-1", t=0), decision(f"{name}-2", t=3 * SECOND + MS)
    return encode(first) + b"\n" * (1 << 20) + encode(second) + b"\n"


@pytest.mark.parametrize("later", [b"", lines("new")], ids=["emptied", "rewritten"])
def test_only_the_decisions_that_were_first_read_are_sent(cluster, later):
    file = cluster.root / "decisions.jsonl"
    file.write_bytes(lines("old"))
    player = cluster.spawn("submit", file, stdout=subprocess.PIPE)
    origin = json.loads(player.stdout.readline())["origin"]
    file.write_bytes(later)
    if now() > origin + 3 * SECOND:
        pytest.skip("this machine was held up until the file had been played")
    events = [json.loads(line) for line in player.stdout]
    assert player.wait() == 2
    assert [event["detail"] for event in events if event["line"] > 1] == [
        "the file changed while it was played"
    ]
    assert {record["key"] for record in cluster.objects("list", "--run", 1)} <= {"old-1"}


@pytest.mark.parametrize("how", ["appended", "replaced", "appended to standard input"])
def test_lines_that_are_added_meanwhile_are_not_passed_over_in_silence(cluster, how):
    file, draft = cluster.root / "decisions.jsonl", cluster.root / "draft"
    old = encode(decision("first", t=0)) + b"\n" + encode(decision("last", t=2 * SECOND)) + b"\n"
    new = encode(decision("added", t=2 * SECOND)) + b"\n"
    file.write_bytes(old)
    with open(file) as stream:
        name = "-" if "standard" in how else file
        player = cluster.spawn("submit", name, stdin=stream, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    origin = json.loads(player.stdout.readline())["origin"]
    while json.loads(player.stdout.readline())["event"] != "saved":
        pass
    if how == "replaced":
        draft.write_bytes(old + new)
        draft.replace(file)
    else:
        with open(file, "ab") as stream:
            stream.write(new)
    if now() > origin + 2 * SECOND:
        pytest.skip("this machine was held up until the file had been played")
    errors = player.communicate()[1].decode()
    assert "while it was played" in errors and player.returncode == 2
    assert [record["key"] for record in cluster.objects("list", "--run", 1)] == ["first", "last"]
