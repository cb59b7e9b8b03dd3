"""Simulated tracks: the links' pulses and the trigger source's decisions match."""

import base64
import subprocess
from collections import defaultdict

import numpy as np

from checker.detector import MS, Detector
from harness.cluster import json_lines

DETECTOR = Detector(modules=60, links_per_module=2, channels=8, sample_period_ns=50_000, buffer_s=5)
TRACKS_HZ = 20
# Each module starts one track in each round, at a random time. Rounds count from the epoch.
ROUND_S = DETECTOR.modules // TRACKS_HZ
LONGEST_WINDOW = 13 * MS


def pulses_of(record):
    """The record without the links' noise, as an array of (samples, wires)."""

    def of_link(fragment):
        (span,) = fragment["spans"]
        noise = DETECTOR.values(fragment["link"], span["first"], span["count"])
        got = np.frombuffer(base64.b64decode(span["samples"]), "<u2").astype(int)
        return (got - np.frombuffer(noise, "<u2")).reshape(-1, DETECTOR.channels)

    return np.hstack([of_link(fragment) for fragment in record["fragments"]])


def overlaps(a, b):
    return a["begin"] < b["end"] and b["begin"] < a["end"] and set(a["modules"]) & set(b["modules"])


def assert_one_straight_track(record):
    pulses = pulses_of(record)
    wires = np.flatnonzero(pulses.any(axis=0))
    assert pulses.min() == 0 and pulses.max(axis=0)[wires].min() > 150
    assert not pulses[0].any() and not pulses[-1].any(), "the window cuts the track"
    assert list(wires) == list(range(wires[0], wires[-1] + 1))
    module_wires = DETECTOR.links_per_module * DETECTOR.channels
    assert wires[0] < module_wires and wires[-1] >= pulses.shape[1] - module_wires, "a module is empty"
    if len(wires) > 2:
        peaks = pulses.argmax(axis=0)[wires]
        assert np.abs(np.polyval(np.polyfit(wires, peaks, 1), wires) - peaks).max() < 1


def assert_one_track_from_each_module(saved):
    """Two rounds' time holds one whole round, and parts of its neighbours."""
    rounds = defaultdict(list)
    for event in saved:
        _, number, module = event["key"].split("-")
        rounds[int(number)].append(int(module))
    assert max(rounds) - min(rounds) <= 2 and all(len(set(found)) == len(found) for found in rounds.values())
    assert list(range(DETECTOR.modules)) in map(sorted, rounds.values())


def test_each_decision_reads_one_whole_track_and_verify_knows_its_samples(running):
    cluster = running(detector=DETECTOR, settings={"simulation.tracks_hz": TRACKS_HZ})
    cluster.pluck("tracks", "--seconds", 0.1)  # So that the links have run for a while.
    source = cluster.spawn("tracks", "--seconds", 2 * ROUND_S, stdout=subprocess.PIPE)
    events = json_lines(cluster.pluck("submit", "--origin", 0, "-", stdin=source.stdout))
    saved = [event for event in events if event["event"] == "saved"]
    assert len(events) == 1 + 2 * len(saved) and all(event["complete"] for event in saved)
    assert_one_track_from_each_module(saved)
    cluster.stop_run()

    records = cluster.objects("get", "--run", 1, f"1-{len(saved)}")
    # The first and the last may share their windows with tracks that nobody triggered on.
    times = [record["t"] for record in records]
    inner = [a for a in records if min(times) + LONGEST_WINDOW < a["t"] < max(times) - LONGEST_WINDOW]
    alone = [a for a in inner if not any(overlaps(a, b) for b in records if b is not a)]
    assert len(alone) > len(records) / 2
    for record in alone:
        assert_one_straight_track(record)
    assert max(len(record["modules"]) for record in records) in (3, 4)

    # The run's own settings count.
    cluster.down()
    cluster.reconfigure(settings={})
    cluster.up()
    (report,) = cluster.objects("verify", "--run", 1)
    assert report["ok"] and report["values_checked"]


def test_the_source_says_when_there_are_no_tracks(configured):
    assert "tracks_hz" in configured().pluck("tracks", expect=2).stderr
