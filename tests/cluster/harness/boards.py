"""Link hardware by docs/reference/link-protocol.md, and what tests of real links ask a cluster."""

import contextlib
import functools
import socket
import struct
import subprocess
import threading
import time
import zlib

from checker.detector import SECOND, Detector
from checker.records import check_record

from .client import window
from .cluster import BINARY
from .waiting import eventually, now, on_time, sleep_until

FRAME = 64
BLOCK = 16 * FRAME
UDP_SEGMENT = 103
SLOW = Detector(modules=2, sample_period_ns=50_000)
UDP = {"links.source": "udp"}
EXTERNAL = {"links.source": "external"}
# The sample with which a board began to count, unless a test says otherwise.
BOOTED = 1_000_003
# For so long a new time must hold before it is believed.
PROOF_S = 0.2


# Reckoning each packet's values alone takes most of a sender's time.
block_of_values = functools.lru_cache(256)(SLOW.values)


def values(link, first, samples):
    offset, size = first % BLOCK, 2 * SLOW.channels
    return block_of_values(link, first - offset, BLOCK + samples)[offset * size : (offset + samples) * size]


def sealed(body):
    return body + struct.pack("<I", zlib.crc32(body))


def packet(
    link, first, samples=FRAME, *, stamp=None, count=None, boot=1, board=0, values_of=None, payload=None
):
    """It has the samples that were taken from `first` on. A `stamp` is a wrong time for them."""
    stamp, count = first if stamp is None else stamp, first - BOOTED if count is None else count
    if payload is None:
        payload = values(link if values_of is None else values_of, first, samples)
    channels = len(payload) // (2 * samples) if samples else SLOW.channels
    header = struct.pack("<4sHHIIQQQQ", b"PLNK", 3, channels, link, samples, stamp, board, boot, count)
    return sealed(header + payload)


def frame_at(moment):
    return moment // SLOW.sample_period_ns // FRAME * FRAME


class Sender(contextlib.AbstractContextManager):
    """One address and port, from which datagrams go to the link node of that readout node."""

    def __init__(self, cluster, readout=0):
        self._to = "127.0.0.1", cluster.nodes()[f"readout-{readout}"]["port"]
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 0))
        self.name = "{}:{}".format(*self._socket.getsockname())

    def __exit__(self, *error):
        self._socket.close()

    def send(self, datagram):
        self._socket.sendto(datagram, self._to)

    def send_together(self, *datagrams):
        """They are of one length, and come joined, as through a network card with GRO."""
        segment = socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", len(datagrams[0]))
        self._socket.sendmsg(datagrams, [segment], 0, self._to)


def introduce(cluster, sender, links, first):
    """Sends at once the silent samples just before `first` that it takes for the links to be believed."""
    detector = cluster.detector
    proof = round(PROOF_S * SECOND) // detector.sample_period_ns + 1
    samples = min(proof, 4096 // detector.channels)
    for end in reversed(range(first, first - proof, -samples)):
        for link in links:
            sender.send(packet(link, end - samples, samples, payload=bytes(2 * detector.channels * samples)))
        time.sleep(0.0002)


def true_packets(first):
    return [packet(0, first), packet(1, first)]


def with_link_0_off(error, **options):
    """For a Board: link 0's clock is ahead by so many nanoseconds, and link 1's is right."""
    return lambda first: [packet(0, first, stamp=first + frame_at(error), **options), packet(1, first)]


class Board(Sender):
    """Sends what `packets(first)` gives, each time that so many `samples` have been taken."""

    def __init__(self, cluster, packets=true_packets, readout=0, samples=FRAME):
        super().__init__(cluster, readout)
        self.packets = packets
        self.longest_delay = 0  # Of this thread.
        self._samples, self._period = samples, cluster.detector.sample_period_ns
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._run, args=[now() // self._period // samples * samples])

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *error):
        self._ended.set()
        self._thread.join()
        super().__exit__()

    @on_time()
    def _run(self, first):
        while not self._ended.is_set():
            taken = (first + self._samples) * self._period
            sleep_until(taken)
            for datagram in self.packets(first):
                self.send(datagram)
            self.longest_delay = max(self.longest_delay, now() - taken)
            first += self._samples


class PipedWriter(contextlib.AbstractContextManager):
    """An outside source for readout-0 that writes what is in the packets. See piped_writer.cpp."""

    def __init__(self, cluster):
        command = [BINARY.with_name("piped_writer"), cluster.config]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self._process.stdout.readline() == b"ready\n"

    def __exit__(self, *error):
        self._process.communicate()
        assert self._process.returncode == 0

    def send(self, datagram):
        self._process.stdin.write(datagram)


@contextlib.contextmanager
def ring_writer(config, log, env=None):
    """The example, for readout-0."""
    command = [BINARY.with_name("ring_writer"), config, "0"]
    with open(log, "w") as errors, subprocess.Popen(command, stderr=errors, env=env) as writer:
        try:
            yield writer
        finally:
            writer.kill()


def read(cluster, begin, end):
    """The record of module 0, with every value checked."""
    record = cluster.record(*cluster.submit(window(f"{begin}", begin, end)))
    check_record(record, cluster.detector)
    return record


def wait_for_samples(cluster):
    eventually(lambda: "readout-0" not in cluster.status()["not_ready"], "samples to flow", 20)
    time.sleep(0.2)


def wait_for_alarm(cluster, *words):
    def find():
        return [alarm for alarm in cluster.alarms_of("readout-0") if all(word in alarm for word in words)]

    return eventually(find, f"an alarm with {words}", 10)
