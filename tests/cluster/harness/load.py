"""Steady traffic from several clients, which retry each other's keys, with a reader beside them."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from checker.detector import MS, SECOND, US

from .client import Client, decision
from .waiting import PATIENCE_S, eventually, now

# Lines are handed over this long before they are due, so that the test's own delays do not count as waits.
LEAD = 200 * MS
LONGEST_WAIT_S = 2


def draw_selector(rng, detector, t):
    count = rng.randint(1, min(3, detector.modules))
    hits = [{"link": rng.randrange(detector.links), "t": t, "charge": 900} for _ in range(count)]
    selectors = [
        {"modules": rng.sample(range(detector.modules), count)},
        {"random": {"count": count}},
        {"sequential": {"count": count}},
        {"activity": {"hits": hits, "neighbours": rng.randint(0, 1)}},
        {"modules": "all"},
    ]
    return rng.choices(selectors, weights=[40, 20, 20, 18, 2])[0]


def draw_decision(rng, detector, key, due, earliest):
    """Mostly on time, but now and then late, early, or with a window that overlaps its neighbours'."""
    t = due + rng.choices([-MS, -rng.randrange(SECOND), rng.randrange(200 * MS)], weights=[94, 3, 3])[0]
    length = rng.choices([rng.randrange(1, 600 * US), rng.randrange(1, 20 * MS)], weights=[95, 5])[0]
    before = rng.randint(0, length)
    t = max(t, earliest + before)
    return decision(key, t, before, length - before, send=due, **draw_selector(rng, detector, t))


class Load:
    """Runs inside a `with` block. Leaving the block waits until every line has its answer."""

    def __init__(self, cluster, rate_hz=300, hosts=(None, None, None), seed=1, reader=True):
        self._cluster, self._rate_hz, self._rng = cluster, rate_hz, random.Random(seed)
        self._prefix, self._began = f"load{len(cluster.clients)}", now()
        self._stop, self._pool = Event(), ThreadPoolExecutor()
        self._tasks = [self._feed, self._read] if reader else [self._feed]
        self.clients = [Client(cluster, host=host) for host in hosts]
        self._made, self.outcomes = [], []

    def __enter__(self):
        self._tasks = [self._pool.submit(task) for task in self._tasks]
        try:
            self.flows()
        except BaseException:
            self._stop.set()
            raise
        return self

    def __exit__(self, kind, error, traceback):
        self._stop.set()
        self._pool.shutdown(wait=False)
        if error is None:
            for task in self._tasks:
                task.result()
            self.outcomes = [outcome for client in self.clients for outcome in client.finish()]

    def flows(self, seconds=PATIENCE_S):
        """Waits until every client has had a decision saved that was made after the call."""
        progress = self.watch()
        eventually(lambda: all(progress()), "new records to be saved", seconds)

    def watch(self):
        """Returns a function that tells, for each client, whether it has had such a decision saved."""
        made = len(self._made)

        def is_new(event):
            return int(event["key"].rpartition("-")[2]) >= made

        return lambda: [any(map(is_new, client.heard("saved")[::-1])) for client in self.clients]

    def recovers(self):
        """Once a fault is over, saving must resume before the buffers have turned over once more."""
        self.flows(self._cluster.allow(self._cluster.detector.buffer_s))

    def run_for(self, seconds):
        time.sleep(seconds)
        self.flows()

    def assert_longest_wait(self, keep=lambda outcome: True):
        slowest = max(filter(keep, self.outcomes), key=lambda outcome: outcome.wait)
        limit_s = self._cluster.allow(LONGEST_WAIT_S)
        assert (
            slowest.wait <= limit_s * SECOND
        ), f"waited {slowest.wait / SECOND:.2f} s of {limit_s:.2f}: {slowest}"

    def _feed(self):
        due = now() + LEAD
        while not self._stop.wait(0.02):
            batches = [[] for _ in self.clients]
            while due < now() + LEAD:
                for line in self._next_lines(due):
                    self._rng.choice(batches).append(line)
                due += round(self._rng.expovariate(self._rate_hz) * SECOND)
            for client, batch in zip(self.clients, batches):
                client.feed(*batch)

    def _next_lines(self, due):
        """A new decision; sometimes with a twin that races it, or with a retry of any earlier one."""
        key = f"{self._prefix}-{len(self._made)}"
        new = draw_decision(self._rng, self._cluster.detector, key, due, earliest=self._began)
        self._made.append(new)
        retry = {**self._rng.choice(self._made), "send": due}
        return self._rng.choices([[new], [new, new], [new, retry]], weights=[85, 5, 10])[0]

    def _read(self):
        """Reads what a client has just been told is saved. Reads may fail, but not be wrong."""
        while not self._stop.wait(0.5):
            if saved := self.clients[0].heard("saved")[-30:]:
                run = saved[-1]["run"]
                asked = {event["trigger"] for event in saved if event["run"] == run}
                self._cluster.try_read(run, asked)
                self._cluster.try_read(run)
