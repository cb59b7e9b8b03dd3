#!/usr/bin/python3
"""Measures the self-trigger on measured waveforms: what it finds, what it makes up, and how fast it is.

It starts clusters, and deletes them afterwards.
"""

import argparse
import contextlib
import re
import socket
import struct
import tempfile
import time
import urllib.request
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from own_cluster import BUFFER_S, OwnCluster, print_heading, print_row

Samples = NDArray[np.float64]
CHANNELS = 64
# The rule counts in samples, so the first trial can play them slowly, for Python to keep up.
SLOW_PERIOD_NS, PACKET_SAMPLES, GAP_SAMPLES = 50_000, 64, 16
SHAPE = np.exp(-np.arange(-8, 9) ** 2 / 12)  # About six samples wide at half its height.
PULSE_TIMES_NOISE = 10
FINDERS, LINK_SAMPLES_A_SECOND = 5, 50 * 1e9 / 640  # Of the profile `deep`.
SLOW_CONFIG = """
[detector]
modules = {modules}
links_per_module = 1
channels = 64
sample_period_ns = {period}
buffer_s = 60
[cluster]
base_port = {port}
readouts = 1
builders = 1
storage = 3
same_disk = true
[links]
source = "udp"
[hits]
threshold = 1
times_noise = {times_noise}
[self_trigger]
min_samples = {min_samples}
gap = {gap}
before = 0
after = 1
"""


def noise_of(wires: Samples) -> Samples:
    """Each channel's RMS, by its median stretch of 256 samples, so that its own tracks do not count."""
    heights = (wires - np.median(wires, axis=0))[: len(wires) // 256 * 256].reshape(-1, 256, CHANNELS)
    return np.asarray(np.median(np.sqrt((heights**2).mean(axis=1)), axis=0))


def near(marks: NDArray[np.bool_], reach: int) -> NDArray[np.bool_]:
    return np.convolve(marks, np.ones(2 * reach + 1), "same") > 0


@contextlib.contextmanager
def running(cluster: OwnCluster) -> Iterator[None]:
    try:
        cluster.on_each_host("up", "--detach")
        yield
    finally:
        cluster.on_each_host("down")


class PulsedLink:
    """A file's samples, repeated, with pulses at random times and channels, clear of its own activity."""

    def __init__(self, wires: Samples, samples: int, margin: int, every: int, seed: int) -> None:
        random, noise = np.random.default_rng(seed), noise_of(wires)
        self.length = len(wires)
        heights = (np.abs(wires - np.median(wires, axis=0)) / noise).max(axis=1)
        self.heights = np.resize(heights, samples)  # The file's own, in times the noise.
        self.values = np.resize(wires, (samples, CHANNELS))
        taken = near(self.heights > 6, 3 * GAP_SAMPLES)
        self.pulses: list[int] = []
        while len(self.pulses) < (samples - 2 * margin) // every:
            centre, channel = int(random.integers(margin, samples - margin)), random.integers(CHANNELS)
            if not taken[centre]:
                # The noisiest wires would leave the range of a 12-bit converter, but not that of a sample.
                self.values[centre - 8 : centre + 9, channel] += PULSE_TIMES_NOISE * noise[channel] * SHAPE
                taken[centre - 3 * GAP_SAMPLES : centre + 3 * GAP_SAMPLES] = True
                self.pulses.append(centre)


def send(links: list[NDArray[np.uint16]], port: int) -> int:
    """Returns the number of the first sample."""
    boards = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in links]
    start = time.time_ns() // SLOW_PERIOD_NS
    for count in range(0, len(links[0]) - PACKET_SAMPLES + 1, PACKET_SAMPLES):
        time.sleep(max(0, (start + count + PACKET_SAMPLES) * SLOW_PERIOD_NS - time.time_ns()) / 1e9)
        for link, (board, values) in enumerate(zip(boards, links)):
            fields = b"PLNK", 3, CHANNELS, link, PACKET_SAMPLES, start + count, link, 1, count
            packet = struct.pack("<4sHHIIQQQQ", *fields) + values[count : count + PACKET_SAMPLES].tobytes()
            board.sendto(packet + struct.pack("<I", zlib.crc32(packet)), ("127.0.0.1", port))
    return start


