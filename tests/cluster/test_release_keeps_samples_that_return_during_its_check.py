"""A check that was made while the end of the log was unknown releases nothing once the disks are back."""

import shutil
import signal
from pathlib import Path

import pytest

from harness import blobs
from harness.histories import SMALL, TWO, save, start_in_doubt
from harness.holes import cold_start_without, take_run
from harness.releases import RELEASE, await_hold, held_before_worker
from harness.waiting import PATIENCE_S, eventually


def hold_after_the_first_comparison(release):
    """A large run's check takes minutes. A release that refuses at once is not held."""
    children = Path(f"/proc/{release.pid}/task/{release.pid}/children")
    while release.poll() is None:
        if workers := children.read_text().split():
            release.send_signal(signal.SIGSTOP)
            state = Path(f"/proc/{workers[0]}/stat")
            eventually(lambda: state.read_text().rsplit(") ")[-1][0] == "Z", "the comparison to end")
            return


@pytest.mark.parametrize("is_under_way", [False, True])
def test_the_run_stays(running, is_under_way):
    cluster = running(**SMALL)
    for batch in range(40):
        save(cluster, f"key{batch}-", 3)
        if any(pack.holders() == set(TWO) for pack in blobs.packs(cluster, 1)):
            break
    cluster.stop_run()
    blobs.wait_for_third_copies(cluster)
    cluster.kill_everything()
    for name in TWO:
        cluster.folder(name).rename(cluster.root / name)
    start_in_doubt(cluster)
    assert "those gaps" in cluster.pluck("export", "--run", 1, "a", expect=1).stderr
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    if is_under_way:
        hold_after_the_first_comparison(release := cluster.spawn(*RELEASE))

    restart = cluster.kill(*TWO)
    cluster.wipe(*TWO)
    for name in TWO:
        (cluster.root / name).rename(cluster.folder(name))
    restart()
    cluster.wait_until_healthy()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    if not is_under_way:
        release = cluster.spawn(*RELEASE)
    release.send_signal(signal.SIGCONT)
    release.wait(PATIENCE_S)
    assert cluster.verifies(1)


def test_a_pack_that_returns_under_a_leader_stays(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    cluster.wait_for_two_copies()
    cold_start_without(cluster, pack := blobs.packs(cluster, 1)[0])
    cluster.pluck("export", "--run", 1, "a", expect=1)
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    hold_after_the_first_comparison(release := cluster.spawn(*RELEASE))

    restart = cluster.kill(*cluster.names("storage"))
    pack.mend()
    restart()
    cluster.wait_until_healthy()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    release.send_signal(signal.SIGCONT)
    assert release.wait(PATIENCE_S) == 1 and cluster.verifies(1)


@pytest.mark.parametrize("what", ["pack", "pack in a copied file", "last record"])
def test_what_returns_after_its_last_comparison_stays(running, what):
    cluster = running(**SMALL)
    take_run(cluster, 3)
    lost = blobs.page_with(cluster, "key-003") if what == "last record" else blobs.packs(cluster, 1)[0]
    files = {file: file.read_bytes() for file, _ in lost.places}
    if what == "pack in a copied file":
        cluster.down()
        for file in files:
            file.unlink()
        cluster.up()
    else:
        cold_start_without(cluster, lost)
    cluster.pluck("export", "--run", 1, "a", expect=1)
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    release = held_before_worker(cluster, 2 if what == "last record" else 4)

    if what == "pack in a copied file":
        for file, contents in files.items():
            file.write_bytes(contents)
    else:
        restart = cluster.kill(*cluster.names("storage"))
        lost.mend()
        restart()
        cluster.wait_until_healthy()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    release.send_signal(signal.SIGCONT)
    assert release.wait(PATIENCE_S) == 1 and cluster.verifies(1)


def test_what_a_node_in_service_brings_between_two_absences_stays(running):
    cluster = running(**SMALL)
    take_run(cluster, 3)
    lost = blobs.packs(cluster, 1)[0]
    visitor = min(lost.holders())
    cold_start_without(cluster, lost)
    cluster.pluck("export", "--run", 1, "a", expect=1)
    shutil.copytree(cluster.root / "a", cluster.root / "b")
    release = held_before_worker(cluster, 2, 3, 4)
    restart = cluster.kill(visitor)
    release.send_signal(signal.SIGCONT)
    await_hold(release)  # The last look has begun without it.
    restart()
    cluster.wait_until_healthy()
    release.send_signal(signal.SIGCONT)
    await_hold(release)  # It has said that it lacks the pack.

    restart = cluster.kill(visitor)
    lost.places = [each for each in lost.places if cluster.folder(visitor) in each[0].parents]
    lost.mend()
    restart()
    eventually(lambda: cluster.verifies(1), "the run to be whole")
    cluster.wait_for_two_copies()
    restart = cluster.kill(visitor)
    release.send_signal(signal.SIGCONT)
    assert release.wait(PATIENCE_S) == 1
    restart()
    eventually(lambda: cluster.verifies(1), "the run to be whole still")
