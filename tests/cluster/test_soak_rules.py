"""The soak's own rules and its report, on made-up evidence."""

import pytest

from checker.detector import SECOND
from checker.violation import Findings, require, separately
from soak.faults import Episode
from soak.trends import Sample, find_growth, find_kept_peaks
from soak.verdict import describe

ORIGIN = 1_800_000_000 * SECOND


def moment(seconds):
    return ORIGIN + round(seconds * SECOND)


def episode(begin, end, *faults):
    return Episode(moment(begin), moment(end), list(faults))


def judge(megabytes, name="storage-0", duty=lambda second: "storage", others=()):
    samples = [Sample(s, name, duty(s), "MB", megabytes(s)) for s in range(0, 1800, 2)] + list(others)
    return [*find_growth(samples), *find_kept_peaks(samples, range(30, 60), range(1770, 1800))]


@pytest.mark.parametrize(
    "megabytes, verdict",
    [
        (lambda s: 20, None),
        (lambda s: 20 + min(s, 300) / 30, None),
        (lambda s: 250 if s % 200 > 170 and s < 1740 else 20, None),
        (lambda s: [40, 44, 38, 41, 45, 42][s // 300], None),
        (lambda s: 20 + 0.25 * s / 60, "grows steadily"),
        (lambda s: 90 if s < 100 else 250, "stays above"),
        (lambda s: 90 if s < 1730 else 250, "stays above"),
        (lambda s: 250 if 1200 < s < 1740 else 90, "has grown"),
    ],
    ids=[
        "flat",
        "warms up",
        "peaks pass",
        "wanders",
        "leak",
        "early peak kept",
        "late peak kept",
        "long peak",
    ],
)
def test_memory_of_a_node_that_is_never_killed(megabytes, verdict):
    assert [verdict in found for found in judge(megabytes)] == ([True] if verdict else [])


@pytest.mark.parametrize("name", ["trigger-0", "trigger-1"])
@pytest.mark.parametrize("leading_mb, is_flat", [(100, True), (250, False)])
def test_a_new_leader_may_use_what_the_first_one_did(name, leading_mb, is_flat):
    first_leader = [Sample(s, "trigger-2", "leader", "MB", 90) for s in range(900)]
    found = judge(
        lambda s: 10 if s < 900 else leading_mb,
        name,
        lambda s: "trigger" if s < 900 else "leader",
        first_leader,
    )
    assert (not found) == is_flat


def test_violations_are_counted_by_kind_and_episode():
    findings = Findings()
    for seconds in (12.5, 21), (1, 11, 11.01):
        with Findings().collecting() as in_one_process:
            for second in seconds:
                with separately(moment(second), "overwritten"):
                    require(False, "no-gap", f"at {second}")
            require(False, "verify")
        findings.merge(in_one_process)
    episodes = [episode(10, 12, "kill link-1"), episode(20, 22, "pause etcd-0")]
    gaps, *where, verify = (line.strip() for line in describe(findings, episodes, ORIGIN))
    assert gaps.startswith("no-gap overwritten: 5 times") and "'at 1'" in gaps
    assert where == [
        "1 from 1.00 to 1.00 s, before any fault",
        "3 from 11.00 to 12.50 s, in the episode of 10.00 to 12.00 s: kill link-1",
        "1 from 21.00 to 21.00 s, in the episode of 20.00 to 22.00 s: pause etcd-0",
    ]
    assert verify.startswith("verify: 2 times")
