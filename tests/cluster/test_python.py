"""The Python package, against a real cluster."""

import _thread
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from checker.detector import MS, SECOND, US, Detector
from harness.library import assert_exact, run_script
from harness.waiting import PATIENCE_S, eventually, now


def recent(pluck, key, modules=(0,), **rest):
    return pluck.Decision(key, now() - 20 * MS, 100 * US, 400 * US, modules, **rest)


def test_runs_decisions_and_records(configured, pluck):
    cluster = configured()
    cluster.up()
    daq = pluck.Cluster(cluster.config)
    assert daq.submit([recent(pluck, "early")])[0].reason == "no_run"
    run = daq.start_run()
    with pytest.raises(pluck.PluckError, match="is open"):
        daq.start_run()
    hits = pluck.Activity([pluck.Hit(link=6, t=now(), charge=1)], neighbours=1)
    selectors = [np.array([5, 2]), "all", pluck.Sequential(2), hits, pluck.Random(3), [99]]
    decisions = [recent(pluck, f"ключ{n}", each, type="beam" * (n == 1)) for n, each in enumerate(selectors)]
    *saved, invalid = daq.submit(decisions)
    assert [(o.state, o.run, o.trigger, o.complete) for o in saved] == [
        ("saved", run, n, True) for n in range(1, 6)
    ]
    assert (invalid.decision, invalid.reason) == (decisions[-1], "invalid") and "99" in invalid.detail
    assert daq.submit(decisions[:5]) == saved

    records = list(daq.records(run))
    assert [r.modules for r in records[:4]] == [(2, 5), tuple(range(8)), (0, 1), (2, 3, 4)]
    assert [(r.key, r.begin, r.end, list(r.modules)) for r in records] == [
        (r["key"], r["begin"], r["end"], r["modules"]) for r in cluster.objects("list", "--run", run)
    ]
    for filters, wanted in [
        ({"triggers": [4, 2, 77]}, [2, 4]),
        ({"triggers": range(4, 10**12)}, [4, 5]),
        ({"triggers": []}, []),
        ({"modules": []}, []),
        ({"modules": [0], "triggers": range(5)}, [2, 3]),
        ({"type": "beam"}, [2]),
        ({"key": "ключ2"}, [3]),
        ({"begin": records[-1].end}, []),
        ({"end": records[0].begin + 1}, [1]),
    ]:
        assert [r.trigger for r in daq.records(run, pluck.Query(**filters))] == wanted, filters
    daq.pause_run()
    assert daq.submit([recent(pluck, "paused")])[0].reason == "paused"
    daq.resume_run()
    assert daq.roll_run() == run + 1
    daq.stop_run()
    assert daq.run_state() == pluck.RunState(run + 1, "stopped", 0, 0, 0)


def test_waveforms_are_exact_and_their_gaps_masked(running, pluck):
    drops = {"kind": "drop", "link": 3, "length_s": 0.02, "every_s": 0.1}
    cluster = running(faults=[drops], detector=Detector(channels=128), settings={"detector.hold_s": 2})
    daq, period = pluck.Cluster(cluster.config), cluster.detector.sample_period_ns
    t = now() // period * period
    daq.submit(
        [
            pluck.Decision("gaps", t, 0, 250 * MS, [1, 6]),
            pluck.Decision("no sample", t + 1, 0, 1, [2]),
            pluck.Decision("read in slices", t, 0, SECOND, [0, 1]),
            recent(pluck, "small", "all"),
        ]
    )
    gaps, empty, long, small = daq.waveforms(1)
    assert {(gap.link, gap.reason) for gap in gaps.record.missing} == {(3, "link_gap")}
    assert 0 < gaps[3].count() < gaps[2].count() == gaps[2].size and empty.array.shape == (2, 0, 128)
    for waveforms in (gaps, empty, long, small):
        assert_exact(waveforms, cluster.detector)


