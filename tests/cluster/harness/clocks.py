"""Nodes and links whose clocks are shifted or set."""

import glob
import re

import pytest

from checker.detector import MS, SECOND
from checker.records import gaps

from .boards import Board, packet
from .client import decision
from .disks import compiled, preloading
from .real_links import DETECTOR
from .waiting import eventually, now

HOUR = 3600 * SECOND


def first_complete(cluster, lag=0, may_lack=0):
    """Sends fresh decisions on all modules until one lacks no more than that, and returns its record."""

    def attempt():
        (outcome,) = cluster.submit(decision(f"at {now()}", now() - lag - 20 * MS, send=0, modules="all"))
        record = outcome.last["event"] == "saved" and cluster.record(outcome)
        return record and sum(gap.count for gap in gaps(record)) <= may_lack and record

    return eventually(attempt, "a complete record", 20)


def skewed(seconds):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("shifting a clock needs libfaketime")
    return {
        **preloading(compiled("true_timers"), libraries[0]),
        "FAKETIME": f"{seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def start_with_skews(cluster, skews):
    for name in cluster.nodes():
        cluster.start(name, env=skewed(skews[name]) if name in skews else None)
    cluster.wait_until_healthy()
    cluster.start_run()


def save(cluster, line, seconds):
    """The record of a decision that must be saved within this time."""
    (outcome,) = cluster.submit(line, timeout=cluster.allow(seconds))
    return cluster.record(outcome)


def alarm(cluster, pattern):
    def found():
        return [text for text in cluster.status()["alarms"] if re.search(pattern, text)]

    return eventually(found, f"an alarm like {pattern}", 15)[0]


def why_missing(cluster, key):
    (explanation,) = cluster.objects("explain", "--key", key)
    return explanation["missing"][0]["cause"], cluster.pluck("explain", "--key", key).stdout


class SettableClock:
    """The time of day of the nodes that are started with `env`."""

    def __init__(self, cluster):
        self._file = cluster.root / "clock"
        self.set(0)
        self.env = {**skewed(0), "FAKETIME_TIMESTAMP_FILE": str(self._file), "FAKETIME_NO_CACHE": "1"}
        del self.env["FAKETIME"]

    def set(self, seconds):
        draft = self._file.with_suffix(".new")
        draft.write_text(f"{seconds:+}\n")
        draft.replace(self._file)


def start_on_one_clock(cluster, roles):
    clock = SettableClock(cluster)
    for name in cluster.nodes():
        cluster.start(name, env=clock.env if name.split("-")[0] in roles else None)
    return clock


@pytest.fixture
def hardware(cleanup):
    """Starts and returns a board for each readout node. They go by this process's clock and an offset."""

    def start(cluster, offset=0):
        def board(readout):
            links, lead = cluster.layout.links_of_readout(readout), offset // DETECTOR.sample_period_ns
            return Board(cluster, lambda first: [packet(link, first + lead) for link in links], readout)

        return [cleanup.enter_context(board(readout)) for readout in range(cluster.layout.readouts)]

    return start
