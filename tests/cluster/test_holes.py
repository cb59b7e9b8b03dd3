"""Every copy of a log page or of a pack is lost. That costs only what it held, and the loss is named."""

import time

import pytest

from checker.detector import Detector
from harness import blobs
from harness.client import decision
from harness.cluster import json_lines
from harness.exports import comparable, exported, manifest
from harness.holes import cold_start_without, end_run, feed, partly, release, save, take_run
from harness.waiting import eventually
from harness.web import Site


def results(cluster, *lines):
    return [outcome.result for outcome in cluster.submit(*lines, timeout=60)]


def loss_alarm(cluster):
    status = cluster.status()
    return "data_lost" in status["alarm_kinds"] and " ".join(status["alarms"])


def test_a_lost_page_costs_only_its_own_record(cluster, pluck):
    take_run(cluster, 3, "earlier")
    cluster.start_run()
    lines = take_run(cluster, 6)
    earlier, whole = cluster.read_run(1), cluster.read_run(2)
    lost = blobs.page_with(cluster, "key-004")
    cold_start_without(cluster, lost)

    assert f"log page {lost.page}" in eventually(lambda: loss_alarm(cluster), "the alarm")
    assert cluster.read_run(1) == earlier
    for command, before in (
        (["list"], whole.listed),
        (["get", "1-6"], whole.records),
        (["replay"], whole.replayed),
    ):
        given, named = partly(cluster, *command, "--run", 2)
        assert given == before[:3] + before[4:] and f"record 4; log page {lost.page}" in named
    assert cluster.objects("get", "--run", 2, "5-6") == whole.records[4:]
    assert "record 4" in partly(cluster, "explain", "--run", 2, 4)[1]
    assert partly(cluster, "verify", "--run", 2)[0][0]["lost"]["records"] == [[4, 4]]
    assert partly(cluster, "export", "--run", 2, "a")[0][0]["lost"]["records"] == [[4, 4]]
    assert exported(cluster.root / "a", 2) == comparable(whole.records[:3] + whole.records[4:])

    triggers = []
    with pytest.raises(pluck.PluckError, match="record 4"):
        triggers.extend(each.record.trigger for each in pluck.Cluster(cluster.config).waveforms(2))
    assert triggers == [1, 2, 3, 5, 6]
    found = Site(cluster).get("records", run=2)
    assert [record["trigger"] for record in found["records"]] == [6, 5, 3, 2, 1] and "record 4" in found[
        "lost"
    ]

    assert cluster.start_run() == 3
    assert results(cluster, *lines, decision("new")) == 3 * ["saved"] + ["unknown"] + 3 * ["saved"]
    again = pluck.Decision(*(lines[3][name] for name in ("key", "t", "before", "after", "modules")))
    (outcome,) = pluck.Cluster(cluster.config).submit([again])
    assert outcome.state == "unknown" and "lost" in outcome.detail
    cluster.stop_run()
    assert [record["key"] for record in cluster.objects("list", "--run", 3)] == ["new"]


def test_a_trigger_whose_record_was_in_a_lost_page_is_never_recorded_again(cluster):
    client = cluster.client()
    lines = [save(client, 1)]
    resume = cluster.pause(*cluster.names("builder"))  # So the decision's page commits without the record.
    lines.append(feed(client, 2))
    client.wait_for("accepted", 2)
    assert len(client.heard("saved")) == 1
    resume()
    client.wait_for("saved", 2)
    lines.append(save(client, 3))
    end_run(cluster, client)
    pages = blobs.pages(cluster)
    accepted, next_accepted = (blobs.page_with(cluster, key).page for key in ("key-002", "key-003"))
    assert next_accepted > accepted + 1
    cold_start_without(cluster, *(pages[number] for number in range(accepted + 1, next_accepted)))
    cluster.start_run()
    listed, named = partly(cluster, "list", "--run", 1)
    assert [record["trigger"] for record in listed] == [1, 3] and "record 2" in named
    assert partly(cluster, "explain", "--run", 1, 2)[0][0]["lost"]
    assert [selection["trigger"] for selection in cluster.objects("replay", "--run", 1)] == [1, 2, 3]
    assert results(cluster, *lines) == ["saved", "unknown", "saved"]
    cluster.stop_run()
    assert cluster.objects("list", "--run", 2) == []

    cluster.pluck("export", "--run", 1, "a", expect=1)
    assert "--accept-losses" in release(cluster, expect=1).stderr
    release(cluster, "--accept-losses")


