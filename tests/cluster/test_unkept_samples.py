"""A trigger's samples outlast stalls, and the deletion of the files that hold them."""

import time
from pathlib import Path

from checker.detector import MS, SECOND, Detector
from checker.records import check_record, gaps
from harness.boards import EXTERNAL, ring_writer, wait_for_samples
from harness.client import window
from harness.holds import accepted, wait_for_signposts
from harness.real_links import delete_rings
from harness.waiting import eventually, now, sleep_until

DETECTOR = Detector(modules=1, sample_period_ns=50_000, buffer_s=3)


def test_a_trigger_that_was_not_yet_told_accepted_keeps_its_samples_through_a_stall(running):
    cluster = running(detector=DETECTOR, readouts=1)
    pids = cluster.pids(*cluster.names("trigger", "builder"))
    restart = cluster.kill("readout-0")
    begin = now() + 2 * SECOND
    client = cluster.client([window("a", begin, begin + 100 * MS, send=0)])
    eventually(lambda: cluster.status()["accepted"] == 1, "the log to have it")
    end_stall = cluster.fail("pause", "triggers and builders", pids=pids)
    restart()
    sleep_until(begin + 2 * DETECTOR.buffer_ns)
    assert not client.heard("accepted")
    end_stall()
    (outcome,) = client.finish()
    assert outcome.result == "saved"
    record = cluster.record(outcome)
    check_record(record, DETECTOR)
    assert outcome.last["complete"] and gaps(record) == []


def hold_a_window(cluster):
    """Returns the function that ends the stall, and gives the record."""
    wait_for_samples(cluster)
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now() + SECOND
    client = accepted(cluster, begin, begin + 100 * MS)
    sleep_until(begin + 4 * SECOND)

    def finish():
        eventually(lambda: "readout-0" not in cluster.status()["not_answering"], "the readout node's return")
        end_stall()
        return cluster.record(*client.finish())

    return finish


def test_an_outside_source_keeps_deleted_rings_while_the_readout_process_is_dead(running, cleanup):
    cluster = running(detector=DETECTOR, readouts=1, settings=EXTERNAL)
    cleanup.enter_context(ring_writer(cluster.config, cluster.root / "writer.txt"))
    finish = hold_a_window(cluster)
    (readout,) = cluster.pids("readout-0")
    supervisor = int(Path(f"/proc/{readout}/stat").read_text().rsplit(")", 1)[1].split()[1])
    resume = cluster.fail("pause", "the supervisor, which would keep them too", pids=[supervisor])
    cluster.kill("readout-0")
    delete_rings(cluster)
    time.sleep(4)
    cluster.start("readout-0")
    eventually(lambda: "readout-0" not in cluster.status()["not_answering"], "the readout node's return")
    resume()
    assert gaps(finish()) == []


def test_an_outside_source_lets_go_of_claims_that_down_has_given_up(running, cleanup):
    cluster = running(detector=DETECTOR, readouts=1, settings=EXTERNAL)
    log = cluster.root / "writer.txt"
    cleanup.enter_context(ring_writer(cluster.config, log))
    wait_for_samples(cluster)
    cluster.pause(*cluster.names("builder"))
    accepted(cluster, now(), now() + 100 * MS)
    cluster.kill(*cluster.names("builder"))
    cluster.pluck("down", "--timeout", 0.2, "--force")
    time.sleep(1)
    assert not any(folder.exists() for folder in cluster.shared_memory)


def test_deleted_rings_outlast_the_end_of_both_their_processes(running):
    cluster = running(detector=DETECTOR, readouts=1)
    finish = hold_a_window(cluster)
    delete_rings(cluster)
    wait_for_signposts(cluster, cluster.pids("link-0", "readout-0"))
    time.sleep(2)
    cluster.kill("link-0", "readout-0")()
    assert gaps(finish()) == []
