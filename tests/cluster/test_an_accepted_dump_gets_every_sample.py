"""An accepted dump has every sample that its hosts could give it."""

import time

from checker.detector import SECOND, Detector
from checker.records import gaps
from harness.ahead import accept_ahead
from harness.awaited import awaited_alarm
from harness.blobs import packs
from harness.client import window
from harness.waiting import eventually, sleep_until, within

LONG_HOLD = {"detector.hold_s": 40}


def thin(buffer_s):
    return Detector(modules=2, links_per_module=1, channels=1, sample_period_ns=102_400, buffer_s=buffer_s)


def accept_dump(cluster, seconds):
    return accept_ahead(cluster, seconds * SECOND, modules="all", dump=True)


def gaps_in(cluster, client):
    (outcome,) = client.finish()
    assert outcome.result == "saved"
    (record,) = cluster.objects("get", "--run", *outcome.trigger, "--with-damaged", expect=None)
    return gaps(record)


def test_a_readout_process_may_be_out_across_the_end_of_the_window(running):
    cluster = running(detector=thin(3), settings=LONG_HOLD)
    pids = cluster.pids("readout-1")
    client, begin = accept_dump(cluster, 5)
    resume = cluster.fail("pause", "readout-1", pids=pids)
    sleep_until(begin + 6 * SECOND)
    eventually(lambda: client.heard("saved") or awaited_alarm(cluster), "the node to be given up")
    within(2 * cluster.detector.buffer_s, lambda: client.heard("saved"))
    resume()
    assert not gaps_in(cluster, client)


def test_a_link_process_may_pause_for_less_than_the_buffer(running):
    cluster = running(detector=thin(20))
    pids = cluster.pids("link-1")
    client, _ = accept_dump(cluster, 10)
    resume = cluster.fail("pause", "link-1", pids=pids)
    time.sleep(cluster.allow(8))
    resume()
    assert not gaps_in(cluster, client)


def test_a_dump_whose_partner_died_outlasts_the_loss_of_one_disk_after_down(running):
    cluster = running(detector=thin(4), readouts=1)
    client, begin = accept_dump(cluster, 5)
    copied = eventually(lambda: [h for p in packs(cluster, 1) if len(h := p.holders()) >= 2], "a copy")
    cluster.kill(max(copied[0]))  # The first copies are on storage-0.
    cluster.stop_run()
    cluster.down()
    client.process.kill()
    cluster.wipe("storage-0")
    cluster.up()
    retry = window(client.heard("accepted")[0]["key"], begin, begin + 5 * SECOND, modules="all", dump=True)
    assert not gaps_in(cluster, cluster.client([retry]))


def test_a_module_that_is_included_during_a_dump_is_in_the_rest_of_it(running):
    cluster = running(detector=thin(10))
    cluster.pluck("exclude", "--module", 1)
    client, begin = accept_dump(cluster, 5)
    cluster.pluck("include", "--module", 1)
    last_second = cluster.detector.samples_in(begin + 4 * SECOND, begin + 5 * SECOND)
    lacking = gaps_in(cluster, client)
    assert {gap.reason for gap in lacking} <= {"excluded"}
    assert not [gap for gap in lacking if gap.end > last_second.start]
