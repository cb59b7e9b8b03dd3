"""A type whose windows lie within its share leaves the rest to others, also where they overlap."""

from checker.detector import MS, SECOND
from harness.client import window
from harness.waiting import now


def results_beside(running, beam_triggers):
    """The beam's windows are all the same 1.99 s, of a share of 2 s. The other type asks for 0.1 s of 2 s."""
    cluster = running(settings={"detector.hold_s": 4, "admission.shares.beam": 0.5})
    end = now() + 4 * SECOND
    beam = [window(f"beam{n}", end - 1990 * MS, end, type="beam", send=0) for n in range(beam_triggers)]
    return cluster.results(*beam, window("other", end - 3 * SECOND, end - 2900 * MS, send=0))


def test_one_window_within_a_share_leaves_the_rest_to_others(running):
    assert results_beside(running, 1) == ["saved"] * 2


def test_overlapping_windows_within_a_share_leave_the_rest_to_others(running):
    *beam, other = results_beside(running, 2)
    assert beam == ["saved"] * 2
    assert other == "saved"
