"""The indexes of a run's volumes add up to its live time, for each module and cause."""

import collections
import time

import h5py

from harness.archivers import SHORT_VOLUMES, wait_until_archived
from harness.archives import volumes
from harness.histories import SMALL


def test_pauses_and_stalls_that_span_cuts_are_dead_in_the_indexes(archiving):
    stall = {"kind": "stall", "link": 0, "start_s": 1, "length_s": 1.2, "every_s": 1.7}
    cluster, pair = archiving(SHORT_VOLUMES, **SMALL, faults=[stall])
    cluster.pluck("pulse", "--hz", 20, "--seconds", 5, "--modules", 1, expect=None)
    cluster.pluck("run", "pause")
    time.sleep(2.5)
    cluster.stop_run()
    wait_until_archived(cluster)
    sums = collections.Counter()
    whole = [volume for volume in volumes(pair[0]) if volume.suffix != ".partial"]
    for volume in whole:
        with h5py.File(volume / "index.hdf5") as index:
            table = index["livetime"]
            for name in table.keys() - {"type", "module"}:
                for module, time_ns in zip(table["module"][:].tolist(), table[name][:].tolist()):
                    sums[module, name] += time_ns
    (truth,) = cluster.objects("livetime")[0]["types"]
    assert len(whole) > 1 and truth["dead"]["paused"] > 0 and truth["modules"][0]["dead"]["link"] > 0
    for module, account in enumerate(truth["modules"]):
        times = {"live": account["live"], **account["dead"]}
        assert {name: sums[module, name.replace("module", "module_busy")] for name in times} == times
