"""Peeks through the command line, Python and the page, compared with records of the same windows."""

import base64
import contextlib
import json
import select
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

from checker.detector import MS, SECOND, US, Detector
from checker.records import gaps
from harness.boards import UDP
from harness.client import window
from harness.clocks import start_on_one_clock
from harness.layout import striped_hosts
from harness.library import PACKAGE_PATH, run_script
from harness.passes import ONE_LINK, Link, Source, save, values_in
from harness.waiting import PATIENCE_S, eventually, now
from harness.web import Site

EXAMPLE = Path(__file__).parents[2] / "examples/two_level_trigger/two_level_trigger.py"
# So that a record still finds the samples of a peek, however slow the machine is.
LONG_BUFFER = Detector(buffer_s=120)
SHARED = ("begin", "end", "modules", "complete", "fragments")


def peek(cluster, *options, **rest):
    (got,) = cluster.objects("peek", *options, **rest)
    return got


def reasons(got):
    return {gap.link: gap.reason for gap in gaps(got)}


def assert_true_samples(got, detector):
    for fragment in got["fragments"]:
        for span in fragment["spans"]:
            wanted = detector.values(fragment["link"], span["first"], span["count"])
            assert base64.b64decode(span["samples"]) == wanted


def assert_exact(got, detector):
    assert got.complete and got.samples == detector.samples_in(got.begin, got.end)
    for link, values in zip(got, got.raw):
        assert values.tobytes() == detector.values(link, got.samples.start, len(got.samples))


def like_a_record(cluster, begin, end):
    """A peek at all links, which must equal the record that is asked for after it."""
    got = peek(cluster, "--between", begin, end)
    record = cluster.record(*cluster.submit(window(f"at {now()}", begin, end, modules="all")))
    assert got == {name: record[name] for name in SHARED}
    return got


def opened(cluster):
    """Waits until a leader has opened all rings. They have samples from the time that it returns."""
    return eventually(lambda: (got := peek(cluster))["complete"] and got["end"], "a complete peek")


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, marks=pytest.mark.smoke),
        {"hosts": striped_hosts(3), "settings": {"cluster.layout": "striped"}},
    ],
)
def test_a_peek_is_a_record_without_a_trigger(running, options):
    cluster = running(detector=LONG_BUFFER, **options)
    begin = opened(cluster) + 7
    assert like_a_record(cluster, begin, begin + 400 * MS)["complete"]
    assert like_a_record(cluster, begin, begin + 1)["fragments"][0]["spans"] == []
    some = peek(cluster, "--links", "1,4-5", "--modules", 7)
    assert [fragment["link"] for fragment in some["fragments"]] == [1, 4, 5, 14, 15]
    assert some["modules"] == [0, 2, 7] and some["end"] - some["begin"] == MS and some["complete"]
    assert_true_samples(some, cluster.detector)
    assert cluster.status()["accepted"] == 2
    cluster.check()


def test_its_gaps_have_a_records_reasons(running):
    drops = {"kind": "drop", "link": 2, "start_s": 0, "length_s": 0.05, "every_s": 0.2}
    stall = {"kind": "stall", "link": 5, "start_s": 0, "length_s": 3600}
    cluster = running(detector=LONG_BUFFER, faults=[drops, stall])
    cluster.pluck("exclude", "--link", 9)
    wanted = {5: "not_arrived", 9: "excluded"}
    eventually(lambda: reasons(peek(cluster, "--links", "3-15")) == wanted, "the exclusion")
    assert reasons(like_a_record(cluster, now(), now() + 300 * MS)) == {**wanted, 2: "link_gap"}
    said = cluster.pluck("peek", "--links", "8-9").stdout
    assert "incomplete" in said and "link 9 lacks 50" in said
    link, samples, mean, noise, least, most = map(float, said.splitlines()[-2].split())
    assert (link, samples) == (8, 50) and 2032 <= least < mean < most < 2064 and 5 < noise < 13


