"""After a salvage that loses no page, the accepted triggers wait like any others until they are saved."""

import pytest

from harness import blobs
from harness.client import decision
from harness.waiting import eventually
from test_identity import SMALL
from test_salvage import start_in_doubt

KEYS = ["k0", "k1", "k2"]


def salvaged_without_a_builder(running):
    """Returns the cluster, and the function that brings the builder back."""
    cluster = running(**SMALL)
    cluster.pause("builder-0")
    client = cluster.client(list(map(decision, KEYS)))
    client.wait_for("accepted", len(KEYS))
    client.process.kill()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    newest = max(blobs.pages(cluster).items())[1]
    cluster.wipe(*set(cluster.names("storage")) - {newest.places[0][0].parents[1].name})
    start_in_doubt(cluster)
    bring_back = cluster.kill("builder-0")
    cluster.pluck("salvage", "--yes")
    cluster.wait_for_two_copies()
    return cluster, bring_back


def recorded_in_the_end(cluster):
    cluster.stop_run()  # It is still stopping.
    cluster.start_run()
    eventually(lambda: cluster.results(decision("later")) == ["saved"], "a later trigger to be saved")
    cluster.stop_run()
    return [record["key"] for record in cluster.objects("list", "--run", 1, expect=None)]


@pytest.mark.parametrize("takeover", [False, True])
def test_they_outlast_a_takeover(running, takeover):
    cluster, bring_back = salvaged_without_a_builder(running)
    if takeover:
        cluster.kill(cluster.leader())
        cluster.leader()
    bring_back()
    recorded = recorded_in_the_end(cluster)
    assert recorded == KEYS


def test_their_run_is_not_released_meanwhile(running):
    cluster, _ = salvaged_without_a_builder(running)
    copies = [cluster.root / name for name in ("one", "two")]
    for copy in copies:
        cluster.pluck("export", "--run", 1, copy, expect=None)
    options = ("--same-filesystem", "--accept-losses")
    release = cluster.pluck("release", "--run", 1, *copies, *options, expect=None)
    assert release.returncode != 0, release.stdout
