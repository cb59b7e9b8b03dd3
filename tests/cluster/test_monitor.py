"""The monitor node over HTTP: who may use it, its metrics and alarms, and what it says of records."""

import base64
import re
import socket
import subprocess
from itertools import takewhile
from pathlib import Path

import numpy as np
import pytest

from checker.detector import MS, Detector
from harness.client import decision, window
from harness.waiting import PATIENCE_S, eventually, now
from harness.web import Site


@pytest.mark.smoke
def test_nothing_can_be_read_or_controlled_without_the_token(cluster):
    site = Site(cluster)
    cluster.submit(decision("a"))
    assert site.address[0] == "127.0.0.1"
    secret = (cluster.root / "state" / "credentials" / "secret").read_text().strip()
    wrong = [
        "",
        "Bearer ",
        f"Bearer {site.token[:-1]}",
        f"Bearer {site.token}0",
        f"Bearer {secret}",
        site.token,
    ]
    for headers in [{}, {"Cookie": f"token={site.token}"}, *({"Authorization": value} for value in wrong)]:
        for path in (
            "/metrics",
            "/api/overview",
            "/api/records",
            "/api/picture",
            "/../state/credentials/secret",
        ):
            assert site.request(path, headers=headers, run=1, trigger=1, token=site.token)[0] == 401
        assert site.request("/api/run", "POST", headers, action="stop", run=1)[0] == 401
    assert site.request("/api/run", "GET", action="stop", run=1)[0] == 404
    assert cluster.status()["phase"] == "running"
    assert site.get("picture", run=1, trigger=1)["record"]["key"] == "a"


def test_bad_requests_are_refused_and_idle_connections_lock_nobody_out(cluster, cleanup):
    site = Site(cluster)
    for request in [
        b"nonsense\r\n\r\n",
        b"GET /%zz HTTP/1.1\r\n\r\n",
        b"GET /" + b"a" * 17_000 + b" HTTP/1.1\r\n\r\n",
        b"POST /api/run HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
    ]:
        with socket.create_connection(site.address, PATIENCE_S) as connection:
            connection.sendall(request)
            assert connection.recv(12) == b"HTTP/1.1 400"
    for name, value in [("run", 0), ("run", 2**64), ("trigger", "x"), ("module", -1), ("from", "noon")]:
        status, text = site.request("/api/records", **{"run": 1, name: value})
        assert status == 400 and name in text
    assert "no run 9" in site.request("/api/records", run=9)[1]
    assert "no saved record 5" in site.request("/api/picture", run=1, trigger=5)[1]
    for _ in range(400):
        cleanup.enter_context(socket.create_connection(site.address))
    assert site.get("overview")["run"]["number"] == 1