def test_it_needs_no_run_no_leader_and_no_storage(configured):
    cluster = configured(settings={"links.clock_offset_s": 37})
    cluster.up()
    opened(cluster)
    cluster.kill(*cluster.names("trigger", "etcd", "builder", "storage"))
    first, second = cluster.objects("peek", "--every", 0.05, "--count", 2)
    assert first["complete"] and now() + 20 * SECOND < first["end"] <= second["end"]
    assert_true_samples(second, cluster.detector)


def test_a_dead_node_costs_only_its_links_and_a_dead_cluster_is_an_error(cluster):
    opened(cluster)
    revive = cluster.kill("readout-1")
    got = peek(cluster)
    assert reasons(got) == dict.fromkeys(range(8, 16), "readout_unreachable")
    assert_true_samples(got, cluster.detector)
    assert reasons(peek(cluster, "--links", 8)) == {8: "readout_unreachable"}
    revive()
    opened(cluster)
    cluster.down()
    assert "is the cluster up" in cluster.pluck("peek", expect=1).stderr


def test_the_rings_old_end_gives_true_samples_or_none(running, pluck):
    cluster = running(detector=Detector(modules=2, channels=32, sample_period_ns=2000, buffer_s=0.5))
    daq, begin = pluck.Cluster(cluster.config), opened(cluster)
    eventually(lambda: not daq.peek(begin, 0, MS).complete, "the rings to fill")
    regions = (pluck.Region(now() - 1010 * MS, 0, 20 * MS, links=[n % 4]) for n in range(300))
    seen = set()
    for got in daq.peek_each(regions):
        if not isinstance(got, pluck.Busy):
            ((link, values),) = got.items()
            wanted = np.frombuffer(cluster.detector.values(link, got.samples.start, len(got.samples)), "<u2")
            assert np.array_equal(values.compressed(), wanted[~np.ma.getmaskarray(values).ravel()])
            seen |= {gap.reason for gap in got.missing}
    assert "overwritten" in seen


def test_a_second_pass_of_udp_links_is_a_gap(configured, cleanup):
    cluster = configured(detector=ONE_LINK, readouts=1, settings=UDP)
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    link = Link(cluster, cleanup)
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = opened(cluster)
    assert values_in(peek(cluster)) == {1}
    eventually(lambda: peek(cluster)["end"] > begin + 6 * SECOND, "times to go back over", every=0.5)
    clock.set(-6)
    link.source = Source(2, offset=-6 * SECOND)

    def second_pass():
        end = now() - 6 * SECOND
        (outcome,) = cluster.submit(window(f"at {end}", end - 10 * MS, end, send=0))
        has_it = outcome.result == "saved" and values_in(cluster.record(outcome)) == {2}
        return has_it and peek(cluster, "--between", end - 10 * MS, end)

    got = eventually(second_pass, "the link to write again")
    assert values_in(got) == set() and not got["complete"]


def test_bad_requests_are_refused_without_a_cluster(configured):
    cluster = configured()
    for options, words in [
        (["--links", 16], "no link 16; the last is 15"),
        (["--modules", "7-8"], "no module 8"),
        (["--links", "x"], "--links"),
        (["--between", 5, 5], "must end after it begins"),
        (["--between", 0, now()], "64 MiB"),
        (["--between", 2**63 - 2, 2**63 - 1], "2116"),
        (["--newest", 0], "must end after"),
        (["--newest", 2**63 - 1], "64 MiB"),
        (["--every", 1, "--between", 1, 2], "excludes"),
    ]:
        assert words in cluster.pluck("peek", *options, expect=2).stderr


def test_a_cluster_of_format_5_says_what_to_do(running):
    cluster = running(settings={"cluster.format": 5})
    assert "speaks format 5, which has no peeks" in cluster.pluck("peek", expect=1).stderr


def test_other_credentials_are_named(cluster):
    (cluster.root / "client").mkdir()
    other = shutil.copy(cluster.config, cluster.root / "client")
    cluster.pluck("credentials", "-c", other)
    assert "credentials" in cluster.pluck("peek", "-c", other, expect=1).stderr


