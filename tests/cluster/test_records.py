"""Records are exact to the sample, in every layout, at the ends of the ring and round link faults."""

import pytest

from checker.detector import MS, SECOND, Detector
from checker.history import overwritten_and_never_accepted
from checker.records import gaps
from harness.client import decision, window
from harness.waiting import now, sleep_until

FRAME = 64
PERIOD = Detector().sample_period_ns

LAYOUTS = {
    "one readout node": dict(readouts=1),
    "one for each module": dict(readouts=8),
    "one for each link": dict(readouts=16),
    "modules split unevenly": dict(readouts=3),
    "striped": dict(readouts=5, settings={"cluster.layout": "striped"}),
    "least of everything": dict(detector=Detector(1, 1, 1, seed=0), readouts=1, builders=1, storage=2),
    "odd sizes": dict(detector=Detector(3, 3, 7, 33_333, seed=2**32 - 1), builders=5, storage=5),
    "64 channels": dict(detector=Detector(2, 1, 64, 40_000)),
    "fast samples": dict(detector=Detector(2, 1, 1, 640)),
    "slow samples": dict(detector=Detector(sample_period_ns=1_000_000)),
    "1,500 links": dict(detector=Detector(150, 10, 1, 1_000_000), readouts=4),
}


@pytest.mark.parametrize("name", LAYOUTS)
def test_layout(running, name):
    cluster = running(**LAYOUTS[name])
    with cluster.load(rate_hz=100) as load:
        load.run_for(1)
    cluster.check()


def test_windows_are_cut_at_the_nanosecond(cluster):
    sample = (now() - 20 * MS) // PERIOD * PERIOD
    edges = [sample + n * PERIOD + d for n in (0, 1, 2) for d in (-1, 0, 1)]
    cluster.submit(*(window(f"{b} {e}", b, e) for b in edges for e in edges if b < e))
    (empty,) = cluster.submit(window("no sample", sample + 1, sample + PERIOD))
    assert cluster.record(empty)["fragments"] == [{"link": n, "spans": [], "missing": []} for n in (0, 1)]
    cluster.check()


def test_a_record_of_tens_of_megabytes_among_small_ones(running):
    cluster = running(detector=Detector(4, 2, 32, 20_000, buffer_s=4), settings={"detector.hold_s": 4})
    with cluster.load(rate_hz=20, reader=False):
        assert cluster.results(window("large", now(), now() + 1500 * MS, modules="all")) == ["saved"]
    cluster.check()


