"""A complete record has the first pass of the clock over its window, from the link's first sender."""

import dataclasses
import shutil
import struct
import time

from checker.detector import MS, SECOND
from harness import processes
from harness.boards import FRAME, UDP, Board, packet
from harness.client import window
from harness.clocks import SettableClock
from harness.passes import ONE_LINK, Link, Source, save, values_in
from harness.real_links import wait_for_a_complete_record
from harness.waiting import now, sleep_until

DETECTOR = dataclasses.replace(ONE_LINK, buffer_s=20)


def frame_of(value, first, link=0):
    return packet(link, first, payload=struct.pack("<H", value) * FRAME)


class FirstHost:
    """Starts the cluster. Link 0 and its readout host have a clock of their own, and the value 1."""

    NODES = "link-0", "readout-0"

    def __init__(self, cluster, cleanup):
        self._cluster, self._clock = cluster, SettableClock(cluster)
        cluster.start(*(name for name in cluster.nodes() if name not in self.NODES))
        self.boot()
        self._link = Link(cluster, cleanup)

    def boot(self):
        self._cluster.start(*self.NODES, env=self._clock.env)

    def switch_off(self):
        (memory,) = processes.shared_memory_folders(self._cluster.pids(*self.NODES))
        self._cluster.kill(*self.NODES)
        shutil.rmtree(memory / "rings" / "0")

    def go_back_to(self, moment):
        """The second pass has the value 2. Returns the length of the step."""
        step = now() - moment
        self._clock.set(-step / SECOND)
        self._link.source = Source(2, offset=-step)
        return step


def start_run(cluster):
    cluster.wait_until_healthy()
    cluster.start_run()
    wait_for_a_complete_record(cluster)


def test_no_complete_record_is_spliced_from_before_and_after_a_reboot(configured, cleanup):
    cluster = configured(detector=dataclasses.replace(DETECTOR, modules=3), readouts=3, settings=UDP)
    host = FirstHost(cluster, cleanup)
    lossy = cleanup.enter_context(Board(cluster, lambda first: [frame_of(1, first, 1)], readout=1))
    cleanup.enter_context(Board(cluster, lambda first: [frame_of(1, first, 2)], readout=2))
    start_run(cluster)
    lossy.packets = lambda first: [frame_of(1, first, 1)] * (first // FRAME % 4 != 0)
    begin = now() + 4 * SECOND  # The step must not reach back to a complete record.
    save(cluster, "incomplete", begin, begin + 100 * MS, modules=[0, 1])
    host.switch_off()
    step = host.go_back_to(begin - 3 * SECOND)
    host.boot()
    sleep_until(begin + step + 500 * MS)
    record = save(cluster, "wider", begin - 100 * MS, begin + 200 * MS)
    assert not record["complete"] or len(values_in(record)) == 1


def test_a_step_back_to_earlier_rings_is_known_though_the_readout_process_is_paused(configured, cleanup):
    cluster = configured(detector=DETECTOR, readouts=1, settings=UDP)
    host = FirstHost(cluster, cleanup)
    start_run(cluster)
    begin = now()
    first = save(cluster, "first", begin, begin + 100 * MS)
    host.switch_off()
    time.sleep(2)
    host.boot()
    wait_for_new_rings(cluster)
    resume = cluster.pause("readout-0")
    step = host.go_back_to(begin - 1500 * MS)
    sleep_until(begin + step + 1500 * MS)
    resume()
    time.sleep(1)
    cluster.pluck("run", "roll")
    second = save(cluster, "second", begin, begin + 100 * MS)
    assert not (first["complete"] and second["complete"]) or values_in(first) == values_in(second)


def wait_for_new_rings(cluster):
    """Until they have had a Keep, and without making a record."""
    cluster.wait_until_healthy()
    time.sleep(1.5)


def test_a_clash_of_like_boards_is_still_known_after_a_pause_of_the_link_process(running):
    cluster = running(detector=DETECTOR, readouts=1, settings=UDP)
    with Board(cluster, lambda first: [frame_of(1, first)]) as board:
        wait_for_a_complete_record(cluster)
        board.packets = lambda first: [frame_of(2, first), frame_of(1, first - 2 * FRAME)]
        time.sleep(3)
        begin = now()
        resume = cluster.pause("link-0")
        begins = range(begin - 50 * MS, now() + 50 * MS, 2 * MS)
        time.sleep(1.2)
        resume()
        cluster.submit(*(window(f"{t}", t, t + MS) for t in begins))
    records = cluster.objects("get", "--run", 1, "--from", begins[0])
    assert records and not [record["key"] for record in records if record["complete"]]


def test_no_complete_record_has_a_like_boards_samples_once_the_clash_is_known(running):
    cluster = running(detector=DETECTOR, readouts=1, settings=UDP)

    def taking_turns(first):
        return [frame_of(value, first) for value in ((1, 2) if first // FRAME % 3 == 0 else (2, 1))]

    with Board(cluster, lambda first: [frame_of(1, first)]) as board:
        wait_for_a_complete_record(cluster)
        board.packets = taking_turns
        begins = range(begin := now() + 3 * SECOND, begin + SECOND, 10 * MS)
        cluster.submit(*(window(f"{t}", t, t + MS) for t in begins))
    records = cluster.objects("get", "--run", 1, "--from", begin)
    assert not [record["key"] for record in records if record["complete"] and values_in(record) != {1}]
