"""Plays many stories of one link each through a real cluster, and judges every sample against the truth.

A story's places are sample numbers and its times are nanoseconds, both counted from its zero.
"""

import dataclasses
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from checker.detector import MS, SECOND
from checker.records import check_record, gaps
from checker.violation import Violation

from .boards import EXTERNAL, FRAME, SLOW, UDP, PipedWriter, Sender, frame_at, packet
from .client import window
from .waiting import now, on_time, sleep_until

PERIOD = SLOW.sample_period_ns
ALWAYS = range(-(10**9), 10**9)


def ms(milliseconds):
    """In whole frames."""
    return frame_at(milliseconds * MS)


def during(begin_ms, end_ms):
    return range(ms(begin_ms), ms(end_ms))


def frames(begin, count=1):
    return range(begin * FRAME, (begin + count) * FRAME)


BEGIN = ms(-1000)
# A new boot or time takes 0.2 s to outvote another, and 0.2 s to be believed. Losses lengthen both.
SETTLING = ms(460)


@dataclasses.dataclass
class Piece:
    first: int
    samples: int
    count: int
    sent: int
    error: int = 0  # Of its timestamp, in samples.
    boot: int = 1
    values_of: int = None  # Another link, whose values it wrongly has.
    left: tuple = None  # Two times between which it really went out.

    @property
    def is_true(self):
        return self.error == 0 and self.values_of is None


class Story:
    """A sound link, from a second before zero on. Each method does something to the pieces at some places."""

    def __init__(self, end_ms=2000, samples=FRAME):
        firsts = range(BEGIN, ms(end_ms), samples)
        self.pieces = [Piece(first, samples, first - BEGIN, (first + samples) * PERIOD) for first in firsts]
        self._may_lose = [range(BEGIN, BEGIN + SETTLING)]
        self._must_lose = []

    def at(self, places):
        return [piece for piece in self.pieces if piece.first in places]

    def misstamp(self, places, error):
        for piece in self.at(places):
            piece.error += error
        return self

    def rename(self, places, step):
        """As `misstamp`, but the new time counts as the true one, so that it can be believed."""
        for piece in self.at(places):
            piece.first += step
        return self

    def reboot(self, place, settling=SETTLING):
        later = self.at(range(place, ALWAYS.stop))
        start = later[0].count
        for piece in later:
            piece.boot, piece.count = piece.boot + 1, piece.count - start
        return self.may_lose(range(place, place + settling))

    def lose(self, *places):
        self.pieces = [piece for piece in self.pieces if not any(piece.first in some for some in places)]
        return self

    def delay(self, places, delay_ms):
        """Others overtake them."""
        for piece in self.at(places):
            piece.sent += round(delay_ms * MS)
        return self

    def queue(self, places, delay_ms):
        """Later ones wait behind them."""
        self.delay(places, delay_ms)
        for earlier, later in zip(self.pieces, self.pieces[1:]):
            later.sent = max(later.sent, earlier.sent)
        return self

    def stall(self, places):
        """They all come with the last of them."""
        stalled = self.at(places)
        for piece in stalled:
            piece.sent = stalled[-1].sent
        return self

    def swap(self, one, other):
        (a,), (b,) = self.at([one]), self.at([other])
        a.sent, b.sent = b.sent, a.sent
        return self

    def jitter(self, most_ms, seed=1, share=0.3):
        dice = random.Random(seed)
        for piece in self.pieces:
            piece.sent += round(dice.random() * most_ms * MS) if dice.random() < share else 0
        return self

    def repeat(self, places, after=lambda piece: 0, **changes):
        copies = [dataclasses.replace(p, sent=p.sent + after(p), **changes) for p in self.at(places)]
        self.pieces += copies
        return self

    def repeat_at(self, places, place):
        """They come again, behind the piece at `place`."""
        sent = self.at([place])[0].sent
        return self.repeat(places, lambda piece: sent - piece.sent)

    def may_lose(self, places):
        self._may_lose.append(places)
        return self

    def must_lose(self, places):
        self._must_lose.append(places)
        return self

    def arrivals(self):
        return sorted(self.pieces, key=lambda piece: piece.sent)

    def _in_time(self, kept, patience, times_of):
        """Flags the places of the true pieces for which no later one has waited `patience`."""
        flags, waiting, passed = np.zeros_like(kept), [], ALWAYS.start
        for piece in filter(lambda piece: piece.is_true, self.arrivals()):
            while waiting and times_of(waiting[0])[0] + patience <= times_of(piece)[1]:
                passed = max(passed, waiting.pop(0).first)
            waiting.append(piece)
            flags[_slice(range(piece.first, piece.first + piece.samples))] |= piece.first > passed
        return flags

    def faults(self, kept, patience):
        """`kept` tells for each place from BEGIN on whether the record has it.

        A true piece is due unless a later one has waited `patience` for it. No other may be kept. If the
        sender was held up for that long between the two, the piece was late as well, and may be lost.
        """
        due = self._in_time(kept, patience, lambda piece: (piece.sent, piece.sent))
        for places in self._must_lose:
            due[_slice(places)] = False
        faults = [f"keeps {part}" for part in _stretches(kept & ~due)]
        for places in self._may_lose:
            due[_slice(places)] = False
        due &= self._in_time(kept, patience, lambda piece: piece.left)
        assert due.any()
        return faults + [f"loses {part}" for part in _stretches(due & ~kept)]


