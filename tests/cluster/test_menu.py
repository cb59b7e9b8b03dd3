"""Prescales, counts by type, and the room that a noisy type leaves to others."""

import json

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.waiting import eventually, now
from harness.web import Site

NEVER = 1_000_000_000
# Nothing in these tests is ever too late.
PATIENT = Detector(modules=2, links_per_module=1, channels=1, sample_period_ns=100_000, buffer_s=300)


def menu(**prescales):
    """No stall of the machine makes the backlog full."""
    return {"admission.max_wait_s": 300} | {f"admission.prescales.{name}": n for name, n in prescales.items()}


def apply(cluster, **prescales):
    cluster.reconfigure(settings=menu(**prescales))
    return cluster.pluck("apply")


def typed(name, count):
    t = now()
    return [decision(f"{name}-{n}", t, type=name) for n in range(count)]


def test_apply_changes_a_prescale_within_the_run_and_restarts_nothing(running):
    cluster = running(detector=PATIENT, settings=menu())
    pids = cluster.pids(*cluster.names("trigger", "monitor"))
    early = typed("noisy", 10)
    assert cluster.results(*early) == ["saved"] * 10

    assert "admission.prescales.noisy: none -> 4" in apply(cluster, noisy=4).stdout
    later = typed("noisy", 400)
    results = cluster.results(*later)
    taken = results.count("saved")
    assert 40 < taken < 160 and results.count("prescaled") == 400 - taken
    assert cluster.results(*later, *early) == results + ["saved"] * 10
    assert cluster.pids(*cluster.names("trigger", "monitor")) == pids

    apply(cluster)
    assert cluster.results(*typed("noisy", 10)) == ["saved"] * 10
    assert cluster.status()["refused"] == 0
    cluster.stop_run()
    (livetime,) = cluster.objects("livetime")
    spells = [(spell["type"], spell["prescale"], spell["first_trigger"]) for spell in livetime["prescales"]]
    assert spells == [("noisy", 1, 1), ("noisy", 4, 11), ("noisy", 1, 11 + taken)]
    assert sum(spell["end"] - spell["begin"] for spell in livetime["prescales"]) == livetime["length"]
    assert "from trigger" in cluster.pluck("livetime").stdout


def test_status_the_metrics_and_the_page_count_by_type(running, browser):
    cluster = running(detector=PATIENT, settings=menu(noisy=NEVER))
    site = Site(cluster)
    browser.get(site.url)
    odd = 'an "odd" <b>é'

    def counts_of_one_leader():
        """They start again with each leader."""
        before = cluster.status()
        old = decision("old", now() - 3600 * SECOND, type="beam")
        results = cluster.results(*typed("noisy", 3), *typed("beam", 2), *typed(odd, 1), old)
        assert results == ["prescaled"] * 3 + ["saved"] * 3 + ["too_late"]
        after = cluster.status()
        is_heard = before["types"] is not None and after["types"] is not None
        return is_heard and before["epoch"] == after["epoch"] and (before, after)

    def table(status):
        names = ("accepted", "refused", "prescaled")
        return {(each["type"], name): each[name] for each in status["types"] for name in names}

    before, after = map(table, eventually(counts_of_one_leader, "a leader that stays"))
    grown = {key: count - before.get(key, 0) for key, count in after.items() if count != before.get(key, 0)}
    assert grown == {
        ("noisy", "prescaled"): 3,
        ("beam", "accepted"): 2,
        ("beam", "refused"): 1,
        (odd, "accepted"): 1,
    }
    eventually(lambda: f"one in {NEVER} is taken" in cluster.pluck("status").stdout, "the text")
    eventually(lambda: site.metrics().get('pluck_prescale{type="noisy"}') == NEVER, "the metric")
    assert 'pluck_decisions_total{type="noisy",outcome="prescaled"}' in site.request("/metrics")[1]
    browser.wait_for("#menu", "noisy")


def test_python_hears_prescaled(running, pluck):
    cluster = running(detector=PATIENT, settings=menu(noisy=NEVER))
    (outcome,) = pluck.Cluster(cluster.config).submit([pluck.Decision("a", now(), 1, 1, [0], "noisy")])
    assert (outcome.state, outcome.reason) == ("refused", "prescaled")


def test_a_noisy_type_leaves_a_share_and_a_dump_their_room(running):
    """Each noisy trigger has 320 kB, each of the beam 64 kB, and the dump 3.2 MB."""
    settings = {
        "cluster.storage_quota_bytes": 16 << 20,
        "admission.shares.beam": 0.3,
        "admission.dump_s": 5,
    }
    detector = Detector(modules=2, links_per_module=1, channels=16, sample_period_ns=100_000, buffer_s=300)
    cluster = running(detector=detector, settings=settings)

    def send(name, length):
        """It shares no sample, since the one before has ended."""
        t = now()
        (outcome,) = cluster.submit(window(str(t), t, t + length, modules="all", type=name))
        return outcome.last.get("detail", outcome.result)

    eventually(lambda: send("noisy", 500 * MS).startswith("storage "), "the disks to fill", every=0)
    for _ in range(5):
        eventually(lambda: (answer := send("beam", 100 * MS)) == "saved" or never_for_room(answer), "room")

    done = cluster.pluck("dump", "--before", 0, "--after", 20, expect=1)
    assert "s on these modules would fit now" in json.loads(done.stdout.splitlines()[-1])["detail"]
    cluster.pluck("dump", "--before", 4, "--after", 1)


def never_for_room(answer):
    """A machine that stalls may refuse anything for a moment."""
    assert not answer.startswith("storage "), answer
