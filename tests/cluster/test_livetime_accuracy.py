"""Live time agrees with what the records hold, and with how long the run took."""

import os
import time
import uuid

import pytest

from checker.detector import SECOND, Detector
from checker.records import gaps
from harness import processes
from harness.client import window
from harness.clocks import start_on_one_clock
from harness.disks import bind, keep_mounts_private
from harness.livetime import bracket, dead_on_module_0, livetime
from harness.real_links import delete_rings
from harness.waiting import now


def test_the_time_until_a_restarted_hosts_first_samples_is_dead(running):
    cluster = running(readouts=1, settings={"detector.link_wait_s": 30})
    cluster.kill("readout-0", "link-0")
    ended = now()
    delete_rings(cluster)
    cluster.start("readout-0")
    time.sleep(8)
    resumed = now()
    cluster.start("link-0")
    cluster.wait_until_healthy()
    dead, _ = dead_on_module_0(cluster)
    assert dead >= resumed - ended - SECOND // 2


AFTER_A_REBOOT = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")


@pytest.mark.parametrize(
    "step_s, reboots",
    [(3600, False), (-60, False), *(pytest.param(s, True, marks=AFTER_A_REBOOT) for s in (3600, -60))],
)
def test_a_clock_step_in_an_outage_leaves_the_length_true_or_is_named(configured, cleanup, step_s, reboots):
    cluster = configured()
    roles = ["link", "readout", "trigger"]
    clock = start_on_one_clock(cluster, roles)
    cluster.wait_until_healthy()
    names = list(cluster.nodes())
    started = bracket(cluster.start_run)
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())
    killed = now()
    cluster.kill_everything()
    cluster.lose_memory()
    time.sleep(6)
    clock.set(step_s)
    if reboots:
        keep_mounts_private()
        (boot_id := cluster.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
        bind(cleanup, boot_id, "/proc/sys/kernel/random/boot_id")
    for name in names:
        cluster.start(name, env=clock.env if name in cluster.names(*roles) else None)
    cluster.wait_until_healthy()
    stopped = bracket(cluster.stop_run)
    report = livetime(cluster)
    length = report["length"]
    assert ("unmeasured_outages" in report) == reboots
    assert ("not certain" in cluster.pluck("livetime", "--run", 1).stdout) == reboots
    if reboots:
        # Nothing but the time of day has lasted. The whole error lies in the outage that is named.
        (outage,) = report["unmeasured_outages"]
        named = outage["end"] - outage["begin"]
        assert named >= (step_s + 6) * SECOND
        assert killed - started[1] - 2 * SECOND <= length - named <= stopped[1] - started[0] - 6 * SECOND
        if step_s < 0:
            assert named < SECOND, "an outage cannot be shorter than nothing"
            return
        length -= step_s * SECOND
    assert stopped[0] - started[1] - SECOND // 2 <= length <= stopped[1] - started[0] + SECOND // 2


def test_gaps_that_coincide_on_two_readout_nodes_count_once(running):
    """Each link process begins its drops when it starts. With unlike periods, they overlap at any phase."""
    faults = [
        {"kind": "drop", "link": link, "length_s": 0.4 * every_s, "every_s": every_s}
        for link, every_s in enumerate((0.02, 0.031))
    ]
    cluster = running(detector=Detector(modules=2), faults=faults, settings={"cluster.layout": "striped"})
    begin, end = now(), now() + 5 * SECOND
    record = cluster.record(*cluster.submit(window("a", begin, end)))
    dead, length = dead_on_module_0(cluster)
    missing = {sample for gap in gaps(record) for sample in range(gap.first, gap.first + gap.count)}
    true_share = len(missing) / len(cluster.detector.samples_in(begin, end))
    assert abs(dead / length - true_share) <= 0.06
