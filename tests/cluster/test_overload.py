"""Under overload new triggers are refused as busy, accepted ones are all kept, and control still answers."""

import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.waiting import eventually, now


def timed(action):
    began = time.monotonic()
    action()
    return time.monotonic() - began


def count_busy(client):
    return sum(event["reason"] == "busy" for event in client.heard("refused"))


@pytest.mark.smoke
def test_a_stalled_data_path_means_busy_and_acceptance_resumes(cluster):
    with cluster.load(rate_hz=100) as load:
        for _ in range(2):
            before = count_busy(load.clients[0])
            resume = cluster.pause(*cluster.names("builder"))
            eventually(lambda before=before: count_busy(load.clients[0]) > before, "busy")
            assert timed(cluster.status) <= cluster.allow(5)
            resume()
            load.run_for(1)
    assert cluster.results(decision("after", modules="all")) == ["saved"]
    history = cluster.check(refusals=["busy", "too_late"])
    refusals = [outcome for outcome in history.outcomes() if outcome.result in ("busy", "too_late")]
    # The two stalls outlast the buffer. So a decision that was busy in the first may be retried too late.
    busy = [outcome for outcome in refusals if outcome.result == "busy"]
    for late in (outcome for outcome in refusals if outcome.result == "too_late"):
        assert any(one.decision.key == late.decision.key and one.last["at"] < late.sent for one in busy), late
        assert late.decision.end + cluster.detector.buffer_ns <= late.sent + cluster.allow(0.1) * SECOND, late
    assert busy
    assert history.status["refused"] == len(refusals) and all(outcome.last["detail"] for outcome in refusals)


def test_a_hot_module_makes_only_its_own_triggers_busy(running):
    """With no builder, more of module 0 is asked for than can be held."""
    cluster = running(settings={"detector.hold_s": 1, "admission.max_wait_s": 600})
    resume = cluster.pause(*cluster.names("builder"))
    start = now()
    hot = cluster.client(
        [window(f"hot{n}", start + n * 50 * MS, start + (n + 1) * 50 * MS) for n in range(300)]
    )
    hot.wait_for("refused")
    bystander = cluster.client([decision("bystander", modules=[1, 5])])
    bystander.wait_for("accepted")
    eventually(lambda: len(hot.heard("accepted", "refused")) == 300, "every answer")
    resume()
    cluster.check(refusals=["busy"])


def test_a_readout_node_is_given_no_more_windows_than_it_can_be_told_of(running):
    """They end some seconds ahead, so that all of them are unsaved at once.

    The holds have more frames than a node can be told of, so each window could be a range of its own."""
    detector = Detector(modules=2000, links_per_module=1, channels=1, sample_period_ns=MS)
    cluster = running(detector=detector, settings={"admission.max_wait_s": 600, "detector.hold_s": 120})
    start, first_half = now() + 9 * SECOND, list(range(1000))
    client = cluster.client()
    client.feed(*(window(f"k{n}", start, start + MS, send=0, modules=first_half) for n in range(1810)))
    client.feed(window("on the other node", start, start + MS, send=0, modules=[1000]))
    assert [outcome.result for outcome in client.finish()] == ["saved"] * 1800 + ["busy"] * 10 + ["saved"]
    assert cluster.results(decision("after", modules=first_half)) == ["saved"]
    cluster.stop_run()
    assert cluster.verifies(1)


def test_a_burst_that_fits_is_absorbed(cluster):
    t = now()
    cluster.submit(
        *(decision(f"k{n}", t + n * 50_000, 0, 40_000, send=0, modules=[n % 8]) for n in range(10_000))
    )
    assert len(cluster.check().records()) == 10_000


def test_a_trigger_whose_samples_are_about_to_be_overwritten_is_claimed_at_once(running):
    """No builder fetches them until the ring has turned over."""
    cluster = running(detector=Detector(buffer_s=1), settings={"admission.max_wait_s": 600})
    resume = cluster.pause(*cluster.names("builder"))
    start = now() + SECOND
    late = cluster.client([window("late", start, start + 400 * MS, modules="all", send=start + SECOND)])
    late.wait_for("accepted")
    time.sleep(3)
    assert not late.heard("saved")
    resume()
    assert len(cluster.check().records()) == 1


def test_of_ten_times_what_can_be_kept_that_much_is_saved(running):
    """Two clients flood while no builder runs, so the hold areas alone decide how many triggers fit."""
    room, window_ns = 50, 20 * MS
    settings = {"detector.hold_s": room * window_ns / SECOND, "admission.max_wait_s": 600}
    cluster = running(detector=Detector(sample_period_ns=window_ns // 64), settings=settings)
    for wave in range(2):
        resume = cluster.pause(*cluster.names("builder"))
        first = now() // window_ns - 5
        spans = [(n * window_ns, (n + 1) * window_ns) for n in range(first, first + 10 * room)]
        floods = [
            cluster.client(
                [
                    window(f"{wave}-{module}-{n}", *span, send=0, modules=[module])
                    for n, span in enumerate(spans)
                ]
            )
            for module in (0, 1)
        ]
        for flood in floods:
            eventually(
                lambda flood=flood: len(flood.heard("accepted", "refused")) == len(spans), "the answers"
            )
        modest = cluster.client([decision(f"modest-{wave}", modules=[2])])
        modest.wait_for("accepted")
        resume()
        for flood in floods:
            results = [outcome.result for outcome in flood.finish()]
            assert 0.9 * room <= results.count("saved") == len(spans) - results.count("busy") <= room
    cluster.check(refusals=["busy"])


def test_one_long_trigger_on_all_modules_leaves_the_rest_of_the_hold_to_small_ones(running):
    cluster = running(settings={"detector.hold_s": 6, "admission.max_wait_s": 600})
    start = now() + 100 * MS
    long = cluster.client([window("long", start, start + 5 * SECOND, send=0, modules="all")])
    long.wait_for("accepted")
    cluster.submit(*(decision(f"k{n}", start + n * 10 * MS, 0, 50_000, modules=[n % 8]) for n in range(600)))
    assert len(cluster.check().records()) == 601


def test_a_flood_gets_an_answer_for_every_line(running):
    cluster = running(settings={"detector.hold_s": 0.1, "admission.max_wait_s": 0.05})
    start = now() + SECOND
    floods = [
        [
            decision(f"{name}{n}", start + n * 500_000, 0, 300_000, send=0, random={"count": 2})
            for n in range(8000)
        ]
        for name in "ab"
    ]
    for flood in floods:
        cluster.client(flood)
    assert {outcome.result for outcome in cluster.check(refusals=["busy"]).outcomes()} <= {"saved", "busy"}
