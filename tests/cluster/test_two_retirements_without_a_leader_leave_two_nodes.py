"""Of two retirements that would leave one node at work, one is refused, also if both wait for a leader."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.histories import SMALL, save


@pytest.mark.parametrize("is_led", [True, False])
def test_one_of_them_is_refused(running, is_led):
    cluster = running(**SMALL, storage=4)
    save(cluster, "before", 2)
    cluster.kill("storage-3")
    restart = (lambda: None) if is_led else cluster.kill(*cluster.names("trigger"))

    with ThreadPoolExecutor() as pool:
        commands = [
            pool.submit(cluster.pluck, "retire", name, "--yes", expect=None)
            for name in ("storage-0", "storage-1")
        ]
        time.sleep(3)  # Both have their status, and wait for a leader.
        restart()
        statuses = sorted(command.result().returncode for command in commands)
    assert statuses == [0, 1], cluster.status()["alarms"]
