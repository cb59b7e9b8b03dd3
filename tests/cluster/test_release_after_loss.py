"""A loss excuses `release` from comparing only what is lost."""

from harness import blobs
from harness.histories import SMALL, back_up_all, release_arguments, restore_on_new_hosts, save


def test_accepted_losses_do_not_excuse_an_export_of_other_records(running):
    cluster = running(**SMALL)
    save(cluster, "common", 1)
    backups = back_up_all(cluster, "--keep-run")
    save(cluster, "abandoned", 3)
    cluster.stop_run()
    release = release_arguments(cluster, 1, "export")
    restore_on_new_hosts(cluster, backups)
    lost = blobs.packs(cluster, 1)
    save(cluster, "kept", 3)
    cluster.stop_run()
    for pack in lost:
        pack.destroy()
    assert not cluster.verifies(1)

    assert "is not that of the stored run" in cluster.pluck(*release, "--accept-losses", expect=1).stderr
    assert [record["key"] for record in cluster.objects("get", "--run", 1, "2-4")] == [
        "kept0",
        "kept1",
        "kept2",
    ]
