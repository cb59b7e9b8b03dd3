"""Whoever moves volumes to tape may take each one as soon as its name does not end in `.partial`."""

import shutil
import signal
import time

from harness import processes
from harness.archivers import frozen_worker, restart_archiver, wait_until_archived
from harness.archives import archive, contents, folders, held_before_rename, manifest, volumes
from harness.histories import SMALL, save
from harness.waiting import eventually


def named(folder):
    return [volume for volume in folder.glob("run-*/*") if volume.suffix != ".partial"]


def name_a_volume_that_the_leader_does_not_hear_of(cluster, pair):
    """The archiver is left paused."""
    (once := cluster.root / "stop-once").touch()
    restart_archiver(cluster, stop_before="volume", stop_once=once)
    save(cluster, "key", 2)
    cluster.stop_run()
    worker = frozen_worker(cluster)
    processes.pause([processes.parent_of(worker)])
    processes.send([worker], signal.SIGCONT)
    eventually(lambda: named(pair[1]), "the volume's name")


def test_the_command_names_no_folder_that_it_still_writes_or_copies(running):
    cluster = running(**SMALL)
    save(cluster, "key", 2)
    cluster.stop_run()
    a, b, c = folders(cluster, *"abc")
    for pair, last_file in (((a, b), 10), ((a, c), 5)):
        process = held_before_rename(cluster, last_file, pair)
        assert contents(pair[1]) and not named(pair[1])
        process.kill()
        process.communicate()
        archive(cluster, pair)
        assert volumes(pair[1]) == named(pair[1]) and contents(pair[1]) == contents(a)


def test_a_copy_that_an_archiver_makes_up_for_is_named_last(archiving):
    cluster, pair = archiving()
    name_a_volume_that_the_leader_does_not_hear_of(cluster, pair)
    shutil.rmtree(*named(pair[1]))  # As if it had died between its two renames.
    (once := cluster.root / "stop-once").touch()
    restart_archiver(cluster, stop_before="/packs-", stop_once=once)
    eventually(lambda: not once.exists(), "the copying")
    worker = frozen_worker(cluster)
    assert contents(pair[1]) and not named(pair[1])
    processes.send([worker], signal.SIGCONT)
    wait_until_archived(cluster)
    assert contents(pair[0]) == contents(pair[1])


def test_a_volume_that_has_gone_to_tape_does_not_come_again_with_other_files(archiving):
    cluster, pair = archiving()
    name_a_volume_that_the_leader_does_not_hear_of(cluster, pair)
    on_tape = manifest(*named(pair[1]))
    for folder in pair:
        shutil.rmtree(*named(folder))
    time.sleep(1)  # No file may have the time of its writing.
    restart_archiver(cluster)
    wait_until_archived(cluster)
    assert [manifest(volume) for folder in pair for volume in named(folder)] == [on_tape] * 2
