"""Checks one record by itself: its shape, what it covers and every sample."""

import base64
from typing import NamedTuple

from .decisions import is_integer
from .violation import Violation, require, separately

GAP_REASONS = {"link_gap", "overwritten", "not_arrived", "readout_unreachable", "excluded"}
HEADER = ("run", "trigger", "key", "t", "begin", "end", "modules", "complete")


class Gap(NamedTuple):
    link: int
    first: int
    count: int
    reason: str

    @property
    def end(self):
        return self.first + self.count


def header(record):
    return {**{name: record.get(name) for name in HEADER}, "type": record.get("type", "")}


def gaps(record):
    return [
        Gap(fragment["link"], gap["first"], gap["count"], gap["reason"])
        for fragment in record["fragments"]
        for gap in fragment["missing"]
    ]


def had_left_the_buffer(gap, answered_at, detector):
    """Whether all of its samples were older than the buffer when a client first heard of their trigger."""
    return (gap.end - 1) * detector.sample_period_ns + detector.buffer_ns <= answered_at


def check_gaps(record, may_miss, accepted_at):
    """A record counts once for each reason that it wrongly gives."""
    unexcused = {gap.reason: gap for gap in gaps(record) if not may_miss(record, gap)}
    for reason, gap in unexcused.items():
        with separately(accepted_at, reason):
            raise Violation("no-gap", (gap, header(record)))


def check_record(record, detector):
    about = header(record)
    require(all(is_integer(about[name]) for name in ("run", "trigger", "t", "begin", "end")), "shape", about)
    require(record["modules"] == sorted(set(record["modules"])), "shape", about)
    links = [fragment["link"] for fragment in record["fragments"]]
    require(links == detector.links_of(record["modules"]), "shape", about, links)
    window = detector.samples_in(record["begin"], record["end"])
    for fragment in record["fragments"]:
        _check_ranges(fragment, window, about)
        for span in fragment["spans"]:
            wanted = detector.values(fragment["link"], span["first"], span["count"])
            got = base64.b64decode(span["samples"], validate=True)
            require(got == wanted, "samples", about, fragment["link"], span)
    require(record["complete"] is (not gaps(record)), "complete", about, gaps(record))


def _check_ranges(fragment, window, about):
    spans = [(span["first"], span["count"], "samples") for span in fragment["spans"]]
    missing = [(gap["first"], gap["count"], gap["reason"]) for gap in fragment["missing"]]
    evidence = about, fragment["link"], window, spans, missing
    require(spans == sorted(spans) and missing == sorted(missing), "shape", *evidence)
    require(all(reason in GAP_REASONS for _, _, reason in missing), "shape", *evidence)
    reached, last_kind = window.start, None
    for first, count, kind in sorted(spans + missing):
        require(is_integer(first) and is_integer(count, 1), "shape", *evidence)
        require(first == reached, "coverage", *evidence)
        require(kind != last_kind, "shape", *evidence)
        reached, last_kind = first + count, kind
    require(reached == window.stop, "coverage", *evidence)
