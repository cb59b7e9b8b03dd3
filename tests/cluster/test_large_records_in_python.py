"""The Python package allocates no record that would get its process killed."""

import os
import subprocess
import sys

import pytest

from checker.detector import SECOND, Detector
from harness.client import decision
from harness.library import PACKAGE_PATH

WITH_LITTLE_MEMORY = 'mount --bind "$0" /proc/meminfo && exec "$@"'
READER = """
import pluck
try:
    for each in pluck.Cluster().waveforms(1):
        print("read")
except pluck.BadInput as error:
    print(error)
"""


def test_a_record_that_is_no_dump_is_checked_against_the_memory(running):
    cluster = running(detector=Detector(modules=2, channels=64, sample_period_ns=10_000, buffer_s=2))
    meminfo = cluster.root / "meminfo"
    meminfo.write_text("MemAvailable: 100000 kB\n")
    poor = ["unshare", "--mount", "sh", "-c", WITH_LITTLE_MEMORY, meminfo]
    if subprocess.run([*poor, "true"], capture_output=True).returncode != 0:
        pytest.skip("mounting needs root")
    cluster.pluck("exclude", "--module", 0, "--link", 2)  # So that little is stored.
    assert cluster.results(decision("large", after=3 * SECOND // 2, modules="all")) == ["saved"]
    assert cluster.results(decision("small")) == ["saved"]
    env = {**os.environ, "PYTHONPATH": PACKAGE_PATH, "PLUCK_CONFIG": cluster.config}
    lines = subprocess.check_output([*poor, sys.executable, "-Bc", READER], env=env, text=True).splitlines()
    assert lines[0] == "read" and lines[1].startswith("record 1 of run 1 would take 77 MB")