def test_head_old_clients_and_requests_at_the_limit_are_answered_as_http_says(cluster):
    site = Site(cluster)
    assert site.request("/", "HEAD", headers={}) == site.request("/metrics", "HEAD") == (200, "")
    assert site.request("/metrics", "HEAD", headers={})[0] == 401

    def answer(request):
        with socket.create_connection(site.address, PATIENCE_S) as connection:
            connection.sendall(request)
            return b"".join(takewhile(bytes.strip, connection.makefile("rb")))

    assert b"Connection: keep-alive" in answer(b"GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
    for size, status in [(16384, b" 200 "), (16385, b" 400 ")]:
        assert status in answer(b"GET / HTTP/1.1\r\nX: ".ljust(size - 4, b"a") + b"\r\n\r\n")


def test_a_command_for_an_earlier_run_leaves_the_open_one_alone(cluster):
    site = Site(cluster)
    cluster.stop_run()
    cluster.start_run()
    for action in ("stop", "pause", "start"):
        site.request("/api/run", "POST", action=action, run=1)
    assert (cluster.status()["run"], cluster.status()["phase"]) == (2, "running")


def test_metrics_count_the_run_and_pass_promtool(cluster):
    site = Site(cluster)
    cluster.submit(*(decision(f"k{n}", modules=[3]) for n in range(20)))
    eventually(lambda: site.metrics().get("pluck_records_saved_total") == 20, "the count")
    metrics = site.metrics()
    assert metrics["pluck_wait_seconds_count"] == metrics['pluck_module_triggers_total{module="3"}'] == 20
    subprocess.run(["promtool", "check", "metrics"], input=site.request("/metrics")[1], text=True, check=True)

    guide = (Path(__file__).parents[2] / "docs/operate/shift-guide.md").read_text()
    kinds = re.findall(r'pluck_alarm{kind="(\w+)",severity="(\w+)"}', "\n".join(metrics))
    assert kinds and kinds == re.findall(r"^### `(\w+)` \((\w+)\)$", guide, re.MULTILINE)


@pytest.mark.parametrize("name, kind", [("readout-1", "readout_silent"), ("builder-0", "node_silent")])
def test_a_frozen_node_shows_everywhere_within_seconds(cluster, name, kind):
    site = Site(cluster)
    resume = cluster.pause(name)
    eventually(lambda: name in site.alarms().get(kind, ""), "the alarm", cluster.allow(4))
    assert [value for series, value in site.metrics().items() if f'kind="{kind}"' in series] == [1, 1]
    assert kind in cluster.status()["alarm_kinds"]
    assert re.search(rf"{name}.*\[{kind}\]", cluster.pluck("status").stdout)
    resume()
    eventually(lambda: kind not in site.alarms(), "the alarm to end")


def test_an_alarm_that_needs_a_history_reaches_the_status_command(running):
    cluster = running(faults=[{"kind": "drop", "link": 0, "start_s": 0.05, "length_s": 3600}])
    site = Site(cluster)
    cluster.submit(decision("holed"), decision("whole", modules=[1]))
    eventually(lambda: "records_incomplete" in cluster.status()["alarm_kinds"], "the alarm")
    assert [record["key"] for record in site.get("records", run=1, incomplete="on")["records"]] == ["holed"]
    eventually(lambda: "records_incomplete" not in cluster.status()["alarm_kinds"], "the alarm to end")


def test_searches_find_the_newest_first_and_page_back_through_an_earlier_run(cluster):
    site = Site(cluster)
    start = now() - 50 * MS
    lines = [decision(f"k {n}+&", start + n, modules=[n % 4], type=f"t{n % 3}") for n in range(400)]
    cluster.submit(*lines, window("apart", now() + 9 * MS, now() + 10 * MS))
    cluster.stop_run()
    cluster.start_run()
    listed = cluster.objects("list", "--run", 1)[::-1]

    def found(**filters):
        page = site.get("records", run=1, **filters)
        rest = found(**{**filters, "before": page["before"]}) if page["before"] else []
        assert len(page["records"]) <= 50
        return [(record["trigger"], int(record["t"])) for record in page["records"]] + rest

    def expected(wanted):
        return [(record["trigger"], record["t"]) for record in listed if wanted(record)]

    assert found() == expected(lambda r: True)
    assert found(trigger=77) == expected(lambda r: r["trigger"] == 77)
    assert found(key="k 3+&") == expected(lambda r: r["key"] == "k 3+&") != []
    assert found(module=2, type="t1") == expected(lambda r: r["modules"] == [2] and r.get("type") == "t1")
    edge = start + lines[0]["after"] + 390
    assert found(**{"from": edge, "to": edge}) == expected(lambda r: r["begin"] <= edge < r["end"])
    assert found(**{"from": "2200-01-01T00:00:00Z"}) == found(incomplete="on") == []


def test_a_picture_has_the_records_own_samples(running):
    cluster = running(detector=Detector(4, 2, 3, 10_000))
    (outcome,) = cluster.submit(decision("a", before=MS, after=MS, modules=[1, 3]))
    spans = [fragment["spans"][0]["samples"] for fragment in cluster.record(outcome)["fragments"]]
    wires = np.vstack([np.frombuffer(base64.b64decode(span), "<u2").reshape(-1, 3).T for span in spans])
    site = Site(cluster)

    def peaks(**view):
        picture = site.get("picture", run=1, trigger=1, **view)
        return np.frombuffer(base64.b64decode(picture["peaks"]), "<u2").reshape(picture["rows"], -1).tolist()

    assert peaks() == wires.tolist()
    assert peaks(first_wire=7, end_wire=11, first_sample=33, end_sample=90) == wires[7:11, 33:90].tolist()
    assert peaks(rows=4, columns=20) == wires.reshape(4, 3, 20, 10).max(axis=(1, 3)).tolist()
    assert site.get("picture", run=1, trigger=1, first_sample=2**63 - 1)["peaks"] == ""
