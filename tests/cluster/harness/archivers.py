"""Clusters with `[archive]`, and what tests ask of their archivers and of the freed log."""

import pytest

from . import blobs, processes
from .archives import blobs_in, faults, folders, manifest, volumes
from .histories import SMALL
from .waiting import eventually
from .web import Site

ARCHIVE = {"archive.dirs": ["a", "b"], "archive.same_filesystem": True}
SHORT_VOLUMES = {**ARCHIVE, "archive.volume_s": 1}


@pytest.fixture
def archiving(configured):
    """Makes a cluster with a run open, and gives it and its two folders."""

    def make(settings=ARCHIVE, restart=False, **options):
        cluster = configured(settings=settings, **(options or SMALL))
        pair = folders(cluster)
        cluster.up(restart)
        cluster.start_run()
        wait_until_fit(cluster)
        return cluster, pair

    return make


def wait_until_fit(cluster):
    site = Site(cluster)
    names = [f'pluck_archiver_fit{{node="{name}"}}' for name in cluster.names("archiver")]
    cluster.wait_until_healthy()
    eventually(lambda: all(map(site.metrics().get, names)), "the archivers to be at work")
    eventually((cluster.root / "b" / "pluck-archive.json").exists, "the marks")


def wait_until_archived(cluster, run=1):
    eventually(lambda: cluster.objects("runs")[run - 1]["samples"] == "archived", f"run {run} to be archived")
    eventually(lambda: not blobs.packs(cluster, run), "its packs to go")


def wait_for_alarm(cluster, words):
    eventually(lambda: any(words in alarm for alarm in cluster.status()["alarms"]), f"the alarm {words!r}")


def assert_each_has_all(cluster, pair, run=1):
    """Also that no attempt has left anything."""
    saved = cluster.objects("runs")[run - 1]["saved"]
    for folder in pair:
        eventually(lambda: not list(folder.rglob("*.partial")), "what attempts have left to go")
        assert blobs_in(folder, run)
        (verdict,) = cluster.objects("verify", "--archive", folder, "--run", run)
        assert verdict["records_checked"] == saved > 0


def restart_archiver(cluster, name="archiver-0", **switches):
    cluster.kill(name)
    cluster.start(name, env=faults(**switches))
    wait_until_fit(cluster)


def frozen_worker(cluster):
    return eventually(lambda: list(filter(processes.is_paused, cluster.processes())), "a worker to stop")[0]


def await_freed(cluster, folder, run):
    pages = manifest(volumes(folder, run)[-1])["pages"]
    middle = (pages["begin"] + pages["end"]) // 2  # After a roll, the next run needs the last ones.
    eventually(lambda: min(blobs.pages(cluster), default=0) > middle, f"the pages of run {run} to go")


def answers(cluster, run):
    commands = (["list"], ["get", "--from", 0], ["replay"], ["livetime"])
    (explained,) = cluster.objects("explain", "--run", run, 2)
    shown = Site(cluster).get("records", run=run), Site(cluster).get("picture", run=run, trigger=2)
    return [cluster.objects(*command, "--run", run) for command in commands], explained["saved_at"], shown


def run_lines(cluster):
    return [{**run, "samples": None} for run in cluster.objects("runs")]


def retried(cluster, line):
    (outcome,) = cluster.submit(line)
    return outcome.result, outcome.last["run"], outcome.last["trigger"]


def start_next_in_new_files(cluster):
    """A file of pages is written again only once half of them are freed."""
    cluster.stop_run()
    cluster.down()
    cluster.up()
    cluster.start_run()


def with_storage_down(cluster, change, changed):
    restart = cluster.kill(*cluster.names("storage"))
    for blob in changed:
        change(blob)
    restart()
    cluster.wait_until_healthy()