def test_python_gives_the_waveforms_of_a_record(running, pluck):
    cluster = running(detector=LONG_BUFFER)
    daq, t = pluck.Cluster(cluster.config), opened(cluster) + MS
    got = daq.peek(t, before=100 * US, after=400 * US, modules=[1], links=[0, 1])
    (outcome,) = daq.submit([pluck.Decision("a", t, 100 * US, 400 * US, [0, 1])])
    (saved,) = daq.waveforms(outcome.run)
    assert isinstance(got, pluck.Waveforms) and got.record is None and got.raw.flags.writeable
    assert (got.begin, got.end, got.complete) == (saved.begin, saved.end, saved.complete)
    assert list(got) == list(saved) and np.array_equal(got.array, saved.array)
    assert np.array_equal(got.times, saved.times)
    assert daq.peek(before=2 * MS).raw.shape == (16, 100, 2)
    assert daq.peek(t - t % 20_000 + 1, 0, 1).raw.shape == (16, 0, 2)

    for arguments, words in [
        ({"links": []}, "at least one link"),
        ({"links": [16]}, "no link 16"),
        ({"modules": [-1]}, "a module"),
        ({"t": t}, "must end after"),
        ({"t": t, "before": -1}, "negative"),
        ({"after": 1}, "newest"),
        ({"t": 2**63 - 1, "after": 2**63 - 1}, "2116"),
        ({"t": t, "before": 2**63 - 1}, "1970"),
        ({"t": t, "after": 100 * SECOND}, "64 MiB"),
    ]:
        with pytest.raises(pluck.BadInput, match=words):
            daq.peek(**arguments)
    with pytest.raises(TypeError):
        daq.peek(1.5e18, 0, 1)

    batch = daq.send_peeks([pluck.Region(now() + 60 * SECOND, 0, MS, [3])])
    with pytest.raises(TimeoutError):
        batch.wait(0)
    assert [gap.reason for gap in batch.wait()[0].missing] == ["not_arrived"] and batch.done()


def test_python_peeks_in_a_fork_and_exits_with_peeks_open(cluster):
    opened(cluster)
    script = """if True:
        import os, pluck
        daq = pluck.Cluster()
        assert daq.peek().complete
        if os.fork() == 0:
            os._exit(0 if daq.peek().complete else 1)
        assert os.wait()[1] == 0
        kept = daq.send_peeks([pluck.Region(daq.now() + 10**9, 1)] * 100)
    """
    assert run_script(cluster, script) == (0, b"", b"")


def test_python_goes_on_after_a_restart_with_more_nodes(cluster, pluck):
    daq = pluck.Cluster(cluster.config)
    daq.peek()
    cluster.down()
    cluster.reconfigure(builders=3)
    cluster.up()
    opened(cluster)
    assert_exact(daq.peek(), cluster.detector)


