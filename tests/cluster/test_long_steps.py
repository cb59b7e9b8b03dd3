"""No step of the leader is so long that it is deposed, or that it stops answering."""

import shutil

import pytest

from checker.detector import MS, SECOND, US, Detector
from harness.client import decision, window
from harness.disks import compiled, preloading
from harness.usage import MANY_MODULES, processor_seconds
from harness.waiting import eventually, now, sleep_until

pytestmark = pytest.mark.heavy

WIDE_MODULES = Detector(modules=8, links_per_module=8192, channels=1, sample_period_ns=10 * MS, buffer_s=4)
HOLD = {"detector.hold_s": 4}


class Reign:
    """The present leader's. It reads the logs, since a leader in a long step gives no status."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._logs = [*cluster.root.glob("state/logs/trigger-*.log"), *cluster.root.glob("trigger-*.log")]
        self._before = self._takeovers()
        assert self._before > 0

    def _takeovers(self):
        return sum(log.read_text().count("taking over in") for log in self._logs)

    def successors(self):
        return self._takeovers() - self._before

    def has_ended(self):
        return self.successors() > 0

    def outlasts(self, client):
        """Waits for the client's last answer, or for a takeover."""
        eventually(lambda: self.has_ended() or client.process.poll() is not None, "the answers", 40)
        return not self.has_ended()

    def assert_outlasts(self, client):
        """A machine that stood still for half a second explains a takeover."""
        assert self.outlasts(client) or self._cluster.allow(0) > 0.5


def restart_trigger_nodes(cluster, env):
    for name in cluster.names("trigger"):
        cluster.kill(name)
        cluster.start(name, env=env)
        cluster.wait_until_healthy()


def slow_down_trigger_nodes(cluster):
    """Their steps take ten times as long, so a step that is too long on some machines is so on all."""
    restart_trigger_nodes(
        cluster, {**preloading(compiled("slow_thread")), "SLOW_THREAD_SWITCHES": str(cluster.root)}
    )
    for pid in cluster.pids(*cluster.names("trigger")):
        (cluster.root / str(pid)).touch()


def builders_seconds(cluster):
    return sum(map(processor_seconds, cluster.pids(*cluster.names("builder"))))


def announce_burst(cluster, count):
    """Triggers on all modules, sent well ahead of one window. Returns the client, and when that ends."""
    ahead = 9 * SECOND
    lines = [decision(str(n), ahead, 20 * MS, 0, send=n * 20 * US, modules="all") for n in range(count)]
    client = cluster.client(lines, origin=None)
    return client, client.origin() + ahead


def test_a_burst_on_wide_modules_with_excluded_links_costs_no_takeover(running):
    cluster = running(detector=WIDE_MODULES, settings=HOLD)
    cluster.pluck("exclude", "--link", 0, "--link", WIDE_MODULES.links - 1)
    reign = Reign(cluster)
    client, _ = announce_burst(cluster, 60_000)
    reign.assert_outlasts(client)
    client.wait_for("saved")


def test_a_silent_node_of_wide_striped_modules_costs_no_takeover(running):
    cluster = running(detector=WIDE_MODULES, settings={**HOLD, "cluster.layout": "striped"})
    reign = Reign(cluster)
    cluster.pause("readout-1")
    client = cluster.client([decision("a", now() + SECOND, 20 * MS, 0, send=0, modules="all")])
    reign.assert_outlasts(client)
    client.wait_for("saved")


def test_builders_keep_up_with_wide_striped_modules_that_lack_a_node(running):
    """Each job then names 32,768 ranges of links."""
    cluster = running(detector=WIDE_MODULES, settings={**HOLD, "cluster.layout": "striped"})
    before, begin = builders_seconds(cluster), now()
    resume = cluster.pause("readout-1")
    lines = [decision(str(n), begin + n * 300 * MS, 20 * MS, 0, modules="all") for n in range(8)]
    client = cluster.client(lines)
    sleep_until(begin + 3 * SECOND)
    resume()
    client.wait_for("saved", len(lines))
    assert builders_seconds(cluster) - before < 3


def test_a_step_that_is_slow_on_every_leader_is_left_to_finish(configured):
    cluster = configured()
    cluster.up()
    restart_trigger_nodes(cluster, preloading(compiled("slow_step")))
    cluster.start_run()
    reign = Reign(cluster)
    client = cluster.client([decision("slow-step")], timeout=60)
    eventually(lambda: client.heard("saved", "refused") or reign.successors() > 6, "an answer", 60)
    assert 1 <= reign.successors() <= 6


def test_large_random_draws_cost_no_takeover(running):
    """Each batch is small in bytes. There are several, since one may reach the leader in parts."""
    cluster = running(detector=MANY_MODULES, settings=HOLD)
    cluster.pluck("run", "pause")
    reign = Reign(cluster)
    for _ in range(3):
        t = now()
        client = cluster.client([decision(str(n), t, random={"count": 4000}) for n in range(300)])
        reign.assert_outlasts(client)
        client.wait_for("refused", 300)


def test_a_record_with_millions_of_gaps_costs_no_takeover(running, cleanup):
    """Each of 100 links drops every second frame, which gives 3.9 million gaps."""
    detector = Detector(modules=10, links_per_module=10, channels=1, sample_period_ns=US, buffer_s=2)
    faults = [{"kind": "drop", "link": n, "length_s": 1e-9, "every_s": 128e-6} for n in range(100)]
    settings = {"detector.hold_s": 6, "admission.max_wait_s": 60}
    cluster = running(detector=detector, readouts=4, faults=faults, settings=settings)
    for name in cluster.names("storage"):  # They take gigabytes, so not even a failure keeps them.
        cleanup.callback(shutil.rmtree, cluster.folder(name), ignore_errors=True)
    slow_down_trigger_nodes(cluster)
    reign, begin = Reign(cluster), now()
    client = cluster.client([window("a", begin, begin + 5 * SECOND, send=0, modules="all")], timeout=60)
    client.wait_for("accepted")
    assert reign.outlasts(client)
    client.wait_for("saved")


def test_commands_are_answered_when_the_window_of_an_announced_burst_ends(running):
    detector = Detector(modules=600, links_per_module=1, channels=1, sample_period_ns=100 * US, buffer_s=2)
    cluster = running(detector=detector, readouts=30)
    client, end = announce_burst(cluster, 150_000)
    sleep_until(end)
    while now() < end + 3 * SECOND:
        command = cluster.spawn("run", "resume")
        eventually(lambda: command.poll() == 0, "the command's answer", 2)
    assert any(event["reason"] == "busy" for event in client.heard("refused"))
