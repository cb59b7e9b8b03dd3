"""Links whose clocks pass the same time twice."""

import base64
import dataclasses
import struct

from checker.detector import Detector

from .boards import FRAME, Board, packet
from .client import window

ONE_LINK = Detector(modules=1, links_per_module=1, channels=1, sample_period_ns=200_000, buffer_s=1)


@dataclasses.dataclass(frozen=True)
class Source:
    value: int  # Of every sample.
    board: int = 1
    offset: int = 0  # Of its clock.
    lag: int = 0


class Link(Board):
    """Sends link 0 from whichever `source` is set. Its count goes on through a step of its clock."""

    def __init__(self, cluster, cleanup, samples=FRAME):
        super().__init__(cluster, self._packets, samples=samples)
        self.source = Source(1)
        cleanup.enter_context(self)

    def _packets(self, first):
        source = self.source
        first -= source.lag // self._period
        stamp, payload = (
            first + source.offset // self._period,
            struct.pack("<H", source.value) * self._samples,
        )
        return [packet(0, first, self._samples, stamp=stamp, board=source.board, payload=payload)]


def values_in(record):
    (fragment,) = record["fragments"]
    samples = b"".join(base64.b64decode(span["samples"]) for span in fragment["spans"])
    return {value for (value,) in struct.iter_unpack("<H", samples)}


def save(cluster, key, begin, end, **rest):
    return cluster.record(*cluster.submit(window(key, begin, end, **rest)))
