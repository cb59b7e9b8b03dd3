"""Hits through the command line, Python and the page, from every kind of source."""

import os
from pathlib import Path

import numpy as np
import pytest

from checker.detector import MS, SECOND, Detector
from harness.boards import EXTERNAL, FRAME, UDP, Board, packet, ring_writer
from harness.layout import striped_hosts
from harness.real_links import delete_rings
from harness.users import run_as_nobody
from harness.waiting import eventually, now
from harness.web import Site

HITS = {"hits.threshold": 60}
COLUMNS = ("link", "channel", "t", "samples", "peak", "charge")
# Long waits and buffers, so that a busy machine leaves nothing unsearched.
PATIENT = {"detector.link_wait_s": 10}
WIRES = Detector(modules=1, channels=64, sample_period_ns=100_000, buffer_s=40)
PULSED, STUCK, SCREAMING = 2, 5, 7
PULSE, PULSE_EVERY = np.array([150, 400, 600, 400, 150]), 2000


def quiet_wires():
    """The last of the measured files in PLUCK_WAVEFORMS, whose first wires are quiet, or else noise."""
    if folder := os.environ.get("PLUCK_WAVEFORMS"):
        return np.fromfile(max(Path(folder).glob("*.u16")), "<u2").reshape(-1, 64).astype(int)
    return np.random.default_rng(1).normal(460 + 25 * np.arange(64), 2, (9594, 64)).round().astype(int)


def packets_of(wires):
    def packets(first):
        samples = np.arange(first, first + FRAME)
        drift, common = 30 * np.sin(samples / 30_000), 8 * np.sin(samples / 7)
        values = wires[samples % len(wires)] + (drift + common).astype(int)[:, None]
        faulty = values.copy()
        phase = samples % PULSE_EVERY
        values[phase < len(PULSE), PULSED] += PULSE[phase[phase < len(PULSE)]]
        faulty[:, STUCK] = 4095
        faulty[:, SCREAMING] += 300 * (samples % 8 == 0)
        return [
            packet(link, first, payload=each.astype("<u2").tobytes())
            for link, each in enumerate([values, faulty])
        ]

    return packets


def lacks_in(lines):
    return [entry for line in lines for entry in line.get("unsearched", ())]


def searched_whole(cluster, *options):
    """Waits until nothing is left out, and returns a time from then."""

    def attempt():
        lines = cluster.objects("hits", "--watermarks", "--seconds", 0.2, *options)
        return not lacks_in(lines) and lines[-1]["watermark"]

    return eventually(attempt, "the links to be searched")


