"""Nodes take no more memory than the manual and `pluck up` say."""

import dataclasses
import os
import re
import tomllib

import pytest

from checker.detector import Detector
from harness.client import decision
from harness.usage import MANY_MODULES, memory
from harness.waiting import now

pytestmark = pytest.mark.heavy

MB = 10**6


def test_waiting_decisions_take_little_memory_at_the_leader(running):
    """Their lists of modules would take 3 GB."""
    cluster = running(detector=MANY_MODULES, settings={"detector.hold_s": 4})
    cluster.pluck("run", "pause")
    pids, t = cluster.pids(*cluster.names("trigger")), now()
    before = [memory(pid, "VmHWM") for pid in pids]
    client = cluster.client([decision(str(n), t, modules="all") for n in range(200_000)])
    client.wait_for("refused", 200_000)
    growth = max(memory(pid, "VmHWM") - peak for pid, peak in zip(pids, before))
    assert growth <= 2 * 85 * MB


def stated_need(cluster, detector, settings):
    """`up` names the need when it refuses, so this asks for rings that fit no machine."""
    vast = dataclasses.replace(detector, sample_period_ns=1, buffer_s=3600)
    cluster.reconfigure(detector=vast, settings=settings)
    refusal = cluster.pluck("up", "--detach", expect=2).stderr
    return float(re.search(r"need ([\d.]+) GB of memory", refusal)[1]) * 1000 * MB


def test_a_waveform_is_shared_or_counted(configured):
    detector = Detector(links_per_module=1, channels=1, buffer_s=1)
    cluster = configured(detector=detector, readouts=detector.links)
    (cluster.root / "wires.bin").write_bytes(os.urandom(64 << 10) * 1024)
    keys = tomllib.loads(cluster.pluck("init", "--waveform", "wires.bin", "-").stdout)["simulation"]
    waveform = {f"simulation.{key}": value for key, value in keys.items() if key.startswith("waveform")}
    counted = stated_need(cluster, detector, waveform) - stated_need(cluster, detector, {})
    cluster.reconfigure(detector=detector, settings=waveform)
    cluster.up()
    used = sum(memory(pid, "RssAnon") for pid in cluster.pids(*cluster.names("link")))
    assert used <= counted + detector.links * 16 * MB
