"""Finding the configuration in force opens nothing in the archive's folders."""

from harness.archivers import SHORT_VOLUMES
from harness.file_server import FileServer
from harness.histories import SMALL, save
from harness.waiting import eventually


def test_the_cluster_starts_while_the_first_folder_hangs(configured, cleanup):
    cluster = configured(settings=SHORT_VOLUMES, **SMALL)
    first, _ = [FileServer(cluster.root / name, cleanup) for name in "ab"]
    cluster.up()
    cluster.down()
    with first.hanging():
        command = cluster.spawn("up", "--detach", "--no-restart")
        eventually(lambda: command.poll() is not None, "`up` to end", cluster.allow(30))
        assert command.returncode == 0
        cluster.start_run()
        save(cluster, "key", 1)
