"""The promises that depend on when things happened. The nodes' clocks must agree with the clients'."""

from dataclasses import dataclass

from .detector import SECOND, Detector
from .violation import require

# For a node to start or to notice, and for the leader's idea of the time.
SLACK = SECOND


@dataclass(frozen=True)
class Outage:
    """A time in which these links' samples were not taken (`link`), could not be claimed (`readout`),
    could not be moved aside in a stall (`rescue`), or were lost with all earlier ones (`power`)."""

    role: str
    links: range
    begin: int
    end: int


@dataclass
class Excuses:
    """Says whether a gap has the cause that it names."""

    detector: Detector
    outages: list

    def allow(self, gap, accepted_at):
        begin, end = (n * self.detector.sample_period_ns for n in (gap.first, gap.end - 1))
        outages = [outage for outage in self.outages if gap.link in outage.links]
        if gap.reason != "excluded" and any(self._lost_in(o, end, accepted_at) for o in outages):
            return True
        if gap.reason in ("link_gap", "not_arrived"):
            return any(
                o.role == "link" and o.begin - SLACK <= begin and end <= o.end + SLACK for o in outages
            )
        unclaimed_until = [
            o.end + SLACK for o in outages if o.role == "readout" and o.begin <= accepted_at <= o.end + SLACK
        ]
        if gap.reason == "overwritten":
            unclaimed_until.append(accepted_at)
            expiry = end + self.detector.buffer_ns
            unclaimed_until += [
                o.end + SLACK for o in outages if o.role == "rescue" and o.begin - SLACK <= expiry
            ]
        return any(end + self.detector.buffer_ns <= moment for moment in unclaimed_until)

    def _lost_in(self, outage, sample_time, accepted_at):
        may_be_unsaved = accepted_at >= outage.begin - self.detector.buffer_ns
        return outage.role == "power" and may_be_unsaved and sample_time <= outage.end + SLACK


@dataclass(frozen=True)
class DeadTime:
    """An operator's `stop` and `start` (`no_run`), or `pause` and `resume` (`paused`)."""

    reason: str
    begin: int  # The first command was given,
    surely_from: int  # and had returned.
    surely_until: int  # The second was given,
    end: int  # and had returned.


def is_excused(reason, sent, answered, dead_times):
    """Whether the operator's commands allow this refusal."""
    return reason not in ("no_run", "paused") or any(
        dead.reason == reason and dead.begin <= answered and sent <= dead.end for dead in dead_times
    )


def check_dead_times(outcomes, dead_times):
    """`no_run` and `paused` come only in a dead time, and nothing new is accepted in one."""
    for outcome, first_sent in _with_first_tries(outcomes):
        answered = outcome.events[0]["at"]
        require(is_excused(outcome.result, outcome.sent, answered, dead_times), "reason", outcome)
        if any(dead.surely_from < first_sent and answered < dead.surely_until for dead in dead_times):
            require(outcome.result in ("no_run", "paused"), "reason", "no run is running", outcome)


def _with_first_tries(outcomes):
    first_sent = {}
    for outcome in sorted((o for o in outcomes if o.decision), key=lambda o: o.sent):
        yield outcome, first_sent.setdefault(outcome.decision.identity, outcome.sent)


def check_lateness(outcomes, detector):
    """A decision that is older than the buffer at its first try is neither accepted nor `busy`."""
    for outcome, first_sent in _with_first_tries(outcomes):
        if outcome.decision.end + detector.buffer_ns + SLACK < first_sent:
            require(outcome.result in ("no_run", "paused", "too_late"), "reason", "it is too late", outcome)