def measure_finding(options: argparse.Namespace, files: dict[str, Samples], folder: Path) -> None:
    samples, margin = round(options.finding_seconds * 1e9 / SLOW_PERIOD_NS), round(2e9 / SLOW_PERIOD_NS)
    pulsed = [PulsedLink(wires, samples, margin, options.every, n) for n, wires in enumerate(files.values())]
    flat = np.full((samples, CHANNELS), 2000, np.uint16)  # Between the others, so that no clusters join.
    links = [each for link in pulsed for each in (link.values.round().astype(np.uint16), flat)][:-1]
    cluster = OwnCluster(options.pluck, folder)
    settings = {"modules": len(links), "period": SLOW_PERIOD_NS, "gap": GAP_SAMPLES * SLOW_PERIOD_NS}
    cluster.config.write_text(SLOW_CONFIG.format(**settings, **vars(options), port=options.base_port))
    with running(cluster):
        run = cluster.text("run", "start").strip()
        port = next(node["port"] for node in cluster.objects("nodes") if node["name"] == "readout-0")
        start = send(links, port)
        first, last = (start + margin) * SLOW_PERIOD_NS, (start + samples - margin) * SLOW_PERIOD_NS
        stop_after(cluster, last)
        records = cluster.objects("list", "--run", run)
        print(f"\nThe self-trigger was live for {live_part(cluster, run, first, last):.2%} of the time.")
    print_heading(
        "File", "Pulses", "Found", "Clusters", "The file's own pulses", "False", "Their places and heights"
    )
    for number, (name, link) in enumerate(zip(files, pulsed)):
        spans = [
            (record["begin"] // SLOW_PERIOD_NS - start, record["end"] // SLOW_PERIOD_NS - start)
            for record in records
            if record["modules"] == [2 * number]
        ]
        spans = [(begin, end) for begin, end in spans if margin - 16 <= begin < samples - margin]
        added, in_record = np.zeros(samples, bool), np.zeros(samples, bool)
        added[link.pulses] = True
        # A track is a long stretch of activity, of which only a part passes ten times the noise.
        active = near(link.heights > 6, GAP_SAMPLES)
        stretch = np.cumsum(np.diff(active, prepend=False)) * active
        own = np.isin(stretch, stretch[link.heights >= PULSE_TIMES_NOISE])
        others = [(begin, end) for begin, end in spans if not added[begin - 4 : end + 4].any()]
        false = [(begin, end) for begin, end in others if not own[begin:end].any()]
        for begin, end in spans:
            in_record[begin - 4 : end + 4] = True
        places = {int(begin % link.length // 64): link.heights[begin:end].max() for begin, end in false}
        heights = (
            f", at {min(places.values()):.1f} to {max(places.values()):.1f} times the noise" if places else ""
        )
        found, false_part = in_record[link.pulses].mean(), len(false) / len(spans)
        cells = len(link.pulses), f"{found:.2%}", len(spans), len(others) - len(false), f"{false_part:.2%}"
        print_row(name, *cells, f"{len(places)}{heights}")


def quiet_wires(files: dict[str, Samples]) -> Samples:
    """The 64 wires with the smallest pulses of their own."""
    wires = np.hstack(list(files.values()))
    farthest = np.abs(wires - np.median(wires, axis=0)).max(axis=0)
    return np.asarray(wires[:, np.argsort(farthest, kind="stable")[:CHANNELS]])


def threshold_for(wires: Samples, hits_a_sample: float) -> int:
    """The highest that gives so many hits."""
    heights = wires - np.median(wires, axis=0)
    for threshold in range(100, 1, -1):
        sides = np.sign(heights) * (np.abs(heights) > threshold)
        if np.count_nonzero((sides[1:] != 0) & (sides[1:] != sides[:-1])) >= hits_a_sample * len(wires):
            return threshold
    return 1


def hits_of(cluster: OwnCluster) -> float:
    """Of the first self-trigger."""
    address = re.fullmatch(r"(http://[^/]+)/.*token=(\w+)\s*", cluster.text("monitor"))
    assert address
    request = urllib.request.Request(
        f"{address[1]}/metrics", headers={"Authorization": f"Bearer {address[2]}"}
    )
    with urllib.request.urlopen(request) as reply:
        return float(re.findall(r"(?m)^pluck_self_trigger_hits_total\S* (\S+)", reply.read().decode())[0])


def live_part(cluster: OwnCluster, run: str, first: int, last: int) -> float:
    """For the self-trigger, between those times."""
    (livetime,) = cluster.objects("livetime", "--run", run, "--intervals")
    (own,) = [each for each in livetime["types"] if each["type"] == "self"]
    dead = sum(
        max(0, min(each["end"], last) - max(each["begin"], first)) * sum(b - a for a, b in each["modules"])
        for each in own["intervals"]
    )
    return float(1 - dead / len(own["modules"]) / (last - first))


def stop_after(cluster: OwnCluster, last: int) -> None:
    """Lets the self-trigger decide up to that time first, however far it is behind."""
    while time.time_ns() - cluster.objects("status")[0]["self_trigger"]["lag_s"] * 1e9 < last + 1e9:
        time.sleep(0.2)
    cluster.text("run", "stop")


def delays_of(cluster: OwnCluster, run: str, records: list[Any]) -> list[str]:
    """Of up to 300, from a cluster's first hit until the leader had its decision, and until it was saved."""
    chosen = records[:: len(records) // 300 + 1]
    told = [cluster.objects("explain", "--run", run, record["trigger"])[0] for record in chosen]
    delays = [[(each[name] - each["t"]) / 1e6 for each in told] for name in ("accepted_at", "saved_at")]
    return ["{:.0f} / {:.0f}".format(*np.percentile(each, [50, 99])) if each else "" for each in delays]


def time_trial(cluster: OwnCluster, name: str, seconds: float) -> None:
    def counters() -> NDArray[np.float64]:
        # The monitor's figure is fresh just after its poll.
        stale = hits = hits_of(cluster)
        while hits == stale:
            time.sleep(0.02)
            hits = hits_of(cluster)
        own, finders = (sum(cluster.cpu_seconds(role)) for role in ("self_trigger", "finder"))
        return np.array([time.monotonic(), own / 2, finders / FINDERS, hits])

    run = cluster.text("run", "start").strip()
    time.sleep(2)
    before, first = counters(), time.time_ns()
    time.sleep(seconds)
    (length, *cpu, hits), last = counters() - before, time.time_ns()
    stop_after(cluster, last)
    records = [each for each in cluster.objects("list", "--run", run) if first <= each["t"] < last]
    cores = " / ".join(f"{each / length:.2f}" for each in cpu)
    cells = round(hits / length), cores, f"{live_part(cluster, run, first, last):.2%}"
    print_row(name, *cells, round(len(records) / length), *delays_of(cluster, run, records))


def measure_speed(options: argparse.Namespace, files: dict[str, Samples], folder: Path) -> None:
    wires, waveform = quiet_wires(files), folder / "quiet.u16"
    wires.astype("<u2").tofile(waveform)
    cluster = OwnCluster(options.pluck, folder)
    cluster.init("deep", options.base_port, waveform=waveform)
    threshold = threshold_for(wires, options.hits / LINK_SAMPLES_A_SECOND)
    plain = re.sub(r"(?m)^(# )?tracks_hz = .*", "tracks_hz = 100", cluster.config.read_text())
    plain += f"\n[hits]\nthreshold = {threshold}\nmax_rate_hz = 500_000\n[self_trigger]\n"
    trials = {
        "Tracks, by their charge": "min_charge = 600\nmin_hits = 5\nbefore = 20_000\nafter = 150_000\n",
        "Every hit clustered, none enough": "max_rate_hz = 1_000_000\nmin_hits = 2_000_000_000\n",
    }
    print(f"\nA threshold of {threshold} on the 64 quietest wires, on `deep`, with 100 tracks a second.")
    print_heading(
        "Trial",
        "Hits/s",
        "Cores of a self-trigger / a finder",
        "Live",
        "Records/s",
        "Pulse to decision: p50 / p99 ms",
        "To its saved record",
    )
    cluster.config.write_text(plain)
    with running(cluster):
        time.sleep(BUFFER_S)
        for name, table in trials.items():
            cluster.config.write_text(plain + table)
            cluster.text("apply")
            time_trial(cluster, name, options.seconds)
            time.sleep(2)  # The run's last terms reach beyond its end.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("pluck", type=Path, help="the program")
    add("waveforms", type=Path, help="a folder of .u16 files with 64 channels")
    add("--only", choices=["finding", "speed"])
    add("--times-noise", type=float, default=6.5, help="each channel's threshold (%(default)s)")
    add("--min-samples", type=int, default=3, help="of a hit that counts (%(default)s)")
    add(
        "--every",
        type=int,
        default=244,
        help="samples of a link for each pulse (%(default)s: 100 Hz a channel)",
    )
    add("--finding-seconds", type=float, default=30, help="(%(default)s)")
    add("--hits", type=float, default=10e6, help="a second, at least (%(default)s)")
    add("--seconds", type=float, default=10, help="of each trial of speed (%(default)s)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the records go meanwhile (%(default)s)")
    add("--base-port", type=int, default=15000, help="(%(default)s)")
    options = parser.parse_args()
    paths = sorted(options.waveforms.glob("*.u16"))
    if not paths:
        parser.error(f"{options.waveforms} has no .u16 files")
    files = {path.stem: np.fromfile(path, "<u2").reshape(-1, CHANNELS).astype(float) for path in paths}
    for name, measure in {"finding": measure_finding, "speed": measure_speed}.items():
        if options.only in (None, name):
            with tempfile.TemporaryDirectory(prefix="pluck-self-triggering-", dir=options.dir) as folder:
                measure(options, files, Path(folder))


if __name__ == "__main__":
    main()