def _slice(places):
    return slice(max(0, places.start - BEGIN), max(0, places.stop - BEGIN))


def _stretches(flags):
    edges = (np.flatnonzero(np.diff(flags, prepend=False, append=False)) + BEGIN) * PERIOD / MS
    return [f"{begin:.1f} to {end:.1f} ms" for begin, end in edges.reshape(-1, 2)]


class Stage:
    """A cluster with a link and a module for each story. With no `reorder_s`, a ring writer plays them."""

    def __init__(self, running, stories, reorder_s):
        self.stories = stories
        self._patience = round((reorder_s or 0) * SECOND)
        self._source = PipedWriter if reorder_s is None else Sender
        settings = EXTERNAL if reorder_s is None else {**UDP, "links.reorder_s": reorder_s}
        detector = dataclasses.replace(SLOW, modules=len(stories), links_per_module=1, buffer_s=40)
        self.cluster = running(detector=detector, readouts=1, settings=settings)

    def wait_until(self, milliseconds):
        sleep_until(self._zero * PERIOD + milliseconds * MS)

    def place_now(self):
        return frame_at(now()) - self._zero

    def play(self, meanwhile=lambda: None):
        """Fails if any link keeps a sample that it must not, or lacks one that is due."""
        schedule = [(link, p) for link, story in enumerate(self.stories.values()) for p in story.arrivals()]
        schedule.sort(key=lambda entry: entry[1].sent)
        with self._source(self.cluster) as source, ThreadPoolExecutor() as pool:
            self._zero = frame_at(now() + 200 * MS) - BEGIN
            sending = pool.submit(self._send, source, schedule)
            meanwhile()
            sending.result()
            records = self._records(max(piece.first + piece.samples for _, piece in schedule))
        faults = {name: self._faults(self.stories[name], records[name]) for name in self.stories}
        assert not any(faults.values()), "\n".join(f"{n}: {f[:4]}" for n, f in faults.items() if f)

    @on_time()
    def _send(self, source, schedule):
        for link, piece in schedule:
            first = self._zero + piece.first
            labels = {"stamp": first + piece.error, "count": piece.count, "boot": piece.boot}
            datagram = packet(link, first, piece.samples, values_of=piece.values_of, **labels)
            sleep_until(self._zero * PERIOD + piece.sent)
            before = now()
            source.send(datagram)
            piece.left = before, now()

    def _records(self, end):
        span = (self._zero + BEGIN) * PERIOD, (self._zero + end) * PERIOD
        lines = [window(name, *span, modules=[module]) for module, name in enumerate(self.stories)]
        assert set(self.cluster.results(*lines)) == {"saved"}
        records = self.cluster.objects("get", "--run", 1, f"1-{len(lines)}")
        return {record["key"]: record for record in records}

    def _faults(self, story, record):
        try:
            check_record(record, self.cluster.detector)
        except Violation as violation:
            return [f"{violation!s:.300}"]
        start = self._zero + BEGIN
        kept = np.ones(record["end"] // PERIOD - start, dtype=bool)
        for gap in gaps(record):
            kept[gap.first - start : gap.end - start] = False
        inner = [gap for gap in gaps(record) if gap.first > start and kept[gap.end - start :].any()]
        wrong_reasons = [f"lists {gap}" for gap in inner if gap.reason != "link_gap"]
        return story.faults(kept, self._patience) + wrong_reasons