def test_a_follower_sees_each_record_once_through_a_takeover(cluster, pluck):
    daq = pluck.Cluster(cluster.config)

    def feed(submitter, name):
        batches = []
        for n in range(50):
            batches.append(submitter.send([recent(pluck, f"{name}{n}", [n % 8])]))
            time.sleep(0.02)
        return [outcome for batch in batches for outcome in batch.wait(PATIENCE_S)]

    with ThreadPoolExecutor() as pool:
        followed = pool.submit(lambda: list(daq.waveforms(1, follow=True)))
        with daq.submitter() as submitter:
            feeders = [pool.submit(feed, submitter, name) for name in "abc"]
            cluster.kill(cluster.leader())
            outcomes = [outcome for feeder in feeders for outcome in feeder.result()]
        daq.stop_run()
    assert [w.record.trigger for w in followed.result()] == list(range(1, 151))
    assert {w.record.key: w.record.trigger for w in followed.result()} == {
        o.decision.key: o.trigger for o in outcomes
    }
    for waveforms in followed.result():
        assert_exact(waveforms, cluster.detector)


def test_the_busy_state_follows_a_hot_module_a_pause_and_a_lost_leader(running, pluck):
    cluster = running(settings={"detector.hold_s": 1, "admission.max_wait_s": 600})
    daq = pluck.Cluster(cluster.config)
    states = daq.watch_busy()

    def until(condition):
        timer = threading.Timer(PATIENCE_S, _thread.interrupt_main)
        timer.start()
        state = next(filter(condition, states))
        timer.cancel()
        return state

    assert not next(states).is_busy(0)
    resume = cluster.pause(*cluster.names("builder"))
    with daq.submitter() as submitter:
        start = now()
        hot = submitter.send(
            pluck.Decision(f"hot{n}", start + n * 50 * MS, 0, 50 * MS, [3]) for n in range(40)
        )
        assert {o.reason or o.state for o in hot.wait(until="accepted")} == {
            "accepted",
            "busy",
        } and not hot.done()
        state = until(lambda state: state.modules)
        assert state.modules == {3} and state.is_busy(3) and not state.is_busy(2)
        resume()
    until(lambda state: not state.is_busy(3))
    daq.pause_run()
    assert until(lambda state: state.phase == "paused").is_busy(0)
    cluster.pause(*cluster.names("trigger"))
    until(lambda state: state.everywhere == "leaderless")


def test_ctrl_c_ends_any_wait_and_the_cluster_is_still_usable(cluster, pluck):
    """The interrupt comes from another Python thread, which can run only if the wait lets it."""
    daq = pluck.Cluster(cluster.config)
    states = daq.watch_busy()
    next(states)
    ahead = [pluck.Decision("ahead", now() + 9 * SECOND, 0, US, [0])]
    assert daq.submit(ahead, timeout=0.1)[0].state in ("unknown", "accepted")
    for wait in (
        lambda: next(states),
        lambda: daq.submit(ahead),
        lambda: next(daq.records(1, follow=True)),
        daq.stop_run,
    ):
        began = time.monotonic()
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.2, _thread.interrupt_main).start()
            wait()
        assert time.monotonic() - began < cluster.allow(1.5)
    assert daq.run_state().accepted == 1


def test_a_script_ends_cleanly_while_daemon_threads_wait(cluster):
    script = """if True:
        import pluck, threading, time
        daq = pluck.Cluster()
        for stream in [daq.watch_busy() for _ in range(8)] + [daq.records(1, follow=True) for _ in range(8)]:
            threading.Thread(target=list, args=[stream], daemon=True).start()
            time.sleep(0.01)
    """
    assert run_script(cluster, script) == (0, b"", b"")


