"""The promises that depend on when things happened. The nodes' clocks must agree with the clients'."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .detector import MS, SECOND, Detector
from .records import had_left_the_buffer
from .violation import require, separately

# For a node to start or to notice, and for the leader's idea of the time.
SLACK = SECOND
# The most by which a client on a busy machine stamps two events apart that came together.
AT_ONCE = SECOND // 4
# For the records that were decided during a fault to be saved once it is over.
CATCH_UP = 5 * SECOND


@dataclass(frozen=True)
class Outage:
    """A time in which these links' samples were not taken (`link`), could not be fetched (`readout`),
    or were lost with all earlier ones (`power`)."""

    role: str
    links: range
    begin: int
    end: int


class Silence(NamedTuple):
    """A time in which the readout node of these links surely answered nobody on another host."""

    links: range
    begin: int
    end: int


class LinkStart(NamedTuple):
    """A link process was writing these links' rings by this time."""

    links: range
    at: int


class Heard(NamedTuple):
    """When a trigger's decision was first sent, and when a client first heard each event."""

    sent: int
    accepted: int  # or else `saved`
    saved: int
    is_unpromised: bool = False  # No client heard `accepted`.


class _Loss(NamedTuple):
    link: int
    first: int  # the times of its first and last sample
    last: int
    sent: int
    accepted: int
    saved: int
    is_unpromised: bool


@dataclass
class Excuses:
    """Says whether a gap has the cause that it names."""

    detector: Detector
    outages: list
    link_starts: list
    episodes: list = field(default_factory=list)  # of faults, each with `begin` and `end`
    stalls: list = field(default_factory=list)  # of the machine, each with `lost_ms` as well

    def allow(self, gap, heard):
        period = self.detector.sample_period_ns
        loss = _Loss(gap.link, gap.first * period, (gap.end - 1) * period, *heard)
        is_late = heard.is_unpromised and had_left_the_buffer(gap, heard.accepted, self.detector)
        if gap.reason == "overwritten" and is_late:
            return True
        rules = self._RULES.get(gap.reason, {})
        return any(
            all(rule(self, outage, loss) for rule in rules[outage.role])
            for outage in self.outages
            if outage.role in rules and gap.link in outage.links
        )

    def _not_taken(self, outage, loss):
        return outage.begin - SLACK <= loss.first

    def _before_the_link_was_back(self, outage, loss):
        starts = (s.at for s in self.link_starts if loss.link in s.links and s.at > outage.begin)
        return loss.last <= outage.end + SLACK and all(loss.last <= at for at in starts)

    def _unsaved_at_the_cut(self, outage, loss):
        return loss.saved >= outage.begin and loss.accepted >= outage.begin - self.detector.buffer_ns

    def _given_up(self, outage, loss):
        """A node is given up once it has been silent for the length of the buffer, and until it is back."""
        back = outage.end + SLACK
        # The leader asks twice a second. Only a slow machine needs the rest of the slack.
        noticed = min(back, outage.end + SLACK // 2 + self._lost_between(outage.end, back))
        is_long = outage.begin + self.detector.buffer_ns <= min(loss.saved, noticed)
        return is_long and max(loss.last, loss.sent) <= back and self._saved_soon_after(back, loss)

    def _not_promised(self, outage, loss):
        return loss.accepted >= outage.begin

    def _saved_soon_after(self, back, loss):
        """A fault that begins before the backlog is gone may hold it up, and so may the machine."""
        due = back + CATCH_UP + self._lost_between(back, loss.saved)
        calm = max([back, *(episode.end for episode in self.episodes if episode.begin <= due)])
        return loss.saved <= due + (calm - back)

    def _lost_between(self, begin, end):
        return sum(stall.lost_ms * MS for stall in self.stalls if stall.begin <= end and begin <= stall.end)

    _NO_SAMPLES = {
        "link": (_not_taken, _before_the_link_was_back),
        "power": (_unsaved_at_the_cut, _before_the_link_was_back),
    }
    # For each reason, the outages that can cause it, and all that must then hold.
    _RULES = {
        "link_gap": _NO_SAMPLES,
        "not_arrived": _NO_SAMPLES,
        "overwritten": {"power": _NO_SAMPLES["power"]},
        "readout_unreachable": {
            "readout": (_given_up, _not_promised),
            "power": (_unsaved_at_the_cut, _given_up),
        },
    }


def not_taken_in(outage, detector):
    """A `may_miss` for the outage of a link process, which costs the same whenever a trigger came."""
    excuses = Excuses(detector, [outage], [])
    return lambda record, gap: excuses.allow(gap, Heard(0, 0, 0))


def check_accepted_awaits_its_nodes(modules, heard, silences, detector):
    """A trigger is not `accepted` while one of its readout nodes is silent, unless it is saved as well."""
    if heard.saved - heard.accepted > AT_ONCE:
        for silence in silences:
            if silence.begin <= heard.sent and heard.accepted <= silence.end:
                with separately(heard.accepted):
                    is_spared = not any(link in silence.links for link in detector.links_of(modules))
                    require(is_spared, "claimed", modules, heard, silence)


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
        with separately(outcome.sent):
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
            with separately(outcome.sent):
                require(
                    outcome.result in ("no_run", "paused", "too_late"), "reason", "it is too late", outcome
                )
