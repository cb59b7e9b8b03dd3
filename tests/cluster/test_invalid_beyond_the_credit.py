"""An invalid decision is told so, however far its client is beyond its credit."""

import dataclasses
import json

import pytest

from checker.detector import SECOND
from harness.client import decision
from harness.usage import MANY_MODULES
from harness.waiting import now

FAULTS = [{"modules": [9999]}, {"random": {"count": 9999}}, {"after": 3600 * SECOND}]


@pytest.mark.heavy
def test_an_invalid_decision_is_never_busy(running):
    """Each decision for all these modules takes the leader far longer than it takes the client."""
    detector = dataclasses.replace(MANY_MODULES, buffer_s=20)
    cluster = running(detector=detector, settings={"admission.max_wait_s": 0.05})
    due = now() + 2 * SECOND
    lines = [decision(f"good-{n}", due, send=due, modules="all") for n in range(300_000)]
    for n in range(0, len(lines), 1000):
        lines[n] = decision(f"bad-{n}", due, send=due, **FAULTS[n % len(FAULTS)])
    (file := cluster.root / "flood").write_text("".join(json.dumps(line) + "\n" for line in lines))
    events = cluster.objects("submit", file, "--origin", 0, expect=2)
    refusals = [event for event in events if event["event"] == "refused"]
    assert any("client backlog" in event["detail"] for event in refusals), "the client never had a credit"
    assert [event["reason"] for event in refusals if event["key"].startswith("bad")] == ["invalid"] * 300