def test_the_pages_that_only_a_lost_one_named_are_found(cluster):
    """Page 64 has the catalog of all before it, page 56 a part of that, and page 3 the run's settings."""
    take_run(cluster, 70)  # Each trigger has at least one page, so page 64 is not the last.
    whole = cluster.read_run(1)
    pages = blobs.pages(cluster)
    lost = [pages[number] for number in (3, 56, 63, 64)]
    cold_start_without(cluster, *lost)
    done = cluster.pluck("get", "--run", 1, "1-70", "--json", expect=None)
    given = json_lines(done)
    assert len(given) >= 66 and all(record in whole.records for record in given)
    assert (done.returncode == 0) == (len(given) == 70)
    assert "log pages 3, " in partly(cluster, "livetime", "--run", 1)[1]
    report = partly(cluster, "verify", "--run", 1)[0][0]
    assert report["lost"]["log_pages"] == [[3, 3], [56, 56], [63, 64]] and not report["lost"]["settings"]
    named = [number for first, last in report["lost"]["records"] for number in range(first, last + 1)]
    assert sorted(named + [record["trigger"] for record in given]) == list(range(1, 71))


def test_a_run_whose_end_and_whose_head_are_lost_can_be_exported(cluster):
    take_run(cluster, 3)
    whole = cluster.read_run(1)
    pages = blobs.pages(cluster)
    pages[max(pages)].destroy()
    assert cluster.objects("get", "--run", 1, "1-3") == whole.records
    assert partly(cluster, "export", "--run", 1, "a")[0][0]["finished"]
    assert exported(cluster.root / "a") == comparable(whole.records)
    assert not partly(cluster, "livetime", "--run", 1)[0][0]["open"]


@pytest.mark.parametrize("found_by", ["scrub", "export"])
def test_a_lost_pack_costs_only_its_own_samples(cluster, pluck, found_by):
    client, names = cluster.client(), {}
    for each in range(1, 6):
        save(client, each)
        names[each] = {pack.name for pack in blobs.packs(cluster, 1)}
    end_run(cluster, client)
    whole = cluster.read_run(1)
    cluster.pluck("export", "--run", 1, "early")
    number = 3
    for pack in blobs.packs(cluster, 1):  # A job that was done twice leaves a pack that no record names.
        if pack.name in names[number] - names[number - 1]:
            pack.destroy()
    if found_by == "scrub":
        assert "1 pack of run 1" in eventually(lambda: loss_alarm(cluster), "the alarm")

    ((summary,), named) = partly(cluster, "export", "--run", 1, "a")
    assert summary["lost"]["samples_of_records"] == [[number, number]]
    assert f"samples of record {number}" in named and manifest(cluster.root / "a")["lost"] == summary["lost"]
    intact = [record for record in whole.records if record["trigger"] != number]
    assert partly(cluster, "get", "--run", 1, "1-5")[0] == intact
    rescued, _ = partly(cluster, "get", "--run", 1, "1-5", "--with-damaged")
    assert exported(cluster.root / "a") == comparable(rescued)
    damaged = rescued.pop(number - 1)
    assert rescued == intact and not damaged["complete"]
    assert {gap["reason"] for fragment in damaged["fragments"] for gap in fragment["missing"]} == {"lost"}
    assert partly(cluster, "verify", "--run", 1)[0][0]["lost"] == summary["lost"]
    eventually(lambda: loss_alarm(cluster), "the alarm")
    listed = cluster.objects("list", "--run", 1)
    assert not listed.pop(number - 1)["complete"]
    assert listed == [record for record in whole.listed if record["trigger"] != number]
    assert partly(cluster, "explain", "--run", 1, number)[0][0]["missing"][0]["reason"] == "lost"
    picture = Site(cluster).get("picture", run=1, trigger=number)
    assert [gap["reason"] for gap in picture["missing"]["listed"]] == ["lost"]
    reasons = []
    with pytest.raises(pluck.PluckError, match=f"samples of record {number}"):
        for each in pluck.Cluster(cluster.config).waveforms(1):
            reasons.append({gap.reason for gap in each.record.missing})
    assert reasons == [{"lost"} if each == number else set() for each in range(1, 6)]

    eventually(lambda: loss_alarm(cluster), "the alarm")
    assert "--accept-losses" in release(cluster, expect=1).stderr
    arguments = ["release", "--run", 1, "early", "a", "--same-filesystem", "--dry-run"]
    cluster.pluck(*arguments, expect=1)
    cluster.pluck(*arguments, "--accept-losses")
    release(cluster, "--accept-losses")
    eventually(lambda: not loss_alarm(cluster), "the alarm to clear")


