"""`pluck bench` on a running cluster: its stages and counts, slow hosts, an outage, and waveforms."""

import base64
import json
import signal
import subprocess
import tomllib

import numpy as np
import pytest

from checker.detector import Detector
from harness.client import decision
from harness.cluster import json_lines
from harness.layout import HOST_FOR_EACH_NODE, THREE_SERVERS
from harness.waiting import eventually
from harness.web import Site


@pytest.fixture
def cluster_without_run(configured):
    cluster = configured()
    cluster.up()
    return cluster


def test_the_stages_and_the_bytes_between_hosts_come_from_the_nodes(configured):
    cluster = configured(hosts=THREE_SERVERS, isolated=True, detector=Detector(channels=64))
    cluster.up()
    (figures,) = cluster.objects("bench", "--rate", 200, "--seconds", 2, "--window-us", 1000)
    stages, network = figures["stages"], figures["network"]
    assert list(stages["all"]) == "intake ready plan lag queue relay fetch store commit".split()
    assert 0 < stages["all"]["store"]["p50_ms"] < figures["waits"]["small"]["max_ms"]
    assert sorted(host["host"] for host in stages["hosts"]) == ["a", "b", "c"]
    assert network["uncounted"] == [] and network["leader"]["messages_sent_hz"] > 0
    # No builder is on the readout host, and of two copies at most one is on the builder's.
    compressed = figures["bytes"]["union"] / 4
    assert network["roles"]["readout"]["remote_bytes_sent"] > compressed
    assert network["roles"]["storage"]["remote_bytes_received"] > compressed
    assert network["bytes_between_hosts"] > 2 * compressed


def test_triggers_that_need_a_dead_readout_node_are_reported_apart(configured):
    cluster = configured(detector=Detector(buffer_s=3))
    cluster.up()
    load = ["bench", "--mix", "single", "--rate", 100, "--seconds", 4, "--json"]
    assert "no readout node" in cluster.pluck(*load, "--apart", "builder-0", expect=2).stderr
    bench = cluster.spawn(*load, "--apart", "readout-1", stdout=subprocess.PIPE, text=True)
    eventually(lambda: (cluster.status()["saved"] or 0) > 0, "the load to begin")
    cluster.kill("readout-1")
    eventually(lambda: cluster.status()["incomplete"], "new triggers to do without the node")
    cluster.pluck("exclude", *(f"--link={link}" for link in cluster.layout.links_of_readout(1)))
    (figures,) = json_lines(subprocess.CompletedProcess([], 0, bench.communicate()[0]))
    apart = figures["apart"]
    assert bench.returncode == 0 and apart["excused_incomplete"] == figures["incomplete"] > 0
    assert apart["touched"]["small"]["count"] + apart["untouched"]["small"]["count"] == figures["saved"]
    assert apart["untouched"]["small"]["max_ms"] < apart["touched"]["small"]["max_ms"]
    assert figures["network"]["uncounted"] == ["readout-1"]


