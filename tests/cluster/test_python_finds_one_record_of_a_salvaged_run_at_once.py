"""Asking Python for one trigger costs no pass over the whole run, also if a salvage cut the run short."""

import json
import subprocess
import sys

import pytest

from harness.client import decision
from harness.cluster import BINARY
from harness.histories import SMALL, TWO, start_in_doubt
from harness.waiting import PATIENCE_S, now

pytestmark = pytest.mark.heavy

# CPU time, so that a busy machine makes no difference.
SCRIPT = """
import pluck, time
cluster = pluck.Cluster()
began = time.process_time()
for _ in range(10):
    assert len(list(cluster.records(1, pluck.Query(triggers=[1])))) == 1
print(time.process_time() - began)
"""


def cost_of_queries(cluster):
    environment = {"PYTHONPATH": BINARY.parent / "python", "PLUCK_CONFIG": cluster.config}
    command = [sys.executable, "-c", SCRIPT]
    return float(subprocess.check_output(command, env=environment, timeout=PATIENCE_S))


@pytest.mark.parametrize("is_salvaged", [False, True])
def test_one_trigger_costs_what_it_did(running, is_salvaged):
    cluster = running(**SMALL)
    file = cluster.root / "decisions"
    for batch in range(10):
        t = now()
        lines = (decision(f"{batch}-{n}", t, before=0, after=10_000, send=t) for n in range(20_000))
        file.write_text("".join(json.dumps(line) + "\n" for line in lines))
        cluster.pluck("submit", file, "--origin", 0)
    before = cost_of_queries(cluster)
    cluster.kill_everything()
    if is_salvaged:
        cluster.wipe(*TWO)
        start_in_doubt(cluster)
        cluster.pluck("salvage", "--yes")
    else:
        cluster.up()
    cluster.wait_until_healthy()
    after = cost_of_queries(cluster)
    assert after < 4 * before
