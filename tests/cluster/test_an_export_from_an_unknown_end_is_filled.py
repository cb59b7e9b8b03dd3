"""If the data comes back, repeating an export fills its gaps, also if the log's end was unknown."""

from harness import blobs
from harness.exports import comparable, exported
from test_identity import SMALL, save
from test_salvage import TWO, start_in_doubt


def test_the_repeat_succeeds_once_the_disks_are_back(running):
    cluster = running(**SMALL)
    for batch in range(40):
        save(cluster, f"key{batch}-", 3)
        if any(pack.holders() == set(TWO) for pack in blobs.packs(cluster, 1)):
            break
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    for name in TWO:
        cluster.folder(name).rename(cluster.root / name)
    start_in_doubt(cluster)
    assert "repeat the command" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr

    cluster.kill_everything()
    cluster.wipe(*TWO)
    for name in TWO:
        (cluster.root / name).rename(cluster.folder(name))
    cluster.up()
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
    repeated = cluster.pluck("export", "--run", 1, "a", expect=None)
    assert repeated.returncode == 0, repeated.stderr
    assert exported(cluster.root / "a") == comparable(cluster.read_run(1).records)
