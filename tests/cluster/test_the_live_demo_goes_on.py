"""`scripts/live-demo` starts afresh after each lap."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY
from harness.waiting import PATIENCE_S, eventually

SCRIPT = Path(__file__).parents[2] / "scripts" / "live-demo"


@pytest.mark.heavy
def test_it_gets_through_its_first_lap_into_the_next(configured):
    place = configured()  # Only for its folder, its ports and its clean-up.
    program, log = place.root / "pluck", place.root / "demo.log"
    program.symlink_to(BINARY)  # The demo keeps its files beside the program.
    env = {**os.environ, "LAP_S": "2", "PLUCK_TEST": str(place.root)}
    with open(log, "w") as output:
        command = [SCRIPT, program, str(place.layout.base_port)]
        demo = subprocess.Popen(command, env=env, stdout=output, stderr=output, start_new_session=True)

    def laps():
        return log.read_text().count("token=")

    eventually(lambda: laps() >= 2 or demo.poll() is not None, "the second lap")
    demo.terminate()
    demo.wait(PATIENCE_S)
    assert laps() >= 2, log.read_text()
    assert len(set(re.findall(r"token=\w+", log.read_text()))) == 1, "an open page must stay signed in"