def test_thousands_in_flight_outlive_a_node_and_cost_no_trigger(running, pluck):
    cluster = running(detector=LONG_BUFFER, restart=True, settings={"detector.link_wait_s": 30})
    daq, begin = pluck.Cluster(cluster.config), opened(cluster)
    ended, heard = threading.Event(), []

    def regions():
        while not ended.is_set():
            yield pluck.Region(max(begin, now() - 50 * MS), 0, 200 * US, [len(heard) % 16])

    def flood():
        for got in daq.peek_each(regions()):
            heard.append(got)

    def await_more():
        count = len(heard) + 5000
        eventually(lambda: len(heard) > count, "more peeks")

    thread = threading.Thread(target=flood)
    with cluster.load(rate_hz=100, reader=False):
        thread.start()
        try:
            await_more()
            cluster.kill("readout-0")
            cluster.wait_until_healthy()
            await_more()
        finally:
            ended.set()
            thread.join()
    peeks = [got for got in heard if not isinstance(got, pluck.Busy)]
    assert len(peeks) > 5000 and all(got.complete for got in peeks)
    for got in peeks[:: len(peeks) // 500]:
        assert_exact(got, cluster.detector)
    cluster.check()


@contextlib.contextmanager
def start_example(cluster, threshold):
    """In a session of its own, for the reason that Cluster.spawn gives."""
    with subprocess.Popen(
        [sys.executable, EXAMPLE, str(threshold)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={"PYTHONPATH": PACKAGE_PATH, "PLUCK_CONFIG": cluster.config},
        text=True,
        start_new_session=True,
    ) as example:
        try:
            yield example
        finally:
            example.kill()


def test_the_example_answers_while_it_awaits_input_and_fails_on_a_bad_line(running):
    cluster = running(detector=LONG_BUFFER)
    candidate = {"key": "a", "t": opened(cluster) + MS, "modules": [0]}
    with start_example(cluster, 0) as example:
        print("", json.dumps(candidate), sep="\n", file=example.stdin, flush=True)
        assert select.select([example.stdout], [], [], PATIENCE_S)[0]
        assert example.stdout.readline() == "a saved\n"
        example.communicate("no JSON\n", timeout=PATIENCE_S)
    assert example.returncode == 1


def test_the_example_saves_only_candidates_with_a_pulse(running):
    detector = Detector(modules=4, channels=8, sample_period_ns=50_000, buffer_s=LONG_BUFFER.buffer_s)
    cluster = running(detector=detector, settings={"simulation.tracks_hz": 100})
    begin = opened(cluster) + MS
    begin -= begin % detector.sample_period_ns
    candidates = [{"key": f"c{n}", "t": begin + n * MS, "modules": [n % 4]} for n in range(400)]
    lines = "".join(json.dumps(candidate) + "\n" for candidate in candidates)
    with start_example(cluster, 100) as example:
        said, _ = example.communicate(lines, timeout=PATIENCE_S)
    assert example.returncode == 0
    outcomes = dict(line.split() for line in said.splitlines())
    assert len(outcomes) == 400 and set(outcomes.values()) == {"saved", "dropped"}
    listed = {record["key"] for record in cluster.objects("list", "--run", 1)}
    assert listed == {key for key, outcome in outcomes.items() if outcome == "saved"}

    whole = save(cluster, "all", begin - 100 * US, begin + 400 * MS, modules="all")
    spans = [base64.b64decode(fragment["spans"][0]["samples"]) for fragment in whole["fragments"]]
    values = np.frombuffer(b"".join(spans), "<u2").reshape(4, 2, -1, 8)
    for n, candidate in enumerate(candidates):
        looked_at = values[n % 4, :, 20 * n : 20 * n + 10]
        height = (looked_at.max(axis=1) - np.median(looked_at, axis=1)).max()
        assert (candidate["key"] in listed) == (height >= 100)


def test_the_page_shows_live_waveforms(cluster, browser):
    site = Site(cluster)
    opened(cluster)
    picture = site.get("peek", link=5)
    first = int(picture["first_sample_time"]) // cluster.detector.sample_period_ns
    wanted = np.frombuffer(cluster.detector.values(5, first, 50), "<u2").reshape(50, 2)
    assert base64.b64decode(picture["peaks"]) == wanted.T.tobytes()
    for bad in [{}, {"link": 1, "module": 1}, {"link": 16}, {"module": 0, "length": 10**15}]:
        assert site.request("/api/peek", **bad)[0] == 400
    assert site.request("/api/peek", headers={}, link=5)[0] == 401
    eventually(lambda: any(v for k, v in site.metrics().items() if "peeked_bytes" in k), "the metrics")

    browser.get(site.url)
    browser.wait_for("#run", "Run 1")
    browser.press("#live-switch")
    browser.wait_for("#live-state", "50 samples of each wire")
    shown = browser.texts("#live-state")
    eventually(lambda: browser.texts("#live-state") != shown, "newer samples")
    assert len(browser.texts("#live-traces path")) == 4
    cluster.pluck("exclude", "--link", 1)
    browser.wait_for("#live-gaps", "an operator had excluded the link")
    browser.find("#live-number").send_keys("99\n")
    browser.wait_for("#live-state", "must be a whole number from 0 to 7")
