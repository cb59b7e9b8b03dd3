"""Pluck is started by a parent that has changed its signals, its umask or its limits."""

import functools
import os
import resource
import signal
import stat
from pathlib import Path

import pytest

from harness.exports import exported
from harness.histories import SMALL
from harness.service import save
from harness.users import run_as_nobody
from harness.waiting import PATIENCE_S, eventually

MB, GB = 10**6, 10**9


def limited(**limits):
    def limit():
        for name, value in limits.items():
            resource.setrlimit(getattr(resource, f"RLIMIT_{name}"), (value, value))

    return limit


def deaf():
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())


@pytest.mark.parametrize(
    "inherit",
    [
        deaf,
        limited(AS=4 * GB, FSIZE=300 * MB, STACK=GB, NOFILE=200),
        lambda: os.umask(0o777),
        lambda: os.umask(0),
    ],
    ids=["signals", "limits", "umask 777", "umask 0"],
)
def test_all_works(configured, inherit):
    cluster = configured(**SMALL)
    run_as_nobody(cluster)
    cluster.spawn = functools.partial(cluster.spawn, preexec_fn=inherit)
    cluster.pluck("check")
    cluster.up()
    cluster.start_run()
    save(cluster, "key", 3)
    follower = cluster.spawn("export", "--run", 1, "followed", "--follow")
    eventually((cluster.root / "followed").exists, "the export to begin")
    follower.terminate()
    assert follower.wait(PATIENCE_S) == -signal.SIGTERM
    cluster.stop_run()
    cluster.pluck("export", "--run", 1, "out")
    assert len(exported(cluster.root / "out")) == 3
    cluster.down()
    assert not [path for path in Path(cluster.root, "state").rglob("*") if path.stat().st_mode & stat.S_IWOTH]


def test_a_limit_that_is_too_low_is_named(configured):
    cluster = configured(**SMALL)
    for option, limit in [
        ("-v", limited(AS=GB)),
        ("-d", limited(DATA=GB)),
        ("-f", limited(FSIZE=50 * MB)),
        ("-s", limited(STACK=MB // 2)),
        ("-n", limited(NOFILE=150)),
    ]:
        assert f"ulimit {option}" in cluster.pluck("check", expect=1, preexec_fn=limit).stdout
        for command in (("up", "--detach"), ("node", "storage-0" if option == "-f" else "etcd-0")):
            errors = cluster.pluck(*command, expect=2, preexec_fn=limit).stderr
            assert f"ulimit {option}" in errors and "retire" not in errors
    assert not cluster.servers()
    assert "ulimit -t" in cluster.pluck("check", preexec_fn=limited(CPU=3600)).stdout
