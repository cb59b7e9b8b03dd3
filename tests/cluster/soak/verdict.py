"""Puts all that the audit found into words."""

import bisect
from collections.abc import Iterator

from checker.detector import SECOND
from checker.violation import Findings

from .faults import Episode


def describe(findings: Findings, episodes: list[Episode], origin: int) -> Iterator[str]:
    """Each kind with its earliest example, and its count in each episode, which lasts until the next."""
    begins = [episode.begin for episode in episodes]
    by_episode = findings.grouped(lambda time: bisect.bisect_right(begins, time) if time else None)

    def span(begin: int, end: int) -> str:
        return f"{(begin - origin) / SECOND:.2f} to {(end - origin) / SECOND:.2f} s"

    for (kind, _), total in findings.grouped().items():
        yield f"{kind}: {total.count} times, such as {total.example}"
        for number, tally in ((n, tally) for (k, n), tally in by_episode.items() if k == kind):
            if number:
                begin, end, faults = episodes[number - 1]
                where = f"in the episode of {span(begin, end)}: {', '.join(faults)}"
                yield f"{tally.count:10} from {span(tally.first, tally.last)}, {where}"
            elif number == 0:
                yield f"{tally.count:10} from {span(tally.first, tally.last)}, before any fault"
