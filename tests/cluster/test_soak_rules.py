"""The soak's own rules and its report, on made-up evidence."""

import numpy as np
import pytest

from checker.decisions import Decision
from checker.detector import SECOND, Detector
from checker.transcript import Outcome
from checker.violation import Findings, require, separately
from harness.cluster import FailedRead
from soak.bulk import STATES, Answer, Answers, Traffic
from soak.faults import EVERY_HOST_OFF, Episode
from soak.trends import Sample, find_growth, find_kept_peaks
from soak.verdict import describe
from soak.waits import MachineStall, Waits, check_stretch
from soak.witnesses import check_failed_reads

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


def judge_waits(episodes, stalls=(), busy=None, machine=(), witnessed=()):
    """A decision each ms for 30 s. It takes 20 ms, or until the end of a stall. Returns what is broken."""
    sent = np.arange(30_000, dtype=np.int32)
    is_busy = (busy[0] * 1000 <= sent) & (sent < busy[1] * 1000) if busy else sent < 0
    answered = sent + 20
    for begin, end in stalls:
        answered[(begin * 1000 <= sent) & (answered < end * 1000) & ~is_busy] = end * 1000
    waits = Waits(ORIGIN, sent, answered, is_busy)
    with Findings().collecting() as findings:
        for stretch in waits.stretches(episodes, machine):
            check_stretch(stretch)
        waits.check_busy(episodes, witnessed)
    return {kind for kind, _ in findings.grouped()}


BOTH = {"wait longest", "wait p99"}


@pytest.mark.parametrize(
    "faults, stall_s, broken",
    [
        (["kill trigger-1 (leader)"], 1.9, set()),
        (["kill trigger-1 (leader)"], 2.05, {"wait longest"}),
        (["cut trigger-1 (leader) from clients trigger-0 etcd-1"], 3, BOTH),
        (["cut trigger-1 (leader) from clients trigger-0 trigger-2"], 3, set()),
        (["pause trigger-1"], 0.2, set()),
        (["pause trigger-1"], 0.6, {"wait p99"}),
        (["cut monitor-0 from etcd-0"], 0.6, {"wait p99"}),
        (["kill builder-1"], 0.8, set()),
        (["kill builder-1"], 1.2, {"wait p99"}),
        (["deaf builder-1 from readout-0"], 1.2, set()),
        (["wipe etcd-1"], 1.2, set()),
        (["mute etcd-1"], 1.6, {"wait p99"}),
        (["power storage-1"], 3, BOTH),
        (["fill storage-1"], 3, BOTH),
        (["power storage-1 storage-2"], 3, set()),
        (["kill etcd-1", "kill builder-1"], 3, set()),
        (["lossy trigger-1 (leader)"], 3, set()),
        (["kill readout-1"], 3, set()),
    ],
)
def test_one_fault_costs_no_more_than_the_manual_says(faults, stall_s, broken):
    assert judge_waits([episode(10, 14, *faults)], [(10, 10 + stall_s)]) == broken


def test_no_fault_costs_nothing():
    assert judge_waits([episode(10, 14, "kill readout-1")], [(5, 5.6)]) == {"wait p99"}


def test_a_fault_is_not_blamed_for_its_neighbours():
    one, several = ["kill etcd-1"], ["kill etcd-1", "kill etcd-2"]
    assert not judge_waits([episode(5, 8, *several), episode(10, 14, *one)], [(5, 13)])
    assert not judge_waits([episode(5, 8, *one), episode(10, 14, *several)], [(9.99, 14)])
    assert judge_waits([episode(5, 8, *several), episode(10, 14, *one)], [(5, 9), (10, 13)]) == BOTH


@pytest.mark.parametrize("machine_at, broken", [(10, set()), (0, BOTH)])
def test_a_slow_machine_extends_a_limit_only_at_that_time(machine_at, broken):
    machine = [MachineStall(moment(machine_at), moment(machine_at + 5), 1100)]
    assert judge_waits([episode(10, 14, "kill storage-1")], [(10, 13)], machine=machine) == broken


