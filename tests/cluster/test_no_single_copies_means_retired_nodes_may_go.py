"""Once `status` shows no single copies, retired storage nodes may be switched off."""

import time

import pytest

from checker.detector import Detector
from harness import blobs
from harness.histories import save

HOSTS = {
    **{host: [f"trigger-{n}", f"etcd-{n}"] for n, host in enumerate("abc")},
    "detector": ["readout-0", "builder-0", "monitor-0"],
    **{f"store{n}": [f"storage-{n}"] for n in range(4)},
}
OLD = {"storage-0", "storage-1"}


@pytest.mark.parametrize("is_cut", [False, True])
def test_records_outlast_the_retired_nodes(running, is_cut):
    cluster = running(hosts=HOSTS, isolated=True, detector=Detector(modules=2, buffer_s=2))
    for batch in range(40):
        save(cluster, f"key{batch}-", 5)
        if any(pack.holders() == OLD for pack in blobs.packs(cluster, 1)):
            break
    else:
        pytest.fail("no pack lies on just those two")
    cluster.stop_run()
    cluster.wait_for_two_copies()
    if is_cut:  # From the leader's host alone. All other paths work.
        cluster.network.split([cluster.layout.host_of(cluster.leader())], ["store0", "store1"])
    for name in OLD:
        cluster.pluck("retire", name, "--yes")

    time.sleep(3)
    deadline = time.monotonic() + 5
    while cluster.status()["single_copy_blobs"] != 0:
        if time.monotonic() > deadline:
            cluster.network.heal()  # It rightly does not say 0 while they have not heard.
        assert time.monotonic() < deadline + 60
    cluster.kill(*OLD)
    assert [pack.name for pack in blobs.packs(cluster, 1) if len(pack.holders() - OLD) < 2] == []
    assert cluster.verifies(1)
