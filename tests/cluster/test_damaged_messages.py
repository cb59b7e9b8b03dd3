"""A message that is damaged between two nodes, in a way that TCP does not notice, changes no record."""

import pytest

from checker.records import check_record
from harness.client import decision
from harness.disks import compiled, preloading
from harness.waiting import now

JOB, JOB_DONE = 30, 31


@pytest.mark.parametrize("sender, kind", [("trigger", JOB), ("builder", JOB_DONE)])
def test_a_damaged_job_or_report_is_never_saved(configured, tmp_path, sender, kind):
    switch = tmp_path / "damage"
    env = {**preloading(compiled("damaged_message")), "DAMAGED_KIND": str(kind), "DAMAGE_SWITCH": str(switch)}
    cluster = configured()
    for name in cluster.nodes():
        cluster.start(name, env=env if name.startswith(sender) else None)
    cluster.wait_until_healthy()
    cluster.start_run()

    switch.touch()
    (outcome,) = cluster.submit(decision("damaged", now(), before=0))
    assert not switch.exists(), "no message was damaged"
    record = cluster.record(outcome)
    assert record["complete"]
    check_record(record, cluster.detector)
    cluster.stop_run()
    assert cluster.verifies(1)
