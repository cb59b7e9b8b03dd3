"""The soak's rules for flatness, on made-up samples of 30 minutes."""

import pytest

from soak.trends import Sample, find_growth, find_kept_peaks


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
