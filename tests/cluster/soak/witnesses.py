"""Clients beside the bulk load whose whole history is kept. They retry, conflict and come late."""

from checker.detector import SECOND
from checker.violation import require, separately
from harness.cluster import FailedRead
from harness.load import Load, draw_decision

from .faults import Episode

# Beyond the buffer, so that a retry meets each of the ways in which the leader remembers a key.
OLDEST_S = 15
# For the leader, and for the storage nodes that hold the records.
READER_WAITS_S = 30
# For a trigger node, before it asks whether any node is up.
READER_DIALS_S = 1


class Witnesses(Load):
    def _next_lines(self, due: int) -> list[dict]:
        rng, key = self._rng, f"{self._prefix}-{len(self._made)}"
        lateness = rng.randrange(OLDEST_S * SECOND) if rng.random() < 0.05 else 0
        new = draw_decision(rng, self._cluster.detector, key, due - lateness, earliest=self._began)
        new.update(send=due, type=rng.choice(["beam", "cosmic"]))
        self._made.append(new)
        recent, any_age = rng.choice(self._made[-OLDEST_S * self._rate_hz :]), rng.choice(self._made)
        others = [
            (5, new),
            (5, self._conflicting(new)),
            (35, recent),
            (15, self._conflicting(recent)),
            (5, any_age),
            (2, self._conflicting(any_age)),
            (2, {**recent, "t": recent["t"] + 1}),
            (2, {**recent, "key": f"twin-of-{recent['key']}"}),
        ]
        return [new, *({**line, "send": due} for percent, line in others if rng.randrange(100) < percent)]

    def _conflicting(self, line: dict) -> dict:
        common = {name: line[name] for name in ("key", "t", "before", "after", "type")}
        changed = [
            {**line, "after": line["after"] + 1},
            {**line, "type": "other"},
            {**common, "sequential": {"count": 4}},
        ]
        return self._rng.choice(changed)

    def _read(self) -> None:
        """Reads the latest saved records, and some of any age."""
        while not self._stop.wait(0.5):
            if saved := self.clients[0].heard("saved"):
                for end in len(saved), self._rng.randint(1, len(saved)):
                    run = saved[end - 1]["run"]
                    asked = {event["trigger"] for event in saved[:end][-5:] if event["run"] == run}
                    self._cluster.try_read(run, asked)


def check_failed_reads(reads: list[FailedRead], released: dict[int, int], episodes: list[Episode]) -> None:
    """A read may fail only if it says that its run was released, or has waited in vain through faults.

    The wait is short only if it says that no node answers, and every host was off.
    """
    for read in reads:
        says_released = f"run {read.run} has been released" in read.errors
        is_released = read.run in released and released[read.run] <= read.ended
        met = [episode for episode in episodes if episode.begin <= read.ended and read.began <= episode.end]
        if "no node answers" in read.errors:
            wait_s, met_a_fault = READER_DIALS_S, any(episode.stops_every_node() for episode in met)
        else:
            wait_s, met_a_fault = READER_WAITS_S, bool(met)
        has_waited = read.ended - read.began >= wait_s * SECOND
        with separately(read.ended, "failed read"):
            require((says_released and is_released) or (has_waited and met_a_fault), "durable", read)
