"""Links and hosts whose clocks are far off, or are set back: what is saved, and what the operator is told."""

import re
import statistics
import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.client import decision, window
from harness.clocks import HOUR, alarm, save, start_on_one_clock, start_with_skews, why_missing
from harness.layout import THREE_SERVERS
from harness.real_links import DETECTOR
from harness.waiting import eventually, now, sleep_until

TAI = 37 * SECOND


def link_clock(offset_s, start_s=0):
    return [{"kind": "clock_jump", "link": 3, "start_s": start_s, "length_s": 3600, "offset_s": offset_s}]


def missing_links(record):
    return sorted({gap.link for gap in gaps(record)})


def clock_faults(cluster):
    findings = cluster.objects("check", expect=None)
    return " ".join(f["text"] for f in findings if f["check"] == "clocks" and f["verdict"] == "fault")


@pytest.mark.parametrize("start_s", [0, 1])
def test_a_link_that_is_an_hour_behind_is_listed_as_missing_and_named(running, start_s):
    cluster = running(faults=link_clock(-3600, start_s))
    time.sleep(start_s)
    assert missing_links(save(cluster, decision("a", modules="all"), 4)) == [3]
    named = r"link 3 is (3599|3600)\.\d s behind"
    assert "no data" not in alarm(cluster, named)
    assert re.search(named, clock_faults(cluster))
    assert missing_links(save(cluster, decision("b", modules="all"), 1)) == [3]
    cause, text = why_missing(cluster, "b")
    assert cause == "wrong_clock" and re.search(r"(3599|3600)\.\d s behind", text)
    cluster.stop_run()


def test_a_late_link_loses_nothing_and_excluding_it_frees_those_that_wait(running):
    cluster = running(faults=link_clock(-6))
    assert save(cluster, decision("waited for", modules=[1]), 8)["complete"]
    alarm(cluster, r"link 3 is 6\.\d s behind")
    client = cluster.client()
    client.feed(decision("freed", modules=[1]))
    client.wait_for("accepted")
    cluster.pluck("exclude", "--link", 3)
    (outcome,) = client.finish()
    assert [(gap.link, gap.reason) for gap in gaps(cluster.record(outcome))] == [(3, "excluded")]
    assert outcome.wait < cluster.allow(3) * SECOND


def test_a_window_that_is_open_when_the_clocks_are_set_back_gets_its_record(configured):
    cluster = configured()
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    client = cluster.client(timeout=cluster.allow(8))
    client.feed(window("open", begin, begin + 4 * SECOND, send=begin))
    client.wait_for("accepted")
    sleep_until(begin + 1500 * MS)
    clock.set(-3600)
    record = cluster.record(*client.finish())
    assert {gap.reason for gap in gaps(record)} >= {"not_arrived"}
    assert any(fragment["spans"] for fragment in record["fragments"])
    cause, text = why_missing(cluster, "open")
    assert cause == "wrong_clock" and "set back" in text

    cluster.stop_run()
    cluster.start_run()
    assert save(cluster, decision("later", now() - HOUR - 20 * MS), 2)["complete"]


def test_links_that_would_repeat_timestamps_are_named_and_hold_nothing_up(configured):
    cluster = configured()
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    cluster.wait_until_healthy()
    cluster.start_run()
    time.sleep(6)
    clock.set(-5)
    alarm(cluster, r"set back, so links 0, 1, .* would repeat timestamps")
    assert save(cluster, decision("taken before", now() - 5 * SECOND, modules="all"), 2)["complete"]
    eventually(
        lambda: not any("set back" in text for text in cluster.status()["alarms"]), "the links to go on"
    )
    assert save(cluster, decision("taken after", now() - 4 * SECOND, modules="all"), 3)["complete"]


@pytest.mark.parametrize("seconds", [10, -3600])
def test_one_of_two_readout_hosts_with_a_wrong_clock_costs_only_its_own_links(configured, seconds):
    cluster = configured(detector=Detector(buffer_s=2))
    start_with_skews(cluster, {"link-1": seconds, "readout-1": seconds})
    time.sleep(0.5)
    assert save(cluster, decision("healthy", modules=[0, 3]), 2)["complete"]
    assert missing_links(save(cluster, decision("both", modules="all"), 2)) == list(range(8, 16))
    assert save(cluster, decision("its own time", now() + seconds * SECOND, send=now(), modules=[7]), 2)[
        "complete"
    ]
    assert "readout-1" in alarm(cluster, r"10\.\d s ahead" if seconds > 0 else r"(3599|3600)\.\d s behind")
    assert why_missing(cluster, "both")[0] == "wrong_clock"
    cluster.stop_run()


