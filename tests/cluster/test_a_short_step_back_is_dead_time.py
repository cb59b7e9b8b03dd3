"""All clocks are set back, as at a leap second, and the links wait for the times that they have used."""

import time

import pytest

from checker.detector import SECOND
from test_livetime import livetime
from test_wrong_clocks import start_on_one_clock


@pytest.mark.parametrize("step_s", [1, 3])
def test_the_time_in_which_no_sample_is_kept_is_dead(configured, step_s):
    cluster = configured(readouts=1)
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    cluster.wait_until_healthy()
    cluster.start_run()
    time.sleep(step_s + 1)
    clock.set(-step_s)
    time.sleep(step_s + 1)
    cluster.stop_run()
    dead = livetime(cluster)["types"][0]["modules"][0]["dead"]
    assert dead["link"] >= (step_s - 0.3) * SECOND
