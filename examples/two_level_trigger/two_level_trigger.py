#!/usr/bin/python3
"""The second level of a trigger: it peeks at each candidate's region, and submits only those with a pulse.

Candidates come on standard input, a JSON object a line, with the `key`, `t` and a list of `modules`. It
prints each outcome. A candidate that it drops leaves no record, and costs no disk. A bad one ends it with 1.

Usage: two_level_trigger.py THRESHOLD    with the configuration in PLUCK_CONFIG, and a run open
"""

import json
import queue
import sys
import threading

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


def read_lines(waiting: "queue.Queue[str | None]") -> None:
    try:
        for line in sys.stdin:
            waiting.put(line)
    finally:
        waiting.put(None)


def take_lines(waiting: "queue.Queue[str | None]") -> list[str | None]:
    """All that came during the last round, so the batches grow with the rate. None ends the input."""
    try:
        return [waiting.get(timeout=0.1) for _ in range(max(1, waiting.qsize()))]
    except queue.Empty:
        return []


def report(sent: list[pluck.Batch], is_last: bool) -> None:
    while sent and (is_last or sent[0].done()):
        for outcome in sent.pop(0).wait():
            print(outcome.decision.key, outcome.state, flush=True)


def main(threshold: int) -> None:
    daq = pluck.Cluster()
    waiting: "queue.Queue[str | None]" = queue.Queue(maxsize=1000)
    threading.Thread(target=read_lines, args=(waiting,), daemon=True).start()
    sent: list[pluck.Batch] = []
    is_last = False
    with daq.submitter() as submitter:
        while not is_last:
            lines = take_lines(waiting)
            is_last = None in lines
            candidates = [json.loads(line) for line in lines if line and line.strip()]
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
            if decisions:
                sent.append(submitter.send(decisions))
            report(sent, is_last)


if __name__ == "__main__":
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        sys.exit(__doc__)
    main(int(sys.argv[1]))