def test_packs_that_vanish_while_the_cluster_is_down_raise_an_alarm_until_they_are_back(cluster):
    take_run(cluster, 5)
    cluster.down()
    files = {file: file.read_bytes() for pack in blobs.packs(cluster, 1) for file, _ in pack.places}
    for file in files:
        file.unlink()
    cluster.up()
    assert "5 packs of run 1" in eventually(lambda: loss_alarm(cluster), "the alarm")
    assert partly(cluster, "export", "--run", 1, "a")[0][0]["lost"]["samples_of_records"] == [[1, 5]]

    recover = cluster.kill(*cluster.names("storage"))
    for file, data in files.items():
        file.write_bytes(data)
    recover()
    eventually(lambda: not loss_alarm(cluster), "the alarm to clear")
    assert "is not that of the stored run" in release(cluster, "--accept-losses", expect=1).stderr
    assert "new folder" in release(cluster, expect=1).stderr
    assert "lost" not in cluster.objects("export", "--run", 1, "a")[0]
    assert exported(cluster.root / "a") == comparable(cluster.read_run(1).records)
    release(cluster, "--dry-run")
    cluster.check()


def test_a_page_that_is_out_of_reach_is_no_hole_and_holds_up_only_its_own_retry(running):
    """The one node that still has the page is frozen."""
    cluster = running(detector=Detector(buffer_s=3))
    lines = take_run(cluster, 4)
    # Every eighth page has the catalog of those before it, so their retries need it too.
    candidates = (blobs.page_with(cluster, line["key"]) for line in lines[1:])
    page = next(each for each in candidates if each.page % 8 != 0)
    holder = next(
        name for name in cluster.names("storage") if cluster.folder(name) in page.places[0][0].parents
    )
    page.places = [place for place in page.places if cluster.folder(holder) not in place[0].parents]
    time.sleep(cluster.detector.buffer_s + 2)  # The leader forgets the keys.
    resume = cluster.pause(holder)
    page.destroy()
    waiting = cluster.client(lines)
    waiting.wait_for("saved", 3)
    began = time.monotonic()
    assert results(cluster, lines[0], decision("old and new", lines[0]["t"] - 10**9)) == ["saved", "no_run"]
    assert time.monotonic() - began < cluster.allow(2)
    time.sleep(6)
    assert len(waiting.heard("saved", "unknown", "refused")) == 3 and not loss_alarm(cluster)
    resume()
    assert [outcome.result for outcome in waiting.finish()] == 4 * ["saved"]
