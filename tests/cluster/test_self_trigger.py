"""Real self-triggers, from packets to records. tests/unit/self_trigger has the faults."""

import re
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest

from checker.detector import MS, Detector
from harness.boards import FRAME, UDP, Board, packet
from harness.layout import striped_hosts
from harness.waiting import PATIENCE_S, eventually
from harness.web import Site

EXAMPLE = Path(__file__).parents[2] / "examples/pulses"
# Long waits and buffers, so that a busy machine leaves nothing unsearched.
ON = {"hits.threshold": 60, "self_trigger.min_hits": 1, "detector.link_wait_s": 20}


def own_records(cluster, kind="self"):
    records = cluster.objects("list", "--run", cluster.runs[-1])
    return [record for record in records if record.get("type") == kind]


def dead_times(cluster):
    (livetime,) = cluster.objects("livetime", "--run", cluster.runs[-1], "--intervals")
    (own,) = [each for each in livetime["types"] if each["type"] == "self"]
    assert own["live"] + sum(own["dead"].values()) == livetime["length"]
    return own["intervals"]


def test_the_manuals_pulses_get_their_records(configured):
    stand = tomllib.loads((EXAMPLE / "pluck.toml").read_text())
    settings = {
        f"{table}.{key}": value for table in ("hits", "self_trigger") for key, value in stand[table].items()
    }
    detector = Detector(**{**stand["detector"], "buffer_s": 40})
    cluster = configured(detector=detector, readouts=1, settings={**ON, **UDP, **settings})
    cluster.up()
    cluster.start_run()
    command = [sys.executable, EXAMPLE / "send_pulses.py", str(cluster.nodes()["readout-0"]["port"]), "600"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as sender:
        try:
            records = eventually(lambda: len(own_records(cluster)) >= 2 and own_records(cluster), "records")
        finally:
            sender.kill()
        pulses = re.findall(r"pulse on (\d:\d) at (\d+)", sender.communicate(timeout=PATIENCE_S)[0])
    assert {record["key"] for record in records} <= {f"self-{where}-{t}" for where, t in pulses}
    for record in records:
        assert (record["t"] - record["begin"], record["end"] - record["t"]) == (2 * MS, 5 * MS)
        assert record["modules"] == [int(record["key"][5])]


def test_a_screaming_channel_is_muted_and_only_a_true_burst_is_dumped(configured, browser):
    settings = {
        "hits.max_rate_hz": 5000,
        "self_trigger.max_rate_hz": 5,
        "self_trigger.dump_clusters": 4,
        "self_trigger.dump_before_s": 0.1,
        "self_trigger.dump_after_s": 0.1,
    }
    detector = Detector(modules=4, links_per_module=1, channels=4, sample_period_ns=100_000, buffer_s=40)
    cluster = configured(detector=detector, readouts=1, settings={**ON, **UDP, **settings})
    cluster.up()
    cluster.start_run()
    is_bursting = False

    def packets(first):
        values, frame = np.full((4, FRAME, 4), 2000, "<u2"), first // FRAME
        values[0, 0, 0] += 300 * (frame % 2)
        if is_bursting and frame % 20 == 0:
            values[frame // 20 % 4, 0, 1] += 300
        return [packet(link, first, payload=each.tobytes()) for link, each in enumerate(values)]

    with Board(cluster, packets):
        site = Site(cluster)
        (alarm,) = eventually(lambda: cluster.alarms_of("self_trigger-0"), "the alarm")
        assert alarm.endswith("self_trigger.max_rate_hz: channel 0:0")
        eventually(lambda: "bad_channels" in site.alarms(), "the monitor's alarm")
        eventually(
            lambda: site.metrics().get('pluck_self_trigger_muted_channels{node="self_trigger-1"}'), "metrics"
        )
        browser.get(site.url)
        browser.wait_for("#self-trigger", "1 channel muted")
        assert "of a burst's 4 clusters" in cluster.pluck("status").stdout
        assert cluster.status()["self_trigger"]["burst_clusters"] <= 1 and not own_records(cluster, "burst")
        is_bursting = True
        dump = eventually(lambda: own_records(cluster, "burst"), "the dump")[0]
    assert dump["dump"] and dump["modules"] == [0, 1, 2, 3] and dump["end"] - dump["begin"] == 200 * MS


def test_each_track_gets_one_record_through_deaths_and_a_changed_setting(running):
    tracks = {"simulation.tracks_hz": 20, "cluster.layout": "striped", "links.clock_offset_s": 37}
    settings = {**ON, **tracks, "self_trigger.gap": 10 * MS}
    cluster = running(
        detector=Detector(buffer_s=120), hosts=striped_hosts(3), restart=True, settings=settings
    )

    def wait_for_more():
        count = len(own_records(cluster))
        eventually(lambda: len(own_records(cluster)) > count + 2, "further records")

    wait_for_more()
    for victims in (["finder-1"], ["self_trigger-0", "self_trigger-1"], [cluster.leader()]):
        cluster.kill(*victims)
        cluster.wait_until_healthy()
        wait_for_more()
    cluster.reconfigure(settings={**settings, "self_trigger.before": 3 * MS})
    cluster.pluck("apply")
    eventually(
        lambda: any(each["t"] - each["begin"] == 3 * MS for each in own_records(cluster)), "the change"
    )
    wait_for_more()
    cluster.stop_run()

    records, dead = sorted(own_records(cluster), key=lambda each: each["t"]), dead_times(cluster)
    hits = cluster.objects("hits", "--from", records[0]["t"], "--to", records[-1]["t"] + 1)
    firsts = [f"self-{hit['link']}:{hit['channel']}-{hit['t']}" for hit in hits]
    assert {record["key"] for record in records} <= set(firsts)
    for hit in hits:
        module = hit["link"] // cluster.detector.links_per_module
        is_dead = any(each["begin"] - 50 * MS < hit["t"] < each["end"] + 50 * MS for each in dead)
        assert is_dead or any(
            each["t"] <= hit["t"] < each["end"] and module in each["modules"] for each in records
        )
    assert cluster.verifies(cluster.runs[-1])


@pytest.mark.smoke
def test_it_comes_and_goes_within_a_run(running):
    tracks = {"simulation.tracks_hz": 20, "hits.threshold": 60, "detector.link_wait_s": 20}
    cluster = running(detector=Detector(buffer_s=40), restart=True, settings=tracks)
    others = cluster.names("link", "readout", "trigger", "finder")
    before = cluster.pids(*others)
    cluster.reconfigure(settings={**tracks, **ON})
    cluster.pluck("apply")
    first = eventually(lambda: own_records(cluster), "a record")[0]
    pids = cluster.pids("self_trigger-0", "self_trigger-1")
    cluster.reconfigure(settings=tracks)
    cluster.pluck("apply")
    eventually(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids), "the self-triggers to end")
    assert cluster.pids(*others) == before and cluster.status()["self_trigger"] is None
    cluster.stop_run()
    unsearched = [each for each in dead_times(cluster) if each["cause"] == "unsearched"]
    assert unsearched[0]["begin"] < first["t"] < unsearched[-1]["end"]