def stall_a_bench(cluster):
    """Its run cannot stop until the builders, which the returned function resumes, are back."""
    load = ["bench", "--mix", "single", "--rate", 100, "--seconds", 2, "--json"]
    bench = cluster.spawn(*load, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    eventually(lambda: cluster.status()["phase"] == "running", "its run")
    resume = cluster.pause(*cluster.names("builder"))
    eventually(lambda: (status := cluster.status())["accepted"] > status["saved"], "an unsaved trigger")
    return bench, resume


def test_a_run_that_cannot_stop_holds_up_neither_the_figures_nor_a_signal(cluster_without_run):
    cluster = cluster_without_run
    bench, resume = stall_a_bench(cluster)
    bench.terminate()
    assert "some are unsaved" in bench.communicate(timeout=cluster.allow(15))[1]
    assert bench.returncode == -signal.SIGTERM and cluster.status()["phase"] == "stopping"
    resume()
    eventually(lambda: cluster.status()["phase"] == "stopped", "the run to stop")

    bench, resume = stall_a_bench(cluster)
    figures = json.loads(bench.communicate(timeout=cluster.allow(60))[0])
    assert bench.returncode == 1 and figures["unanswered"] > 0
    assert any("has not stopped" in check for check in figures["failed_checks"])
    resume()


def test_256_clients_share_a_mix_and_the_leaders_threads_are_timed(cluster_without_run):
    assert "several groups" in cluster_without_run.pluck("bench", "--mix", "spanning", expect=2).stderr
    load = ["--mix", "parts", "--rate", 500, "--seconds", 2, "--clients", 256]
    (figures,) = cluster_without_run.objects("bench", *load)
    assert figures["generator"]["clients"] == 256 and figures["saved"] > 800
    sequencer = figures["threads"]["leader"]["main"]
    assert sequencer["threads"] == 1 and figures["threads"]["standby"]["main"]["threads"] == 2
    # The kernel's count for whole processes, over nearly the same time, is a check from outside.
    triggers = [use for role in ("leader", "standby") for use in figures["threads"][role].values()]
    seconds = sum(use["us_per_decision"] for use in triggers) * figures["offered"] / 1e6
    assert seconds == pytest.approx(figures["roles"]["trigger"]["cpu_s"], rel=0.5)


def test_a_modest_client_is_reported_beside_a_peak_of_any_height(configured):
    cluster = configured()
    cluster.up()
    assert "--peak needs" in cluster.pluck("bench", "--peak", 10, expect=2).stderr
    load = ["--mix", "overload", "--rate", 100, "--peak", 10, "--modest", 100, "--seconds", 2, "--seed", 1]
    (figures,) = cluster.objects("bench", *load)
    modest = figures["waits"]["modest"]["count"] + figures["refused_by_kind"]["modest"]
    assert figures["overload"]["peak_offered_hz"] == 1000
    assert 150 < modest < 250 and 950 < figures["offered"] - modest < 1250


def test_the_metrics_have_each_stage(cluster):
    site = Site(cluster)
    cluster.submit(decision("one", modules=[3]))
    leaders = 'pluck_leader_stage_seconds_count{{stage="{}"}}'.format
    eventually(lambda: site.metrics().get(leaders("commit")) == 1, "the record's page")
    metrics = site.metrics()
    assert (
        metrics[leaders("ready")] == 1 and metrics[leaders("intake")] >= 1 and metrics[leaders("plan")] >= 2
    )
    for family, stages in [("group", 5), ("node", 2)]:
        prefix = f"pluck_{family}_stage_seconds_count"
        assert sum(count for name, count in metrics.items() if name.startswith(prefix)) == stages
    assert metrics['pluck_node_messages_sent_total{node="builder-0"}'] > 0


def test_links_replay_a_waveform_and_verify_checks_every_sample_against_it(configured, running, tmp_path):
    wires = np.arange(2000, dtype="<u2")
    file = tmp_path / "wires.u16"
    wires.tofile(file)
    keys = tomllib.loads(configured().pluck("init", "--waveform", file, "-").stdout)["simulation"]
    cluster = running(settings={f"simulation.{key}": keys[key] for key in ("waveform", "waveform_checksum")})
    cluster.submit(decision("one", modules=[3]))
    cluster.stop_run()
    (record,) = cluster.objects("get", "--run", 1, 1)
    for fragment in record["fragments"]:
        values = np.frombuffer(base64.b64decode(fragment["spans"][0]["samples"]), "<u2").astype(int)
        assert values.max() < 2000 and np.count_nonzero(np.diff(values) % 2000 != 1) <= 1
    assert cluster.objects("verify", "--run", 1)[0]["values_checked"]

    wires[::-1].tofile(file)
    assert keys["waveform_checksum"] in cluster.pluck("verify", "--run", 1, expect=2).stderr


def test_status_and_an_alarm_name_a_host_with_a_slow_network(configured):
    cluster = configured(hosts=HOST_FOR_EACH_NODE, isolated=True, detector=Detector(channels=64))
    cluster.up()
    cluster.network.throttle("builder-1", 1, sending=True)
    bench = cluster.spawn("bench", "--mix", "single", "--rate", 100, "--window-us", 4000, "--seconds", 60)
    eventually(lambda: "slow_host" in cluster.status()["alarm_kinds"], "the alarm")
    assert cluster.status()["slowest_hosts"][0]["host"] == "builder-1"
    assert "Slowest hosts  builder-1" in cluster.pluck("status").stdout
    bench.terminate()
    bench.wait()
