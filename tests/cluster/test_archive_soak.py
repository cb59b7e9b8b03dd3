"""The soak of bench/archive-soak.py, in short."""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness.cluster import BINARY
from harness.waiting import PATIENCE_S


def test_a_short_soak_leaves_every_record_in_each_folder(configured):
    cluster = configured()
    options = "--rate 400 --window-us 60000 --quota-mb 24 --fillings 5 --seed 1 --base-port"
    command = [sys.executable, Path(__file__).parents[2] / "bench" / "archive-soak.py", BINARY, cluster.root]
    output = subprocess.check_output(
        [*command, *options.split(), str(cluster.layout.base_port)],
        env={**os.environ, "PLUCK_TEST": str(cluster.root)},
        timeout=4 * PATIENCE_S,
    )
    figures = json.loads(output.splitlines()[-1])
    assert figures["fillings"] >= 5 and figures["saved"] > 0 and figures["unknown"] == 0
