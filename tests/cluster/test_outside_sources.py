"""Programs that write the rings themselves, and what befalls them."""

import base64
import fcntl
import itertools
import os
import select
import struct
import subprocess
import time

import pytest

from checker.detector import MS, SECOND, Detector
from checker.records import gaps
from harness.boards import EXTERNAL, FRAME, SLOW, ring_writer, wait_for_samples
from harness.client import decision, window
from harness.cluster import BINARY
from harness.holds import accepted
from harness.passes import save
from harness.waiting import eventually, now, sleep_until


def empty_pipe():
    return os.pipe()


def full_pipe():
    unread, errors = os.pipe()
    os.write(errors, bytes(fcntl.fcntl(errors, fcntl.F_GETPIPE_SZ)))
    return unread, errors


def nearly_full_terminal():
    """It says that it has room, but not for a line."""

    def fill(terminal, most):
        os.set_blocking(terminal, False)
        count = 0
        while count < most and select.select([], [terminal], [], 0.2)[1]:
            count += os.write(terminal, b"x")
        os.set_blocking(terminal, True)
        return count

    trial = os.openpty()
    room = fill(trial[1], 10**6)
    for end in trial:
        os.close(end)
    unread, errors = os.openpty()
    fill(errors, room - 1)
    return unread, errors


@pytest.mark.parametrize("make_stream", [empty_pipe, full_pipe, nearly_full_terminal])
def test_a_source_goes_on_while_its_errors_are_not_read(running, cleanup, make_stream):
    """What the ring library says on standard error must not keep a source from following the rings."""
    cluster = running(readouts=1, settings=EXTERNAL)
    unread, errors = make_stream()
    cleanup.callback(os.close, unread)
    cleanup.callback(os.close, errors)
    command = [BINARY.with_name("ring_writer"), cluster.config, "0"]
    source = cleanup.enter_context(subprocess.Popen(command, stderr=errors))
    cleanup.callback(source.kill)
    wait_for_samples(cluster)
    cluster.down()
    time.sleep(3)  # The library speaks after 2 s.
    cluster.up()
    cluster.start_run()
    time.sleep(cluster.allow(2))
    record = cluster.record(*cluster.submit(decision("after")))
    assert source.poll() is None
    assert gaps(record) == []


@pytest.mark.parametrize("logger_exits", [False, True])
def test_a_source_outlives_the_reader_of_its_errors(running, cleanup, logger_exits):
    """What the ring library says on standard error must not end the source that it runs in."""
    cluster = running(readouts=1, settings={"links.source": "external"})
    command = [BINARY.with_name("ring_writer"), cluster.config, "0"]
    source = cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
    cleanup.callback(source.kill)
    eventually(lambda: "readout-0" not in cluster.status()["not_ready"], "samples to flow")
    if logger_exits:
        source.stderr.close()
    client, begin = cluster.client(), now() + 5 * SECOND
    client.feed(window("announced", begin, begin + 50 * MS, send=now()))
    client.wait_for("accepted")

    start_again = cluster.kill("readout-0")
    time.sleep(3)  # The library speaks after 2 s. This is well within half the buffer.
    start_again()
    sleep_until(begin)

    record = cluster.record(*client.finish())
    assert (source.poll(), record["complete"]) == (None, True)


@pytest.mark.parametrize(
    "streams",
    [
        pytest.param("</dev/null >/dev/null 2>&1", id="null"),
        pytest.param("<&- >&- 2>&-", id="closed"),
    ],
)
def test_a_source_without_standard_streams_keeps_its_rings(running, cleanup, streams):
    """A source that was started with its standard streams closed must not get its notices into the rings."""
    cluster = running(readouts=1, settings={"links.source": "external"})
    command = ["sh", "-c", f'exec "$@" {streams}', "sh", BINARY.with_name("ring_writer"), cluster.config, "0"]
    cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
    eventually(lambda: "readout-0" not in cluster.status()["not_ready"], "samples to flow")
    time.sleep(0.5)
    resume_builders, client = cluster.pause(*cluster.names("builder")), cluster.client()
    client.feed(window("unsaved", now() - 100 * MS, now() - 50 * MS))
    client.wait_for("accepted")

    start_again = cluster.kill("readout-0")
    time.sleep(3)  # The library speaks after 2 s. This is well within half the buffer.
    start_again()
    resume_builders()

    record = cluster.record(*client.finish())
    assert record["complete"], (cluster.root / "readout-0.by-hand.log").read_text()


