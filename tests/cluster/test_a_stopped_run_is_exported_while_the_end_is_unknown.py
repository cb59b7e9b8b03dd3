"""While the end of the log is unknown, `export` reads what is left, also of a run that has stopped."""

import pytest

from harness import blobs
from harness.exports import exported
from test_identity import SMALL, save
from test_salvage import TWO, start_in_doubt


@pytest.mark.parametrize("has_stopped", [False, True])
def test_a_new_folder_gets_the_records(running, has_stopped):
    cluster = running(**SMALL)
    save(cluster, "key", 6)
    if has_stopped:
        cluster.stop_run()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)

    done = cluster.pluck("export", "--run", 1, "new", expect=None)
    assert len(exported(cluster.root / "new")) == 6, done.stderr
