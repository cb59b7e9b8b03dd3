"""What `down` advises must not cost the samples that it has just refused to free."""

import os
import time
from pathlib import Path

import pytest

import harness.cluster
from checker.detector import Detector
from harness.client import decision
from harness.known_bugs import known_bug, open_bug

EARLIER = os.environ.get("PLUCK_EARLIER_BINARY")


@pytest.mark.skipif(not EARLIER, reason="PLUCK_EARLIER_BINARY must name a build of 2fe2898")
@pytest.mark.parametrize(
    "is_upgrade", [False, pytest.param(True, marks=open_bug(149, "up deletes the earlier release's holds"))]
)
def test_up_saves_or_leaves_the_held_samples(running, monkeypatch, is_upgrade):
    with monkeypatch.context() as patch:
        if is_upgrade:
            patch.setattr(harness.cluster, "BINARY", Path(EARLIER))
        cluster = running(detector=Detector(buffer_s=4))
        cluster.kill(*cluster.names("builder"))
        client = cluster.client([decision("held")])
        client.wait_for("accepted")
        time.sleep(7)  # Now only the hold area has its samples.
        cluster.kill("readout-0")
    assert "pluck up" in cluster.pluck("down", "--timeout", 1, expect=1).stderr
    if cluster.pluck("up", "--detach", "--timeout", 10, expect=None).returncode == 0:
        record = cluster.record(*client.finish())
        with known_bug():
            assert record["complete"]
