"""A node that was given up after `down` returns beside one lost disk, while its stand-in boots late."""

from harness.waiting import eventually
from test_identity import SMALL, take_run


def test_the_later_run_stays(configured):
    cluster = configured(**SMALL)
    cluster.up()
    names, state = list(cluster.nodes()), cluster.root / "state"

    def status():
        return cluster.pluck("status", expect=None).stdout

    take_run(cluster, "first")
    cluster.pluck("retire", "storage-0", "--yes")
    eventually(lambda: not (state / "storage-0.draining").exists(), "it to be drained")
    cluster.down()

    cluster.start(*(name for name in names if name != "storage-2"))
    eventually(lambda: "waiting for storage-2)" in status(), "the start to wait")
    cluster.pluck("reinstate", "storage-0", "--without", "storage-2")
    eventually(lambda: cluster.pluck("retire", "storage-2", "--yes", expect=None).returncode == 0, "retire")
    saved = take_run(cluster, "second")
    cluster.wait_for_two_copies()
    cluster.kill_everything()
    cluster.lose_memory()

    cluster.wipe("storage-1")
    # On machines of their own, the one would go with the disk, and the others would be out of sight.
    for file in [*state.glob("storage-1.*"), *state.glob("*.retired"), *state.glob("*.draining")]:
        file.unlink()
    cluster.start(*(name for name in names if name != "storage-0"))
    eventually(
        lambda: "salvage" in status() or any(n["leader"] for n in cluster.nodes().values()), "a verdict"
    )
    assert not any(node["leader"] for node in cluster.nodes().values())
    cluster.start("storage-0")
    cluster.leader()
    assert cluster.read_run(2).records == saved
