"""`pluck archive` may be given at any time, also for a run that the archivers take."""

import signal

from harness.archivers import ARCHIVE, wait_until_archived
from harness.archives import folders, held_before_rename
from harness.histories import SMALL, save
from harness.waiting import PATIENCE_S, eventually


def test_the_command_succeeds_although_an_archiver_overtakes_it(running):
    cluster = running(**SMALL)
    save(cluster, "key", 2)
    cluster.stop_run()
    cluster.down()
    pair = folders(cluster)
    cluster.reconfigure(settings=ARCHIVE)
    names = set(cluster.nodes())
    archivers = {name for name in names if name.startswith("archiver")}
    cluster.start(*names - archivers)
    eventually(lambda: cluster.pluck("verify", "--run", 1, expect=None).returncode == 0, "the run to be read")
    command = held_before_rename(cluster, 5, pair)
    cluster.start(*archivers)
    wait_until_archived(cluster)
    command.send_signal(signal.SIGCONT)
    _, errors = command.communicate(timeout=PATIENCE_S)
    assert cluster.verifies(1)
    assert command.returncode == 0, errors
