"""`pluck explain` tells the fates of triggers apart."""

import time

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.reasons import causes, explain
from harness.waiting import eventually, now


def test_a_trigger_has_its_selection_timings_and_copies(cluster):
    hits = [{"link": 6, "t": now(), "charge": 5}, {"link": 14, "t": now(), "charge": -1}]
    sent = now()
    (outcome,) = cluster.submit(decision("a\x1b[2J", activity={"hits": hits, "neighbours": 1}))
    (found,) = cluster.objects("explain", "--run", 1, 1)
    assert found == explain(cluster, "a\x1b[2J")
    assert found["modules"] == [2, 3, 4] and "1 of 2 hits" in found["selection"]
    assert sent < found["accepted_at"] <= found["saved_at"] < outcome.last["at"]
    assert found["complete"] and found["missing"] == []
    assert {blob["holds"] for blob in found["blobs"]} == {"decision", "record", "samples"}
    assert all(len(set(blob["copies"])) == 2 for blob in found["blobs"])
    text = cluster.pluck("explain", 1).stdout
    assert "saved and complete" in text and "\x1b" not in text

    lost = found["blobs"][-1]["copies"][0]
    cluster.kill(lost)
    assert all(
        blob["copies"] and lost not in blob["copies"] for blob in explain(cluster, "a\x1b[2J")["blobs"]
    )


def test_a_late_trigger_and_a_slow_readout_node_are_told_apart(running):
    cluster = running(detector=Detector(buffer_s=2))
    cluster.pluck("exclude", "--link", 15)
    time.sleep(3.5)
    cluster.submit(window("late", now() - 3200 * MS, now() - SECOND))
    late = explain(cluster, "late")
    assert "late_trigger" in causes(late["delays"])
    # The ring may move on between one link and the next, and each then has a loss of its own.
    lost = sorted((link, loss["reason"], loss["cause"]) for loss in late["missing"] for link in loss["links"])
    assert lost == [(0, "overwritten", "late_trigger"), (1, "overwritten", "late_trigger")]

    resume = cluster.pause("readout-1")
    cluster.submit(decision("slow", now() + 500 * MS, send=now(), modules=[0, 7]))
    resume()
    slow = explain(cluster, "slow")
    assert "slow_readout" in causes(slow["delays"])
    assert {(*loss["links"], loss["cause"]) for loss in slow["missing"]} == {
        (14, "slow_readout"),
        (15, "excluded"),
    }
    assert "No answer came from readout-1" in cluster.pluck("explain", "--key", "slow").stdout


def test_a_trigger_that_waits_is_explained_before_and_after_it_is_saved(cluster):
    resume = cluster.pause("readout-1")
    client = cluster.client([decision("a", now() + 500 * MS, send=now(), modules=[7])])
    eventually(lambda: cluster.status()["accepted"] == 1, "the log to have it")
    waiting = explain(cluster, "a")
    assert waiting["saved_at"] is None and waiting["complete"] is None
    time.sleep(2)
    assert not client.heard("accepted")
    resume()
    client.finish()
    saved = explain(cluster, "a")
    assert saved["complete"] and saved["delays"][-1]["cause"] == "slow_fetch"
    assert all(words in saved["delays"][-1]["text"] for words in ("does not tell", "readout-1", "builder-0"))


def test_what_is_not_in_the_log_is_said_to_be_unknown(cluster):
    cluster.pluck("run", "pause")
    assert cluster.results(decision("a")) == ["paused"]
    assert "Refusals are not remembered" in cluster.pluck("explain", "--key", "a", expect=1).stderr
    assert "no trigger 5" in cluster.pluck("explain", 5, expect=1).stderr
    assert "no run 2" in cluster.pluck("explain", "--run", 2, 1, expect=1).stderr
    cluster.pluck("explain", expect=2)
    cluster.pluck("explain", 1, "--key", "a", expect=2)
