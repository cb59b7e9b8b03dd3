"""The same Decision again gets the same trigger, unless it was a TypeError the first time."""

import pytest

from checker.detector import MS, US
from harness.cluster import BINARY
from harness.waiting import now


@pytest.mark.parametrize("kind", [list, iter])
def test_a_python_decision_can_be_submitted_again(cluster, monkeypatch, kind):
    monkeypatch.syspath_prepend(BINARY.parent / "python")
    import pluck

    daq = pluck.Cluster(cluster.config)
    try:
        (first,) = daq.submit([pluck.Decision("a", now() - 20 * MS, 100 * US, 400 * US, kind([0, 1]))])
    except TypeError:
        assert kind is iter
        return
    assert first.state == "saved"
    (again,) = daq.submit([first.decision])
    assert (again.state, again.trigger) == ("saved", first.trigger)
