"""`down` loses no accepted trigger, and `up` harms neither a service nor a `down`."""

import contextlib
import os
import shutil
import threading
from pathlib import Path

import pytest

from checker.detector import MS, SECOND
from harness import processes
from harness.client import decision, window
from harness.layout import THREE_SERVERS
from harness.waiting import PATIENCE_S, eventually, now


def accept_an_open_window(cluster, seconds=2):
    client = cluster.client([window("open", now() - 50 * MS, now() + seconds * SECOND, send=0)])
    client.wait_for("accepted")
    return client


def assert_saved_complete(cluster, client):
    (outcome,) = client.finish()
    assert cluster.record(outcome)["complete"]


def test_down_that_keeps_the_run_waits_for_an_open_window(cluster):
    client = accept_an_open_window(cluster)
    cluster.pluck("down", "--keep-run")
    cluster.up()
    assert cluster.status()["phase"] == "running"
    assert_saved_complete(cluster, client)
    cluster.check()


def test_a_host_that_goes_down_takes_no_more_triggers_on_its_modules(running):
    hosts = {**THREE_SERVERS, "detector": ["readout-0", "monitor-0"], "leaving": ["readout-1"]}
    cluster = running(hosts=hosts)
    leaving = [cluster.detector.modules - 1]
    client = accept_an_open_window(cluster, 5)
    down = cluster.spawn("down", "--keep-run", "--host", "leaving")
    eventually(
        lambda: cluster.results(decision(f"{now()}", modules=leaving)) == ["busy"], "its modules to close"
    )
    assert cluster.results(decision("elsewhere", modules=[0])) == ["saved"]
    down.kill()
    eventually(
        lambda: cluster.results(decision(f"{now()}", modules=leaving)) == ["saved"], "them to open again"
    )
    assert_saved_complete(cluster, client)
    cluster.check(refusals=["busy"])


def test_down_that_keeps_the_run_loses_nothing_of_a_steady_stream(cluster):
    client, is_over = cluster.client(), threading.Event()

    def feed():
        while not is_over.wait(0.01):
            client.feed(decision(f"{now()}", now() + 500 * MS, modules="all", send=0))

    feeder = threading.Thread(target=feed)
    feeder.start()
    try:
        client.wait_for("saved")
        cluster.pluck("down", "--keep-run")
    finally:
        is_over.set()
        feeder.join()
    accepted = {event["trigger"] for event in client.heard("accepted")}
    client.process.kill()
    cluster.up()
    cluster.stop_run()
    assert accepted <= {
        record["trigger"] for record in cluster.objects("list", "--run", 1) if record["complete"]
    }


@pytest.mark.parametrize("dead, options", [("builder", []), ("builder", ["--keep-run"]), ("trigger", [])])
def test_down_fails_and_ends_nothing_while_triggers_cannot_be_saved(cluster, dead, options):
    client = accept_an_open_window(cluster, 3)
    recover = cluster.kill(*cluster.names(dead))
    before = set(cluster.servers())
    assert "--force" in cluster.pluck("down", "--timeout", 1, *options, expect=1).stderr
    assert set(cluster.servers()) == before
    recover()
    assert_saved_complete(cluster, client)
    cluster.down()
    assert cluster.servers() == []


def test_down_goes_on_if_it_is_forced(cluster):
    accept_an_open_window(cluster, 5)
    assert "missing" in cluster.pluck("down", "--timeout", 0.2, "--force").stderr
    assert cluster.servers() == []


def test_up_during_down_waits_for_it(cluster):
    accept_an_open_window(cluster, 3)
    down = cluster.spawn("down")
    eventually(lambda: cluster.status()["phase"] == "stopping", "down to begin")
    cluster.up()
    assert down.wait(PATIENCE_S) == 0
    cluster.start_run()
    assert cluster.results(decision("after", now() + 100 * MS, modules="all")) == ["saved"]
    cluster.check()


def supervisor_of(cluster):
    def find():
        with contextlib.suppress(OSError):  # A process may end meanwhile.
            return [
                pid for pid in cluster.servers() if b"supervise" in Path(f"/proc/{pid}/cmdline").read_bytes()
            ]

    (pid,) = eventually(find, "a supervisor")
    return pid


def test_a_service_outlasts_another_up_and_the_death_of_its_supervisor(configured):
    """systemd kills all of a service's processes when its main one exits."""
    cluster = configured()
    service = cluster.spawn("up", "--no-restart")
    cluster.wait_until_healthy()
    supervisor = supervisor_of(cluster)
    cluster.kill("builder-0")
    cluster.up()
    assert service.poll() is None and supervisor_of(cluster) == supervisor
    assert cluster.nodes()["builder-0"]["pid"]

    processes.kill([supervisor])
    assert supervisor_of(cluster) != supervisor and service.poll() is None
    cluster.down()
    assert service.wait(PATIENCE_S) == 0 and cluster.servers() == []


def with_etcd_that_says(cluster, version, refused, renamed=""):
    """A stand-in with another version's options, in front of the installed etcd."""
    program = cluster.root / "bin" / "etcd"
    program.parent.mkdir()
    program.write_text(
        f"""#!/bin/bash
for option; do
  [[ $option == {refused} ]] && echo "flag provided but not defined: $option" && exit 2
done
[[ $1 == --version ]] && echo "etcd Version: {version}" && exit
exec {shutil.which("etcd")} "${{@{renamed}}}"
"""
    )
    program.chmod(0o755)
    return {"PATH": f"{program.parent}:{os.environ['PATH']}"}


def test_an_etcd_that_has_dropped_its_experimental_options_works(configured):
    cluster = configured()
    env = with_etcd_that_says(cluster, "3.7.0", "--experimental-*", "/--peer-skip/--experimental-peer-skip")
    cluster.pluck("up", "--detach", env=env)
    assert "3.7.0" in cluster.pluck("check", env=env).stdout
    assert cluster.start_run() == 1


@pytest.mark.parametrize("version, refused", [("3.3.11", "--logger=*"), ("4.0.0", "--max-wals=*")])
def test_an_etcd_that_cannot_work_is_named_by_its_version(configured, version, refused):
    cluster = configured()
    env = with_etcd_that_says(cluster, version, refused)
    assert version in cluster.pluck("check", env=env, expect=1).stdout
    message = cluster.pluck("up", "--detach", env=env, expect=1).stderr
    assert version in message and "retire" not in message and cluster.servers() == []