def test_a_source_keeps_claims_after_hold_s_has_changed(running, cleanup):
    """A source goes on across `down` and `up`, and must then still move claimed frames aside."""
    cluster = running(readouts=1, detector=Detector(buffer_s=3), settings={**EXTERNAL, "detector.hold_s": 2})
    cleanup.enter_context(ring_writer(cluster.config, cluster.root / "writer.txt"))
    wait_for_samples(cluster)
    cluster.down()
    cluster.reconfigure(settings={**EXTERNAL, "detector.hold_s": 3})
    cluster.up()
    cluster.start_run()
    wait_for_samples(cluster)
    time.sleep(1)

    readout = cluster.pids("readout-0")
    resume_builders = cluster.pause(*cluster.names("builder"))
    begin = now() + 500 * MS
    client = accepted(cluster, begin, begin + 50 * MS)
    resume_readout = cluster.fail("pause", "readout-0", pids=readout)
    time.sleep(5)
    resume_readout()
    time.sleep(1)
    resume_builders()
    assert gaps(cluster.record(*client.finish())) == []


def test_a_second_source_is_refused_also_while_the_cluster_is_down(running):
    cluster = running(detector=SLOW, settings=EXTERNAL)
    log = cluster.root / "writer.txt"
    with ring_writer(cluster.config, log) as first:
        wait_for_samples(cluster)
        cluster.down()
        eventually(lambda: "nobody reads" in log.read_text(), "the source to notice")
        with ring_writer(cluster.config, cluster.root / "second.txt") as second:
            eventually(lambda: first.poll() is not None or second.poll() is not None, "one source to end")
            assert (first.poll(), second.poll()) == (None, 1)
        cluster.up()
        wait_for_samples(cluster)


def test_an_outside_source_that_resumes_within_a_frame_loses_no_more(running, tmp_path):
    detector = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=10 * MS)
    frame = FRAME * detector.sample_period_ns
    cluster = running(detector=detector, readouts=1, settings=EXTERNAL)
    with ring_writer(cluster.config, tmp_path / "first"):
        wait_for_samples(cluster)
    begin = (now() // frame + 1) * frame
    sleep_until(begin + 30 * MS)
    with ring_writer(cluster.config, tmp_path / "second"):
        same_frame = save(cluster, "same", begin + frame - 100 * MS, begin + frame)
        assert save(cluster, "later", begin + 5 * frame, begin + 6 * frame)["complete"]
    assert same_frame["complete"]


def test_held_samples_are_the_links_own(running, cleanup):
    cluster = running(readouts=1, detector=Detector(buffer_s=3), settings=EXTERNAL)
    cleanup.callback(
        cleanup.enter_context(subprocess.Popen([BINARY.with_name("ring_writer"), cluster.config, "0"])).kill
    )
    wait_for_samples(cluster)
    time.sleep(1)
    readout = cluster.pids("readout-0")
    end_stall = cluster.pause(*cluster.names("builder"))
    begin = now() + 500 * MS
    times = {"first": (begin, begin + 100 * MS), "second": (begin + 100 * MS, begin + 150 * MS)}
    client = cluster.client([window(key, *span, send=0) for key, span in times.items()])
    client.wait_for("accepted", 2)
    resume = cluster.fail("pause", "readout-0", pids=readout)
    time.sleep(5)
    resume()
    time.sleep(1)
    end_stall()
    wrong = []
    for record in map(cluster.record, client.finish()):
        for span in (span for fragment in record["fragments"] for span in fragment["spans"]):
            if struct.unpack_from("<H", base64.b64decode(span["samples"]))[0] != span["first"] % 4096:
                wrong.append((record["key"], record["complete"]))
    assert not wrong


def test_sources_take_turns_within_a_frame(running):
    """Outside sources that are killed and follow one another within a frame leave no wrong sample."""
    detector = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=10 * MS, buffer_s=3)
    cluster = running(detector=detector, readouts=1, settings=EXTERNAL)

    def with_source(work):
        with subprocess.Popen([BINARY.with_name("ring_writer"), cluster.config, "0"]) as source:
            try:
                work()
                assert source.poll() is None
            finally:
                source.kill()

    with_source(lambda: wait_for_samples(cluster))
    with_source(lambda: time.sleep(0.2))
    begin = now() + 500 * MS
    spans = [(begin + i * 1000 * MS, begin + (i + 1) * 1000 * MS) for i in range(8)]
    client = cluster.client([window(f"{span[0]}", *span, send=0) for span in spans])
    for turn in itertools.takewhile(lambda _: now() < spans[-2][0], itertools.count()):
        with_source(lambda: time.sleep(0.15))
        time.sleep(0.02)
        if turn == 12:
            restart = cluster.kill("readout-0")
            restart()

    events = []
    with_source(lambda: events.extend(client.finish()))

    checked = 0
    for record in map(cluster.record, events):
        for span in (span for fragment in record["fragments"] for span in fragment["spans"]):
            values = [value for (value,) in struct.iter_unpack("<H", base64.b64decode(span["samples"]))]
            assert values == [(span["first"] + i) % 4096 for i in range(len(values))]
            checked += len(values)
    assert checked > 0