def test_a_fork_needs_its_own_session_and_leaves_its_parent_s_alone(cluster):
    script = """if True:
        import os, pluck, sys, time
        daq = pluck.Cluster()
        def decisions(key):
            return [pluck.Decision(key, time.time_ns(), 1000, 0, [0])]
        submitter, follower = daq.submitter(), daq.records(1, follow=True)
        if os.fork() == 0:
            for use in (lambda: submitter.send(decisions("lost")).wait(), lambda: next(follower)):
                try:
                    use()
                except pluck.PluckError as error:
                    assert "after a fork" in str(error)
                else:
                    sys.exit("no error")
            daq.submit(decisions("child"))
            sys.exit()
        assert os.wait()[1] == 0
        submitter.send(decisions("parent")).wait()
        print(next(follower).key, next(follower).key)
    """
    assert run_script(cluster, script) == (0, b"child parent\n", b"")


def test_mistakes_are_named(cluster, pluck):
    daq, good = pluck.Cluster(cluster.config), recent(pluck, "good")
    for error, message, bad in [
        (TypeError, "t must be an integer, not float", good._replace(t=time.time())),
        (TypeError, "key must be a str", good._replace(key=7)),
        (TypeError, "modules must be a list, not str", good._replace(modules="some")),
        (TypeError, "modules must be a list, not bytes", good._replace(modules=b"all")),
        (TypeError, "a module must be an integer, not bool", good._replace(modules=[False, True])),
        (TypeError, "a module must be an integer, not numpy.bool", good._replace(modules=np.arange(4) > 1)),
        (TypeError, "pluck.Decision, not dict", good._asdict()),
        (pluck.BadInput, "a module must be from 0", good._replace(modules=[-1])),
        (pluck.BadInput, "t must be from", good._replace(t=2**63)),
        (pluck.BadInput, "modules has more than", good._replace(modules=range(10**9))),
    ]:
        with pytest.raises(error, match=message):
            daq.submit([good, bad])
    with pytest.raises(pluck.BadInput, match="timeout"):
        daq.submit([good], timeout=float("nan"))
    assert daq.run_state().accepted == 0
    with pytest.raises(pluck.PluckError, match="run 7"):
        daq.records(7)
    with pytest.raises(pluck.BadInput, match="absent.toml"):
        pluck.Cluster(cluster.root / "absent.toml")
    shutil.rmtree(cluster.root / "state" / "credentials")
    cluster.pluck("credentials")
    for call in (daq.run_state, daq.submitter):
        with pytest.raises(pluck.PluckError, match="its credentials differ"):
            call()
    cluster.kill_everything()
    with pytest.raises(pluck.PluckError, match="is the cluster up"):
        pluck.Cluster(cluster.config, patience=0.2).submit([good])


def test_an_iterable_is_opened_once_and_its_errors_pass(cluster, pluck):
    class Queue:
        def __init__(self, *items):
            self.items = items

        def __iter__(self):
            taken, self.items = self.items, ()
            return iter(taken)

    class Unreadable:
        def __iter__(self):
            raise FileNotFoundError

    client = pluck.Cluster(cluster.config)
    client.submit([recent(pluck, "a"), recent(pluck, "b")])
    assert [record.key for record in client.records(1, pluck.Query(triggers=Queue(2)))] == ["b"]
    with pytest.raises(FileNotFoundError):
        client.records(1, pluck.Query(triggers=Unreadable()))
    with pytest.raises(TypeError, match="triggers must be a list, not int"):
        client.records(1, pluck.Query(triggers=2))


def test_the_history_has_each_stop_that_found_no_open_run_once(cluster, pluck):
    def needless_stops():
        return sum(
            entry["times"] for entry in cluster.objects("history") if "nothing changed" in entry["text"]
        )

    client = pluck.Cluster(cluster.config)
    client.stop_run()
    assert needless_stops() == 0
    client.stop_run()
    assert eventually(needless_stops, "the library's entry") == 1
    cluster.pluck("run", "stop")
    assert eventually(lambda: needless_stops() - 1, "the command's entry") == 1