def test_links_on_tai_are_named_with_their_offset(running, hardware):
    cluster = running(detector=DETECTOR, settings={"links.source": "udp"})
    board, _ = hardware(cluster, TAI)
    assert "clock_offset_s = 37" in alarm(cluster, r"links 0, 1 is 3(7\.0|6\.9) s ahead")
    assert not any("no data" in text for text in cluster.status()["alarms"])
    assert "clock_offset_s = 37" in clock_faults(cluster)
    assert missing_links(save(cluster, decision("a"), 3)) == [0, 1]
    cause, text = why_missing(cluster, "a")
    # The log keeps the lead of one packet, and one that was sent or read late is less far ahead.
    logged_s = float(re.search(r"([\d.]+) s ahead", text)[1])
    assert cause == "wrong_clock" and 37 - cluster.allow(0.1) - board.longest_delay / SECOND <= logged_s <= 37


@pytest.mark.parametrize("source", ["udp", "simulated"])
def test_links_on_tai_work_with_a_clock_offset(running, hardware, source):
    cluster = running(detector=DETECTOR, settings={"links.source": source, "links.clock_offset_s": 37})
    if source == "udp":
        hardware(cluster, TAI)
    cluster.wait_until_healthy()
    (outcome,) = cluster.submit(decision("from the origin", 200 * MS, modules="all"), origin=None)
    record = cluster.record(outcome)
    assert record["complete"] and abs(record["begin"] - TAI - now()) < cluster.allow(5) * SECOND
    assert 0 < outcome.last["at"] - record["end"] < cluster.allow(2) * SECOND
    assert not [text for text in cluster.status()["alarms"] if "clock" in text]
    assert clock_faults(cluster) == ""
    if source == "simulated":
        cluster.stop_run()
        cluster.pluck("bench", "--rate", 200, "--seconds", 1)


def test_links_that_keep_their_own_time_lose_nothing_when_the_hosts_clocks_are_set_back(configured, hardware):
    cluster = configured(detector=DETECTOR, settings={"links.source": "udp"})
    clock = start_on_one_clock(cluster, ["link", "readout", "trigger"])
    hardware(cluster)
    cluster.wait_until_healthy()
    cluster.start_run()
    begin = now()
    client = cluster.client(timeout=cluster.allow(8))
    client.feed(window("open", begin, begin + 2 * SECOND, send=begin, modules="all"))
    client.wait_for("accepted")
    clock.set(-3600)
    assert cluster.record(*client.finish())["complete"]
    assert save(cluster, decision("later", modules="all"), 2)["complete"]
    alarm(cluster, r"set back, and is (3599|3600)\.\d s behind its links")


def test_only_the_leaders_server_is_cut_from_a_readout_host(running):
    hosts = {**THREE_SERVERS, "detector": ["readout-0", "monitor-0"], "other": ["readout-1"]}
    cluster = running(hosts=hosts, isolated=True, detector=Detector(buffer_s=3))
    leader = cluster.leader()
    with cluster.load() as load:
        cluster.network.split([cluster.layout.host_of(leader)], ["other"])
        load.run_for(6)
        client = cluster.client()
        client.feed(decision("announced", now() + 3 * SECOND, send=now(), modules=[7]))
        client.wait_for("accepted")
        assert not client.heard("saved")
        client.finish()
        assert cluster.leader() == leader
        alarm(cluster, f"{leader}: it reaches readout-1 only through a builder")
        cluster.network.heal()
        load.run_for(1)
    cluster.check()
    load.assert_longest_wait()


def test_a_new_leader_does_not_wait_again_for_a_readout_node_that_is_out(running):
    cluster = running(detector=Detector(buffer_s=6))
    cluster.kill("readout-1")
    assert missing_links(save(cluster, decision("first", modules=[7]), 9)) == [14, 15]
    cluster.kill(cluster.leader())
    assert missing_links(save(cluster, decision("second", modules=[7]), 3)) == [14, 15]


def test_striped_modules_are_as_quick_as_before_once_a_frozen_node_is_back(running):
    detector = Detector(modules=10, links_per_module=10, channels=1, sample_period_ns=200_000)
    cluster = running(detector=detector, readouts=10, settings={"cluster.layout": "striped"})

    def usual_wait(name):
        start = now() + 300 * MS
        lines = [decision(f"{name}-{n}", start + n * 23 * MS, modules=[n % 10]) for n in range(40)]
        return statistics.median(outcome.wait for outcome in cluster.submit(*lines))

    before = usual_wait("before")
    resume = cluster.pause("readout-3")
    client = cluster.client([decision("all", modules="all")])
    time.sleep(1.5)
    resume()
    client.finish()
    time.sleep(2.5)
    assert usual_wait("after") < 2 * before + 40 * MS
