"""`retire` is refused if the nodes that stay cannot make two copies, also beside another `retire`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import decision
from harness.histories import SMALL, save


@pytest.mark.parametrize("at_once", [1, 2])
def test_one_of_them_is_refused(running, at_once):
    cluster = running(**SMALL, storage=4)
    save(cluster, "before", 2)
    cluster.kill("storage-3")  # Each command waits 0.75 s for its status, so the two overlap.

    def retire(name):
        return cluster.pluck("retire", name, "--yes", expect=None).returncode

    with ThreadPoolExecutor(at_once) as pool:
        statuses = sorted(pool.map(retire, ["storage-0", "storage-1"]))
    assert statuses == [0, 1]
    assert cluster.results(decision("after")) == ["saved"]
