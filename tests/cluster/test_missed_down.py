"""A readout host that has run through a fresh start of the others serves the new history."""

from harness.client import decision
from harness.waiting import eventually

SERVER = [f"{role}-{n}" for role in ("trigger", "etcd", "builder", "storage") for n in range(3)]


def test_a_readout_host_that_missed_down_acknowledges_the_claims_of_the_new_history(running):
    cluster = running(hosts={"server": [*SERVER, "monitor-0"], "detector": ["readout-0", "readout-1"]})
    for _ in range(3):  # So that its epoch is one that the new history does not soon reach.
        cluster.kill(cluster.leader())()
        cluster.wait_until_healthy()
    assert cluster.results(decision("old")) == ["saved"]
    cluster.pluck("down", "--host", "server")
    cluster.wipe(*cluster.names("storage"))
    # The hosts share cluster.dir, so the one that still runs makes this look like a stop without `down`.
    for bookmark in (cluster.root / "state").glob("*.bookmark"):
        bookmark.unlink()
    cluster.up()
    assert cluster.start_run() == 1

    recover = cluster.kill(*cluster.names("builder"))
    client = cluster.client([decision("new")])
    eventually(lambda: client.heard("accepted"), "the claim to be acknowledged", cluster.allow(10))
    recover()
    assert cluster.record(*client.finish())["complete"]
