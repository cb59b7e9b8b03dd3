"""A volume may leave or return after an export has counted a file's records, and before it writes them."""

import os
import signal
import subprocess

import h5py

from harness import exports
from harness.archivers import SHORT_VOLUMES, await_freed, wait_until_archived
from harness.archives import faults, finished_volumes, manifest
from harness.client import decision
from harness.waiting import PATIENCE_S, eventually


def held_after_counting(cluster, name, *options):
    process = cluster.spawn("export", name, *options, env=faults(stop_at_fork=1), stderr=subprocess.PIPE)
    assert os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED
    return process


def finish(process):
    process.send_signal(signal.SIGCONT)
    said = process.communicate(timeout=PATIENCE_S)[1].decode()
    return process.returncode, said


def triggers_in(volume):
    with h5py.File(volume / "index.hdf5") as index:
        return index["records/trigger"][:].tolist()


def test_an_export_names_a_volume_that_leaves_and_takes_one_that_returns(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    away = pair[1].rename(cluster.root / "away")

    def save(key):
        """At once, since age cuts no more volumes while eight wait."""
        assert cluster.results(*(decision(f"{key}{n}", modules="all") for n in range(3))) == ["saved"] * 3

    for key in ("early", "middle"):
        save(key)
        waiting = cluster.status()["archive"]["waiting_volumes"]
        eventually(lambda: cluster.status()["archive"]["waiting_volumes"] > waiting + 1, "later volumes")
    save("late")
    cluster.stop_run()
    records = exports.comparable(cluster.objects("get", "1-9"))
    held = {name: held_after_counting(cluster, name, "--layout", name) for name in ("groups", "tables")}
    away.rename(pair[1])
    wait_until_archived(cluster)
    await_freed(cluster, pair[0], 1)
    whole = [each for folder in pair for each in finished_volumes(folder)]
    # A volume closes after the next has opened, so the empty ones beside it may have its records' pages too.
    early, late = (max(manifest(each)["volume"] for each in whole if n in triggers_in(each)) for n in (3, 7))
    middle = [each for each in whole if early < manifest(each)["volume"] < late]
    first, last = (manifest(each)["volume"] for each in (middle[0], middle[-1]))
    named = f"volume {first} is" if first == last else f"volumes {first}-{last} are"
    tape = {each: each.rename(cluster.root / f"tape-{n}") for n, each in enumerate(middle)}

    for name, process in held.items():
        code, said = finish(process)
        assert code == 1 and "records 4-6" in said and f"{named} missing from {pair[0]}" in said, said
        (file,) = exports.listed_files(cluster.root / name)
        assert (file["records"], file["lost"]["records"]) == (6, [[4, 6]])
    assert exports.exported(cluster.root / "groups") == records[:3] + records[6:]

    process = held_after_counting(cluster, "returned")
    for place, volume in tape.items():
        volume.rename(place)
    _, said = finish(process)
    assert exports.exported(cluster.root / "returned") == records and "records 4-6" not in said, said
    for name in held:
        (summary,) = cluster.objects("export", name, "--layout", name)
        assert summary["records"] == 9 and "lost" not in summary