@pytest.mark.parametrize(
    "faults, stalls, busy, has_cause",
    [
        (["kill etcd-1", "kill etcd-2"], [(10, 14)], (12, 14.5), True),
        (["kill etcd-1", "kill etcd-2"], [(10, 14)], (12, 15.5), False),
        (["kill etcd-1", "kill etcd-2"], [(12, 14)], (11, 11.5), False),
        (["kill etcd-1", "kill etcd-2"], [], (12, 13), False),
        (["kill storage-1"], [(10, 11)], (10.5, 11), False),
        (["fill storage-1", "fill storage-2"], [], (10, 15.5), True),
        (["fill storage-1", "fill storage-2"], [], (10, 16.5), False),
        (["fill storage-1", "kill storage-2"], [], (10, 14), True),
        (["fill storage-1", "kill builder-1"], [], (10, 14), False),
        (["fill storage-1"], [], (10, 14), False),
    ],
)
def test_busy_needs_a_cause(faults, stalls, busy, has_cause):
    assert judge_waits([episode(10, 14, *faults)], stalls, busy) == (set() if has_cause else {"reason busy"})


@pytest.mark.parametrize("second, broken", [(13, set()), (20, {"reason busy"})])
def test_a_witness_too_needs_a_cause_for_busy(second, broken):
    refused = Outcome(None, moment(second), [{"event": "refused", "reason": "busy", "at": moment(second)}])
    assert judge_waits([episode(10, 14, "kill readout-1")], [(10, 14)], witnessed=[refused]) == broken


@pytest.mark.parametrize("second, has_cause", [(29, False), (33, True), (37, False)])
def test_a_witness_shows_a_backlog_only_once_the_bulk_load_has_ended(second, has_cause):
    asked = Decision("slow", moment(28), moment(27), moment(28), moment(28), "", "modules", (0,))
    slow = Outcome(asked, moment(28), [{"event": "saved", "at": moment(35)}])
    refused = Outcome(None, moment(second), [{"event": "refused", "reason": "busy", "at": moment(second)}])
    assert judge_waits([], witnessed=[slow, refused]) == (set() if has_cause else {"reason busy"})
    earlier = Outcome(asked, moment(28), [{"event": "saved", "at": moment(28.1)}])
    assert judge_waits([], witnessed=[earlier, slow, refused]) == {"reason busy"}


RELEASED = "pluck: run 2 has been released, so its samples are only in its exports"


@pytest.mark.parametrize(
    "run, began_s, ended_s, errors, has_cause",
    [
        (2, 49.9, 50.1, RELEASED, True),
        (2, 49, 49.1, RELEASED, False),
        (2, 51, 51.1, "pluck: no copy can be read", False),
        (1, 51, 51.1, RELEASED.replace("2", "1"), False),
        (1, 11, 41, "pluck: no leader answers", True),
        (1, 11, 13, "pluck: no leader answers", False),
        (1, 15, 45, "pluck: no leader answers", False),
        (1, 61, 63, "pluck: no node answers", True),
        (1, 61, 61.5, "pluck: no node answers", False),
        (1, 61, 63, "pluck: no leader answers", False),
        (1, 57, 59, "pluck: no node answers", False),
        (1, 65, 67, "pluck: no node answers", False),
        (1, 11, 13, "pluck: no node answers", False),
        (1, 11, 41, "pluck: no node answers", False),
    ],
)
def test_a_failed_read_needs_a_cause(run, began_s, ended_s, errors, has_cause):
    read = FailedRead(moment(began_s), moment(ended_s), run, errors)
    episodes = [episode(10, 14, "kill etcd-1", "kill etcd-2"), episode(60, 64, EVERY_HOST_OFF)]
    with Findings().collecting() as findings:
        check_failed_reads([read], {2: moment(50)}, episodes)
    assert [kind for kind, _ in findings.grouped()] == ([] if has_cause else ["durable failed read"])


def test_the_bulk_load_as_arrays(tmp_path):
    traffic, answers = Traffic(Detector(), 10, 40, seed=1), Answers(tmp_path / "answers", 3)
    assert traffic.send_times_ms().tolist() == [-(-traffic.send_time(n) // 10**6) for n in range(400)]
    answers[0] = Answer(STATES.index("complete"), 1, 1, heard_ms=70_000, saved_ms=80_000)
    answers[2] = Answer(STATES.index("busy"), 0, 0, heard_ms=90_000)
    assert answers.last_heard_ms().tolist() == [80_000, 0, 90_000]
    assert answers.numbers_in("busy") == [2]
