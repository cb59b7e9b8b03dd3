"""A follower tells of a run that has gone to tape, and gives all the rest."""

from harness.archives import archive, folders
from harness.histories import SMALL, save
from harness.known_bugs import known_bug, open_bug
from test_python import pluck  # noqa: F401


@open_bug(906, "a follower of an archive skips a run on tape in silence")
def test_a_follower_of_a_folder_tells_of_a_run_that_has_left_it(configured, pluck):  # noqa: F811
    cluster = configured(**SMALL)
    cluster.up()
    pair = folders(cluster)
    for _ in range(3):
        run = cluster.start_run()
        save(cluster, f"run {run}, ", 1)
        cluster.stop_run()
        archive(cluster, pair, run=run)
    (pair[0] / "run-000002").rename(cluster.root / "tape")
    runs, told = [], ""
    try:
        runs.extend(record.run for record in pluck.Archive(pair[0]).follow_records(1))
    except pluck.PluckError as error:
        told = str(error)
    assert runs == [1, 3]
    with known_bug():
        assert "run 2" in told
