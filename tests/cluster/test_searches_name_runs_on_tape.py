"""A search of an archive's folder is not empty in silence if the run that it needs has left."""

from harness.archivers import SHORT_VOLUMES, wait_until_archived
from harness.archives import finished_volumes, volumes
from harness.histories import save
from harness.waiting import eventually, now


def test_a_run_is_named_though_the_start_of_the_next_is_on_tape_too(archiving):
    cluster, (folder, _) = archiving(SHORT_VOLUMES)
    for run in (1, 2):
        save(cluster, f"run {run}, ", 1)
        cluster.pluck("run", "roll")
    (record,) = cluster.objects("list", "--run", 2)

    def has_several_volumes():
        save(cluster, f"{now()}, ", 1)
        return len(finished_volumes(folder, 3)) >= 3

    eventually(has_several_volumes, "three volumes of run 3", every=0.5)
    cluster.stop_run()
    for run in (1, 2, 3):
        wait_until_archived(cluster, run)
    for path in (folder / "run-000002", *volumes(folder, 3)[:2]):
        path.rename(cluster.root / path.name)
    assert "run 2" in cluster.pluck("list", "--archive", folder, "--at", record["t"], expect=1).stderr
