"""Samples each node's memory and file descriptors, and says whether they and the waits stay flat."""

import contextlib
import itertools
import os
import re
import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from checker.detector import SECOND
from harness.cluster import Cluster
from harness.waiting import now

from .bulk import has_spill
from .faults import Episode, is_spared

# A later median may exceed an earlier one by this factor, and this amount.
GROWTH = 1.5
ALLOWANCE = {"MB": 20, "descriptors": 10, "ms": 10}
# Steady growth is a floor that rises this much from one part of the time to the next. In less time than
# this it cannot be told from warming up.
PARTS, STEADY_RISE, STEADY_LEAST_S = 6, 1, 900


class Sample(NamedTuple):
    second: float  # of the load
    name: str
    duty: str  # its role, or `leader`: leading rightly takes more than standing by
    unit: str
    value: float


def sample(cluster: Cluster, origin: int) -> Iterator[Sample]:
    """Memory is private memory, so the rings do not count."""
    for name, node in cluster.nodes().items():
        subject = (now() - origin) / SECOND, name, "leader" if node["leader"] else node["role"]
        with contextlib.suppress(OSError, IndexError):  # It is dead.
            status = Path(f"/proc/{node['pid']}/status").read_text()
            yield Sample(*subject, "MB", int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) / 1000)
            yield Sample(*subject, "descriptors", len(os.listdir(f"/proc/{node['pid']}/fd")))


def _seconds_of(episode: Episode, origin: int) -> range:
    """Those whose triggers it may have delayed."""
    return range((episode.begin - origin) // SECOND, (episode.end - origin) // SECOND + 2)


def waits_between_faults(waits: list[dict], episodes: list[Episode], origin: int) -> Iterator[Sample]:
    disturbed = {second for episode in episodes for second in _seconds_of(episode, origin)}
    for second in waits:
        if second["second"] not in disturbed and "p50_ms" in second:
            traffic = "spills" if has_spill(second["second"]) else "steady"
            for quantile in "p50", "p99":
                yield Sample(second["second"], traffic, quantile, "ms", second[f"{quantile}_ms"])


def _split(values: list[float], parts: int) -> list[list[float]]:
    return [values[len(values) * n // parts : len(values) * (n + 1) // parts] for n in range(parts)]


def _exceeds(later: list[float], earlier: list[float], unit: str) -> bool:
    return statistics.median(later) > GROWTH * statistics.median(earlier) + ALLOWANCE[unit]


def _rises_steadily(floors: list[float]) -> bool:
    """One step up is not steady, and ups and downs are not growth."""
    usual_step = statistics.median(later - earlier for earlier, later in itertools.pairwise(floors))
    first_half, second_half = _split(floors, 2)
    return usual_step > STEADY_RISE and min(second_half) > max(first_half)


def find_growth(samples: list[Sample]) -> Iterator[str]:
    """In the waits, and in the nodes that are never killed. Prints the floor of each part of the time."""
    series, is_long = defaultdict(list), max(samples).second >= STEADY_LEAST_S
    for second, name, duty, unit, value in sorted(samples):
        if unit == "ms" or is_spared(name):
            series[unit, name, duty].append(value)
    print(f"{'':36}{f'lower quartile of each 1/{PARTS}':>{8 * PARTS}}{'peak':>8}")
    for (unit, name, duty), values in sorted(series.items()):
        if len(values) < 2 * PARTS:
            continue
        floors = [statistics.quantiles(part)[0] for part in _split(values, PARTS)]
        print(f"{name:12}{duty:12}{unit:12}" + "".join(f"{value:8.1f}" for value in [*floors, max(values)]))
        first, _, last = _split(values, 3)
        if _exceeds(last, first, unit):
            yield f"{name} ({duty}, {unit}) has grown"
        if unit != "ms" and is_long and _rises_steadily(floors):
            yield f"{name} ({duty}, {unit}) grows steadily"


def find_kept_peaks(samples: list[Sample], before: range, after: range) -> Iterator[str]:
    """Compares every node, in calm seconds after all faults, with those that had its duty before any."""
    fresh, used = defaultdict(list), defaultdict(list)
    for second, name, duty, unit, value in samples:
        if int(second) in before:
            fresh[unit, duty].append(value)
        elif int(second) in after:
            used[unit, name, duty].append(value)
    print(f"{'without faults':36}{'before':>8}{'after':>8}")
    for (unit, name, duty), values in sorted(used.items()):
        medians = statistics.median(fresh[unit, duty]), statistics.median(values)
        print(f"{name:12}{duty:12}{unit:12}" + "".join(f"{value:8.1f}" for value in medians))
        if _exceeds(values, fresh[unit, duty], unit):
            yield f"{name} ({duty}, {unit}) stays above its first level"
