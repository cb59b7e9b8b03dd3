"""Lost samples that are back when the leader decides on a release stay, however they came."""

import shutil
import signal
import subprocess

import pytest

from harness import blobs
from harness.command_path import CommandPath
from harness.histories import SMALL
from harness.holes import cold_start_without, take_run
from harness.releases import RELEASE, held_before_worker
from harness.waiting import PATIENCE_S, eventually


def export_with_gaps(cluster):
    assert "samples of record" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
    shutil.copytree(cluster.root / "a", cluster.root / "b")


def held_on_its_way(cluster, cleanup):
    """Returns the function that lets the command reach the leader, and gives its exit status and errors."""
    path = cleanup.enter_context(CommandPath(cluster))
    path.hold("release")
    release = path.spawn(*RELEASE, stderr=subprocess.PIPE)
    path.wait_until_caught()
    release.send_signal(signal.SIGSTOP)  # So that it does not give up.

    def finish():
        path.release()
        release.send_signal(signal.SIGCONT)
        errors = release.communicate(timeout=PATIENCE_S)[1].decode()
        return release.returncode, errors

    return finish


def retire(cluster, name):
    eventually(lambda: cluster.pluck("retire", name, "--yes", expect=None).returncode == 0, "retire")


def leave_a_pack_on_a_retired_node(cluster):
    """Returns that node, which is off, and the function that starts it."""
    take_run(cluster, 3)
    pack = blobs.packs(cluster, 1)[0]
    keeper, other = sorted(pack.holders())
    bring_back, restart = cluster.kill(keeper), cluster.kill(other)
    pack.places = [each for each in pack.places if cluster.folder(keeper) not in each[0].parents]
    pack.destroy()
    restart()
    retire(cluster, keeper)
    cluster.wait_for_two_copies()
    export_with_gaps(cluster)
    return keeper, bring_back


@pytest.mark.parametrize("how", ["restart", "restart and takeover", "copied file"])
def test_a_pack_on_a_node_in_service_stays(running, cleanup, how):
    cluster = running(**SMALL)
    take_run(cluster, 3)
    lost = blobs.packs(cluster, 1)[0]
    files = {file: file.read_bytes() for file, _ in lost.places}
    if how == "copied file":
        cluster.down()
        for file in files:
            file.unlink()
        cluster.up()
    else:
        cold_start_without(cluster, lost)
    export_with_gaps(cluster)
    finish = held_on_its_way(cluster, cleanup)

    if how == "copied file":
        for file, contents in files.items():
            file.write_bytes(contents)
    else:
        restart = cluster.kill(*cluster.names("storage"), *([cluster.leader()] if "takeover" in how else []))
        lost.mend()
        restart()
        cluster.wait_until_healthy()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    status, errors = finish()
    assert status == 1 and "is not released" in errors and cluster.verifies(1)


@pytest.mark.parametrize("leaves", [False, True])
def test_a_pack_from_a_retired_node_stays(running, cleanup, leaves):
    cluster = running(**SMALL, storage=4)
    keeper, bring_back = leave_a_pack_on_a_retired_node(cluster)
    finish = held_on_its_way(cluster, cleanup)
    bring_back()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    if leaves:
        cluster.wait_for_two_copies()
        cluster.kill(keeper)
    status, errors = finish()
    assert status == 1 and "is not released" in errors and cluster.verifies(1)


def test_a_pack_from_a_node_that_was_reinstated_within_one_look_stays(running):
    cluster = running(**SMALL, storage=4)
    keeper, bring_back = leave_a_pack_on_a_retired_node(cluster)
    release = held_before_worker(cluster, 4)
    cluster.pluck("reinstate", keeper)
    bring_back()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    cluster.wait_for_two_copies()
    cluster.kill(keeper)
    retire(cluster, keeper)
    cluster.wait_for_two_copies()
    assert cluster.verifies(1)
    release.send_signal(signal.SIGCONT)
    assert release.wait(PATIENCE_S) == 1 and cluster.verifies(1)


def test_a_node_that_falls_silent_holds_up_the_release(running, cleanup):
    cluster = running(**SMALL, storage=4)
    keeper, _ = leave_a_pack_on_a_retired_node(cluster)
    finish = held_on_its_way(cluster, cleanup)
    silent = max(set(cluster.names("storage")) - {keeper})
    resume = cluster.pause(silent)
    status, errors = finish()
    assert status == 1 and f"{silent} does not answer" in errors
    resume()
    eventually(lambda: cluster.pluck(*RELEASE, expect=None).returncode == 0, "the release")


@pytest.mark.parametrize("takeover", [False, True])
def test_the_run_is_released_if_nothing_returns(running, cleanup, takeover):
    cluster = running(**SMALL, storage=4)
    leave_a_pack_on_a_retired_node(cluster)
    finish = held_on_its_way(cluster, cleanup)
    if takeover:
        cluster.kill(cluster.leader())
    assert finish()[0] == 0
    assert "released" in cluster.pluck("verify", "--run", 1, expect=1).stderr
