#!/usr/bin/python3
"""The second level of a trigger: it peeks at each candidate's region, and submits only those with a pulse.

Candidates come on standard input, a JSON object a line, with the `key`, `t` and `modules` of a decision. It
prints each outcome. A candidate that it drops leaves no record, and costs no disk.

Usage: two_level_trigger.py THRESHOLD    with the configuration in PLUCK_CONFIG, and a run open
"""

import json
import queue
import sys
import threading
from typing import Any

import numpy as np

import pluck

LOOK = {"before": 100_000, "after": 400_000}  # What is peeked at, in nanoseconds round t.
KEEP = {"before": 1_000_000, "after": 2_000_000}  # What is saved.


def is_wanted(peek: pluck.Peek | pluck.Busy, threshold: int) -> bool:
    """What could not be seen whole is kept, since it might have had a pulse."""
    if isinstance(peek, pluck.Busy) or not peek.complete:
        return True
    pedestals = np.median(peek.raw, axis=1)
    return bool((peek.raw.max(axis=1) - pedestals).max() >= threshold)


def read_candidates(waiting: "queue.Queue[dict[str, Any] | None]") -> None:
    try:
        for line in sys.stdin:
            waiting.put(json.loads(line))
    finally:
        waiting.put(None)


def report(sent: list[pluck.Batch], is_last: bool) -> None:
    while sent and (is_last or sent[0].done()):
        for outcome in sent.pop(0).wait():
            print(outcome.decision.key, outcome.state, flush=True)


def main(threshold: int) -> None:
    daq = pluck.Cluster()
    waiting: "queue.Queue[dict[str, Any] | None]" = queue.Queue(maxsize=1000)
    threading.Thread(target=read_candidates, args=(waiting,), daemon=True).start()
    sent: list[pluck.Batch] = []
    is_last = False
    with daq.submitter() as submitter:
        while not is_last:
            # All that came during the last round go together, so the batches grow with the rate.
            taken = [waiting.get() for _ in range(max(1, waiting.qsize()))]
            is_last = taken[-1] is None
            candidates = [candidate for candidate in taken if candidate is not None]
            regions = [
                pluck.Region(c["t"], LOOK["before"], LOOK["after"], modules=c["modules"]) for c in candidates
            ]
            decisions = []
            for c, peek in zip(candidates, daq.peek_each(regions)):
                if is_wanted(peek, threshold):
                    decisions.append(
                        pluck.Decision(c["key"], c["t"], KEEP["before"], KEEP["after"], c["modules"])
                    )
                else:
                    print(c["key"], "dropped", flush=True)
            sent.append(submitter.send(decisions))
            report(sent, is_last)


if __name__ == "__main__":
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        sys.exit(__doc__)
    main(int(sys.argv[1]))