def test_from_udp_packets_to_hits_alarms_and_the_page(configured, browser):
    settings = {**HITS, **UDP, **PATIENT, "hits.max_rate_hz": 200}
    cluster = configured(detector=WIRES, readouts=1, settings=settings)
    cluster.up()
    cluster.start_run()
    with Board(cluster, packets_of(quiet_wires())):
        period = WIRES.sample_period_ns * PULSE_EVERY
        begin = (searched_whole(cluster, "--links", 0) // period + 1) * period
        asked = "hits", "--from", begin, "--to", begin + 10 * period
        hits = cluster.objects(*asked)
        pulses = [hit for hit in hits if hit["channel"] < 16]
        assert [(hit["link"], hit["channel"], hit["t"], hit["samples"]) for hit in pulses] == [
            (0, PULSED, begin + n * period, len(PULSE)) for n in range(10)
        ]
        assert all(abs(hit["peak"] - 600) < 30 and abs(hit["charge"] - 1700) < 120 for hit in pulses)

        cluster.kill("finder-0")()
        eventually(lambda: not cluster.status()["not_answering"], "the finder's successor")
        assert cluster.objects(*asked) == hits
        assert f"channel {SCREAMING} of link 1 went unsearched" in cluster.pluck(*asked).stderr

        site = Site(cluster)
        eventually(lambda: len(cluster.alarms_of("finder-0")) == 2, "the alarms")
        stuck, screaming = sorted(cluster.alarms_of("finder-0"), key=lambda text: "screaming" in text)
        assert stuck.endswith(f"channel 1:{STUCK}") and screaming.endswith(f"channel 1:{SCREAMING}")
        assert "masking channel 1:7 for screaming" in (cluster.root / "state/logs/finder-0.log").read_text()
        eventually(lambda: site.metrics().get('pluck_finder_stuck_channels{node="finder-0"}') == 1, "metrics")
        assert "bad_channels" in site.alarms()
        figures = cluster.objects("channels", "--links", 1)
        assert figures[STUCK]["pedestal"] == 4095 and figures[STUCK]["condition"] == "stuck"
        assert abs(figures[SCREAMING]["rate_hz"] - 1250) < 50 and 4 < figures[0]["noise"] < 12

        browser.get(site.url)
        browser.wait_for("#nodes", "finder")
        browser.press("#live-switch")
        browser.wait_for("#channel-troubles", f"screaming: 1:{SCREAMING}")
        assert len(browser.texts("#channel-noise circle")) == 128
        assert len(browser.texts("#channel-view circle.stuck")) == 3


def test_the_hits_of_striped_modules_are_the_pulses_in_their_samples(running, pluck):
    settings = {"cluster.layout": "striped", "simulation.tracks_hz": 20, "links.clock_offset_s": 37}
    cluster = running(
        detector=Detector(buffer_s=120), hosts=striped_hosts(3), settings={**HITS, **PATIENT, **settings}
    )
    daq, begin = pluck.Cluster(cluster.config), searched_whole(cluster)
    batches = list(daq.follow_hits(modules=[1, 2, 3], begin=begin, end=begin + 2 * SECOND))
    assert batches[-1].watermark == begin + 2 * SECOND
    assert not any(batch.unsearched or batch.silent for batch in batches)
    assert {each.finder for batch in batches for each in batch.slices} == {0, 1, 2}
    hits = sorted(row for batch in batches for row in zip(*(getattr(batch, name) for name in COLUMNS)))
    lines = cluster.objects("hits", "--modules", "1-3", "--from", begin, "--seconds", 2)
    assert len(hits) > 10 and hits == sorted(tuple(line[name] for name in COLUMNS) for line in lines)

    peek = daq.peek(begin, 0, 2 * SECOND + MS, modules=[1, 2, 3])
    heights, in_hits = peek.raw.astype(int) - 2048, np.zeros(peek.raw.shape, bool)
    for link, channel, t, samples, peak, _ in hits:
        first = t // cluster.detector.sample_period_ns - peek.samples.start
        in_hits[link - 2, first : first + samples, channel] = True
        run = heights[link - 2, first : first + samples, channel]
        assert run.min() > 55 and abs(run.max() - peak) <= 5
    assert not (~in_hits & (heights > 65))[:, 50:-50].any()

    cluster.pluck("exclude", "--link", 4)
    stream = daq.follow_hits(links=[4])
    (entry,) = eventually(lambda: next(stream).unsearched, "the exclusion")
    assert (entry.links, entry.channel, entry.reason) == (range(4, 5), None, "excluded")
    assert len(cluster.objects("hits", "--count", 3)) == 3 and len(daq.channels()) == 32


def test_a_finder_only_reads_yields_to_all_and_follows_an_outside_sources_new_rings(configured):
    cluster = configured(detector=Detector(modules=2), readouts=1, settings={**HITS, **EXTERNAL})
    cluster.up()
    lines = cluster.objects("hits", "--watermarks", "--seconds", 0.1)
    assert {(*entry["links"], entry["reason"]) for entry in lacks_in(lines)} == {(0, 1, 2, 3, "not_arrived")}
    with ring_writer(cluster.config, cluster.root / "writer.log"):
        searched_whole(cluster)
    (pid,) = cluster.pids("finder-0")
    threads = [int(each.name) for each in Path(f"/proc/{pid}/task").iterdir()]
    assert os.SCHED_IDLE in map(os.sched_getscheduler, threads) and os.getpriority(os.PRIO_PROCESS, pid) == 19
    maps = Path(f"/proc/{pid}/maps").read_text().splitlines()
    assert [line.split()[1] for line in maps if line.endswith(".rings")] == ["r--s"]

    revive = cluster.kill("readout-0")
    delete_rings(cluster)
    revive()
    eventually(lambda: not cluster.status()["not_answering"], "the readout node")
    with ring_writer(cluster.config, cluster.root / "writer.log"):
        searched_whole(cluster)


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="the kernel has no autogroups")
def test_the_sessions_of_an_ordinary_users_finders_all_yield(configured):
    cluster = configured(readouts=4, settings=HITS)
    run_as_nobody(cluster)
    cluster.up()
    groups = [Path(f"/proc/{pid}/autogroup") for pid in cluster.pids(*cluster.names("finder"))]
    eventually(lambda: [group.read_text().split()[-1] for group in groups] == ["19"] * 4, "nice 19", 20)


@pytest.mark.smoke
def test_finders_come_change_and_go_within_a_run(running):
    cluster = running(restart=True, settings={"simulation.tracks_hz": 50})
    others = cluster.names("link", "readout", "trigger", "etcd", "builder", "storage")
    before = cluster.pids(*others)

    def apply(settings):
        cluster.reconfigure(settings={"simulation.tracks_hz": 50, **settings})
        cluster.pluck("apply")

    with cluster.load():
        apply(HITS)
        begin = searched_whole(cluster)
        assert min(hit["peak"] for hit in cluster.objects("hits", "--from", begin, "--count", 200)) < 400
        apply({"hits.threshold": 400})
        begin = searched_whole(cluster)
        assert min(hit["peak"] for hit in cluster.objects("hits", "--from", begin, "--count", 20)) > 400
        finders = [cluster.nodes()[f"finder-{n}"]["pid"] for n in range(2)]
        apply({})
        eventually(lambda: not any(Path(f"/proc/{pid}").exists() for pid in finders), "the finders to end")
    assert cluster.pids(*others) == before and not cluster.status()["not_answering"]
    cluster.stop_run()
    assert cluster.verifies(cluster.runs[-1]) and cluster.status()["incomplete"] == 0


def test_what_cannot_work_is_said_plainly(configured, pluck):
    cluster = configured()
    for command in ("hits", "channels"):
        assert "set `threshold` in [hits]" in cluster.pluck(command, expect=2).stderr
    cluster.reconfigure(settings=HITS)
    cluster.up()
    for options, cause in [
        (("--links", 16), "there is no link 16"),
        (("--modules", 8), "there is no module 8"),
        (("--to", now() - SECOND), "must come after the beginning"),
        (("--watermarks",), "requires --json"),
    ]:
        assert cause in cluster.pluck("hits", *options, expect=2).stderr
    daq = pluck.Cluster(cluster.config)
    with pytest.raises(pluck.BadInput, match="at least one link"):
        daq.follow_hits(links=[])
    cluster.down()
    assert "is the cluster up" in cluster.pluck("channels", expect=1).stderr
    with pytest.raises(pluck.PluckError, match="is the cluster up"):
        next(daq.follow_hits())
