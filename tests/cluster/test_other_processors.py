"""The program picks its checksums and its codec by the processor, which an emulator stands in for here."""

import os
import subprocess

import pytest

from harness.cluster import BINARY
from harness.waiting import PATIENCE_S

NO_SSE4, NO_CARRYLESS_MULTIPLY, SSE4, AVX2 = "qemu64", "Nehalem", "Westmere", "Haswell"


@pytest.mark.parametrize("model", [NO_SSE4, NO_CARRYLESS_MULTIPLY, SSE4, AVX2])
def test_a_run_verifies_on_another_processor(cluster, model):
    with cluster.load() as load:
        load.run_for(0.5)
    cluster.stop_run()
    command = ["qemu-x86_64", "-cpu", model, BINARY, "verify", "--run", "1", "-c", cluster.config]
    env = {**os.environ, "PLUCK_TEST": str(cluster.root)}
    done = subprocess.run(command, capture_output=True, text=True, env=env, timeout=PATIENCE_S)
    assert done.returncode == 0, done
