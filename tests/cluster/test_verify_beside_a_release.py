"""A run that is released under `verify` is called released, and not lost."""

import os
import signal
import subprocess

from harness.heavy import HEAVY, play
from harness.histories import release_arguments
from harness.waiting import PATIENCE_S, eventually


def test_verify_beside_a_release_reports_no_loss(running):
    cluster = running(detector=HEAVY)
    play(cluster, 200)
    cluster.stop_run()
    release = release_arguments(cluster, 1, "a")

    verify = cluster.spawn("verify", "--run", 1, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    # It starts its readers once it has found the run. The pause stands for the length of a real run.
    eventually(lambda: len(os.listdir(f"/proc/{verify.pid}/task")) > 1, "its readers", every=0.001)
    verify.send_signal(signal.SIGSTOP)
    cluster.pluck(*release)
    eventually(lambda: not list(cluster.root.glob("state/*/blobs/run1-*")), "the space to be freed")
    verify.send_signal(signal.SIGCONT)
    output, errors = verify.communicate(timeout=PATIENCE_S)
    assert b'"lost"' not in output and (verify.returncode == 0 or b"released" in errors), errors[:500]
