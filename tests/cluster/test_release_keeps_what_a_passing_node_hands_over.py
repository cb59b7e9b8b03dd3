"""Samples that a retired node hands over during the last look of a release stay, also if it then leaves."""

import shutil
import signal

import pytest

from harness import blobs
from harness.histories import SMALL
from harness.holes import take_run
from harness.releases import held_before_worker
from harness.waiting import PATIENCE_S, eventually


@pytest.mark.parametrize("leaves", [False, True])
def test_the_run_stays(running, leaves):
    cluster = running(**SMALL, storage=4)
    take_run(cluster, 3)
    pack = blobs.packs(cluster, 1)[0]
    keeper, other = sorted(pack.holders())
    bring_back, restart = cluster.kill(keeper), cluster.kill(other)
    pack.places = [each for each in pack.places if cluster.folder(keeper) not in each[0].parents]
    pack.destroy()
    restart()
    eventually(lambda: cluster.pluck("retire", keeper, "--yes", expect=None).returncode == 0, "retire")
    cluster.wait_for_two_copies()
    assert "samples of record 1" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    release = held_before_worker(cluster, 4)

    bring_back()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    cluster.wait_for_two_copies()
    if leaves:
        cluster.kill(keeper)
    assert cluster.verifies(1)
    release.send_signal(signal.SIGCONT)
    assert release.wait(PATIENCE_S) == 1 and cluster.verifies(1)
