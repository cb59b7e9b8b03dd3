"""`down` freezes the readout nodes. If it is killed just then, they go on."""

import signal

from harness.client import decision
from harness.disks import compiled, preloading


def test_a_down_that_is_killed_leaves_no_node_frozen(running):
    cluster = running()
    cluster.stop_run()
    assert cluster.spawn("down", env=preloading(compiled("dies_after_freezing"))).wait() == -signal.SIGKILL
    cluster.wait_until_healthy()
    cluster.start_run()
    assert cluster.record(*cluster.submit(decision("after")))["complete"]
