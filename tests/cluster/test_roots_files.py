"""The service has a user of its own, and root has been at work in its folders."""

import subprocess
import time

import pytest

from harness.histories import SMALL
from harness.service import give, save
from harness.users import NOBODY, run_as_nobody
from harness.waiting import PATIENCE_S, eventually

# Longer than reads may fail before a node takes that for damage.
PASSING_TROUBLE_S = 22


@pytest.fixture
def cluster(configured):
    cluster = configured(**SMALL)
    run_as_nobody(cluster)
    cluster.up()
    cluster.start_run()
    save(cluster, "key", 3)
    return cluster


def packs(cluster):
    return list(cluster.root.glob("state/storage-*/blobs/run1-*"))


def test_check_finds_files_that_a_node_may_not_read(cluster):
    cluster.down()
    cluster.pluck("check")
    give(0, packs(cluster))
    assert "Permission denied" in cluster.pluck("check", expect=1).stdout


def assert_all_is_the_users(cluster):
    assert {path.lstat().st_uid for path in (cluster.root / "state").rglob("*")} == {NOBODY}


def test_another_user_is_refused_by_all_that_writes_the_state(cluster):
    def assert_refused(*commands):
        for user in (0, NOBODY - 1):
            for command in commands:
                assert "sudo -u 'nobody'" in cluster.pluck(*command, user=user, expect=1).stderr

    starts = [("up", "--detach"), ("up",), ("node", "storage-0")]
    assert_refused(*starts, ("down",), ("down", "--force"))
    cluster.pluck("run", "roll", user=0)
    save(cluster, "later", 3)
    cluster.down()
    assert_refused(*starts)
    assert "another user, nobody" in cluster.pluck("check", user=0, expect=1).stdout
    assert_all_is_the_users(cluster)
    cluster.up()
    assert len(cluster.objects("list", "--run", 2)) == 3


def test_root_begins_nothing_in_a_folder_that_was_prepared_for_a_user(configured):
    cluster = configured(**SMALL)
    run_as_nobody(cluster)
    (cluster.root / "state").mkdir()
    give(NOBODY, [cluster.root / "state"])
    for command in (("up", "--detach"), ("credentials",)):
        assert "another user, nobody" in cluster.pluck(*command, user=0, expect=1).stderr
    assert not list((cluster.root / "state").iterdir())


def test_roots_apply_leaves_the_configuration_in_force(cluster):
    cluster.reconfigure(settings={"selection.min_charge": 40})
    assert "another user, nobody" in cluster.pluck("apply", user=0, group=0, umask=0o027, expect=1).stderr
    assert_all_is_the_users(cluster)
    cluster.pluck("apply")
    cluster.reconfigure(settings={"selection.min_charge": 40, "simulation.seed": 8})  # For a later restart.

    cluster.kill_everything()
    cluster.lose_memory()
    cluster.up()
    assert "simulation.seed" in [each["key"] for each in cluster.objects("apply", "--dry-run", expect=None)]


def test_a_copy_in_force_that_cannot_be_read_is_not_taken_for_none(cluster):
    cluster.kill_everything()
    copies = list(cluster.root.glob("state/in-force/*.copy"))
    give(0, copies)
    copies[0].chmod(0o640)
    assert "cannot read the configuration in force" in cluster.pluck("up", "--detach", expect=1).stderr
    give(NOBODY, copies)
    cluster.up()


def test_files_that_a_node_may_not_read_are_not_lost(cluster):
    cluster.down()
    give(0, packs(cluster))
    cluster.up()
    lost_after = time.monotonic() + PASSING_TROUBLE_S
    cluster.start_run()
    save(cluster, "later", 3)
    assert cluster.verifies(2)
    time.sleep(max(0, lost_after - time.monotonic()))

    reader = cluster.spawn("get", "--run", 1, "1-3", stderr=subprocess.PIPE)
    time.sleep(3)
    status = cluster.status()
    give(NOBODY, packs(cluster))
    errors = reader.communicate(timeout=PATIENCE_S)[1].decode()
    assert "Permission denied" in " ".join(status["alarms"])
    assert "lost" not in errors and "data_lost" not in status["alarm_kinds"]
    eventually(lambda: cluster.verifies(1), "the files to be read again")