def test_windows_across_the_ring_s_wrap(running):
    """They overlap in a chain for two turns of the ring, and their edges fall on every offset in a frame."""
    cluster = running(detector=Detector(buffer_s=2))
    start, step = now() + 500 * MS, (4 * FRAME + 1) * PERIOD
    cluster.submit(
        *(window(f"k{n}", start + n * step, start + (n + 2) * step) for n in range(5500 * MS // step))
    )
    cluster.check()


def missing_samples(record):
    return {(gap.link, n, gap.reason) for gap in gaps(record) for n in range(gap.first, gap.end)}


def test_edges_swept_over_dropped_frames_agree_with_one_long_window(running):
    cluster = running(faults=[dict(kind="drop", link=1, length_s=0.004, every_s=0.1)])
    start = now()
    whole = cluster.record(cluster.submit(window("whole", start, start + 550 * MS))[0])
    inner = gaps(whole)[1:-1]
    assert {(gap.link, gap.reason) for gap in gaps(whole)} == {(1, "link_gap")} and len(inner) >= 3
    for gap, following in zip(inner, inner[1:]):
        assert abs(gap.count - 4 * MS // PERIOD) <= 2 * FRAME
        assert abs(following.first - gap.first - 100 * MS // PERIOD) <= FRAME
    # In a new run the sweep is fetched afresh, and cannot be served from what the long window saved.
    cluster.stop_run()
    run = cluster.start_run()
    gap, offsets = inner[0], range(-FRAME - 1, FRAME + 2)
    ranges = [
        (edge + d, edge + d + length) for edge in (gap.first, gap.end) for d in offsets for length in (1, 70)
    ]
    ranges += [(gap.first + d, gap.end - d) for d in offsets if 2 * d < gap.count]
    cluster.submit(*(window(f"k{n}", first * PERIOD, end * PERIOD) for n, (first, end) in enumerate(ranges)))
    model = missing_samples(whole)
    history = cluster.check(may_miss=lambda record, gap: (gap.link, gap.reason) == (1, "link_gap"))
    for record in history.runs[run].records:
        wanted = cluster.detector.samples_in(record["begin"], record["end"])
        assert missing_samples(record) == {missing for missing in model if missing[1] in wanted}


def test_a_window_across_the_moment_the_links_started(configured):
    cluster = configured()
    before_up = now()
    cluster.up()
    after_up = now()
    cluster.start_run()
    record = cluster.record(cluster.submit(window("k", before_up - SECOND, after_up + MS, modules=[0, 7]))[0])
    assert [(gap.link, gap.reason) for gap in gaps(record)] == [(link, "link_gap") for link in (0, 1, 14, 15)]
    for gap in gaps(record):
        assert gap.first == cluster.detector.samples_in(record["begin"], record["end"]).start
        assert before_up - FRAME * PERIOD <= gap.end * PERIOD <= after_up
    cluster.check(may_miss=lambda record, gap: gap.reason == "link_gap" and gap.end * PERIOD <= after_up)


def test_a_window_across_the_oldest_sample(running):
    cluster = running(detector=Detector(buffer_s=2))
    start = now()
    sleep_until(start + 4 * SECOND)
    (outcome,) = cluster.submit(window("k", start, now()))
    lost = gaps(cluster.record(outcome))
    assert [(gap.link, gap.reason) for gap in lost] == [(0, "overwritten"), (1, "overwritten")]
    for gap in lost:
        assert gap.first * PERIOD < start + PERIOD
        assert gap.end * PERIOD <= outcome.events[0]["at"] - cluster.detector.buffer_ns + PERIOD
    assert cluster.results(window("all too old", start, start + SECOND)) == ["too_late"]
    cluster.check(refusals=["too_late"], may_miss=overwritten_and_never_accepted)


def test_a_silent_link_is_named_alone_and_its_record_closes_in_time(running):
    cluster = running(faults=[dict(kind="stall", link=2, start_s=4, length_s=3600)])
    start = now()
    (outcome,) = cluster.submit(window("long", start, start + 5 * SECOND, modules=[0, 1]))
    assert [(gap.link, gap.reason) for gap in gaps(cluster.record(outcome))] == [(2, "not_arrived")]
    assert outcome.wait <= cluster.allow(2 + 1) * SECOND, "link_wait_s is 2"
    with cluster.load() as load:
        load.run_for(1)
    load.assert_longest_wait()
    cluster.check(may_miss=lambda record, gap: (gap.link, gap.reason) == (2, "not_arrived"))


def test_a_link_whose_clock_jumps_back_and_far_ahead_recovers(running):
    jumps = [dict(start_s=3, offset_s=-2), dict(start_s=5, offset_s=86400)]
    cluster = running(faults=[dict(kind="clock_jump", link=3, length_s=1, **jump) for jump in jumps])
    start = now()
    lines = [
        window(f"k{n}", start + n * 50 * MS, start + (n + 1) * 50 * MS, modules=[1, 2]) for n in range(160)
    ]
    complete = [outcome.last["complete"] for outcome in cluster.submit(*lines)]
    assert not all(complete) and all(complete[-20:])
    cluster.check(may_miss=lambda record, gap: gap.link == 3 and gap.reason in ("link_gap", "not_arrived"))


def test_overlapping_windows_each_get_their_own_samples(cluster):
    t = now() + 500 * MS
    nested = [decision(f"nested{n}", t, n * MS + 1, n * MS + 1, modules=[1, 2]) for n in range(30)]
    staggered = [decision(f"staggered{n}", t + n * MS, 0, 3 * MS, modules=[2, 3]) for n in range(30)]
    identical = [
        decision(f"identical{n}", t, MS, MS, modules=[1, 3], send=t + n * 30 * MS) for n in range(30)
    ]
    cluster.submit(*nested, *staggered, *identical)
    assert len(cluster.check().records()) == 90
