"""A node that was given up after `down` returns beside one lost disk, while its stand-in boots late."""

from harness.folders import back_up, put_in_place
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually
from test_identity import SMALL, take_run


def has_leader(cluster):
    return any(node["leader"] for node in cluster.nodes().values())


def start_on_the_old_end(configured, rolls_back):
    cluster = configured(**SMALL)
    cluster.up()
    names, state = list(cluster.nodes()), cluster.root / "state"

    def status():
        return cluster.pluck("status", expect=None).stdout

    take_run(cluster, "first")
    cluster.pluck("retire", "storage-0", "--yes")
    eventually(lambda: not (state / "storage-0.draining").exists(), "it to be drained")
    cluster.down()
    old_folder = back_up(cluster, "storage-1")
    old_bookmarks = {file: file.read_bytes() for file in state.glob("storage-1*.bookmark")}

    cluster.start(*(name for name in names if name != "storage-2"))
    eventually(lambda: "waiting for storage-2)" in status(), "the start to wait")
    cluster.pluck("reinstate", "storage-0", "--without", "storage-2")
    eventually(lambda: cluster.pluck("retire", "storage-2", "--yes", expect=None).returncode == 0, "retire")
    saved = take_run(cluster, "second")
    cluster.wait_for_two_copies()
    cluster.kill_everything()
    cluster.lose_memory()

    # On machines of their own, the notes would be out of sight, and the bookmarks would go with the disk.
    for file in [*state.glob("storage-1.*"), *state.glob("*.retired"), *state.glob("*.draining")]:
        file.unlink()
    if rolls_back:
        put_in_place(cluster, "storage-1", old_folder)
        for file, contents in old_bookmarks.items():
            file.write_bytes(contents)
    else:
        cluster.wipe("storage-1")
    cluster.start(*(name for name in names if name != "storage-0"))
    eventually(lambda: "salvage" in status() or has_leader(cluster), "a verdict")
    return cluster, saved


def test_the_later_run_stays(configured):
    cluster, saved = start_on_the_old_end(configured, rolls_back=False)
    assert not has_leader(cluster)
    cluster.start("storage-0")
    cluster.leader()
    assert cluster.read_run(2).records == saved


@open_bug(359, "a disk that goes back beside a late stand-in hides the later runs", always_shows=True)
def test_no_leader_starts_if_that_disk_goes_back_instead(configured):
    cluster, _ = start_on_the_old_end(configured, rolls_back=True)
    with known_bug():
        assert not has_leader(cluster)
