"""Why a saved record lacks samples does not depend on today's configuration."""

import time

import pytest

from checker.detector import MS, Detector
from harness.client import window
from harness.waiting import now


@pytest.mark.parametrize("new_buffer_s", [2, 10])
def test_explain_keeps_its_causes_when_the_configuration_changes(running, new_buffer_s):
    cluster = running(detector=Detector(buffer_s=2))
    time.sleep(4)
    assert cluster.results(window("late", now() - 3500 * MS, now() - 1600 * MS)) == ["saved"]

    def causes():
        (explanation,) = cluster.objects("explain", "--run", 1, 1)
        return {loss["cause"] for loss in explanation["missing"]}

    assert causes() == {"late_trigger"}
    cluster.down()
    cluster.reconfigure(detector=Detector(buffer_s=new_buffer_s))
    cluster.up()
    after = causes()
    assert after == {"late_trigger"}
