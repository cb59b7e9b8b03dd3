"""What a folder of volumes tells its readers."""

import resource
import shutil

from harness.archivers import ARCHIVE, SHORT_VOLUMES, wait_until_archived
from harness.archives import archive, flip, folders, manifest, volumes
from harness.dumps import PATIENT, hold_up_a_dump
from harness.histories import SMALL, save, take_run
from harness.waiting import eventually


def test_a_damaged_loose_volume_costs_no_other_run(running):
    cluster = running(**SMALL)
    cluster.stop_run()
    take_run(cluster, "whole")
    pair, loose = folders(cluster), cluster.root / "loose"
    for run in (1, 2):
        archive(cluster, pair, run=run)
        shutil.copytree(volumes(pair[0], run)[0], loose / f"reel-{run}")
    flip(loose / "reel-1" / "manifest.json", 40)
    assert len(cluster.objects("list", "--archive", loose, "--run", 2)) == 12


def test_each_volume_has_the_configuration_of_its_runs_start(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    cluster.reconfigure(settings={**SHORT_VOLUMES, "selection.min_charge": 40})
    cluster.pluck("apply")
    save(cluster, "key", 1)
    eventually(lambda: list(pair[0].glob("*/volume-*[0-9a-f]/manifest.json")), "a first volume")
    # One of these has opened after the change.
    count = len(list(pair[0].glob("*/volume-*"))) + cluster.status()["archive"]["waiting_volumes"]
    eventually(lambda: len(list(pair[0].glob("*/volume-*[0-9a-f]"))) > count + 2, "later volumes")
    cluster.stop_run()
    wait_until_archived(cluster)
    last = manifest(max(pair[0].glob("*/volume-*[0-9a-f]")))
    assert "min_charge" not in last["configuration"]


def test_a_dump_that_is_saved_after_a_roll_has_its_own_runs_configuration(archiving):
    cluster, pair = archiving(**PATIENT)
    cluster.reconfigure(settings={**ARCHIVE, "selection.min_charge": 40})
    cluster.pluck("apply")
    hold_up_a_dump(cluster)()
    wait_until_archived(cluster)
    (volume,) = pair[0].glob("run-000001/dump-*[0-9a-f]")
    assert "min_charge" not in manifest(volume)["configuration"]


def test_an_export_takes_more_runs_than_it_may_open_files(running):
    cluster, most = running(**SMALL), 48
    for run in range(most):
        save(cluster, f"run {run}", 1)
        cluster.pluck("run", "roll")
    cluster.stop_run()
    limited = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))}
    cluster.pluck("export", "--run", 1, "one", **limited)
    cluster.pluck("export", "--all-runs", "all", **limited)
    assert len(list((cluster.root / "all").glob("*.hdf5"))) == most
