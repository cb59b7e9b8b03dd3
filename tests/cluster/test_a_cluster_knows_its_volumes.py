"""A run that a cluster has archived and freed still reads through that cluster."""

import time

from harness.archivers import wait_until_archived
from harness.archives import archive, folders
from harness.client import decision
from harness.dumps import PATIENT
from harness.histories import STORAGE, cut_power, start_without
from harness.waiting import eventually


def test_a_run_whose_last_event_comes_after_a_cold_start(running):
    cluster = running(**PATIENT)
    cluster.kill("builder-0")
    cluster.client([decision("slow", modules=[3])]).wait_for("accepted")
    cluster.pause("readout-1")
    cluster.start("builder-0")
    cluster.pluck("run", "roll")
    assert cluster.results(decision("quick")) == ["saved"]
    cluster.pluck("run", "roll")
    eventually(lambda: cluster.objects("runs")[1]["phase"] == "stopped", "run 2 to stop before run 1")
    record = cluster.objects("get", "--run", 2, 1)
    cut_power(cluster)
    start_without(cluster, "readout-1")
    cluster.leader()
    eventually(lambda: cluster.results(decision(f"{time.time()}")) == ["saved"], "a record of run 3")

    # A slow commit is an event of every run from that of its oldest trigger on.
    pids, stop = cluster.pids(*STORAGE), cluster.spawn("run", "stop")
    cluster.start("readout-1")

    def halt_storage():
        resume = cluster.fail("pause", pids=pids)
        time.sleep(0.2)
        resume()
        return stop.poll() is not None

    eventually(halt_storage, "the old trigger to be saved", every=0.002)
    archive(cluster, folders(cluster), run=2)
    wait_until_archived(cluster, 2)
    assert cluster.objects("get", "--run", 2, 1) == record
