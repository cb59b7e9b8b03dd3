"""Backups, new beginnings, and the starts that follow them."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.detector import Detector

from . import processes
from .client import decision
from .folders import back_up, contents, put_in_place
from .waiting import eventually

SMALL_DETECTOR = Detector(modules=2, buffer_s=2)
SMALL = {"detector": SMALL_DETECTOR, "readouts": 1, "builders": 1}
TWO = ("storage-0", "storage-1")
STORAGE = (*TWO, "storage-2")
# Longer than it takes storage nodes to compare what they hold, and to delete what they are told to.
GOSSIP_S = 3
# Longer than a host's note lags behind the log.
NOTE_S = 1.5
# A page lists only so many.
LISTED_ERAS = 16
BOOKMARKS, NOTES = "*.bookmark", "*.note"


def save(cluster, prefix, count=12):
    for n in range(count):
        assert cluster.results(decision(f"{prefix}{n}", modules="all")) == ["saved"]


def take_run(cluster, prefix):
    """Returns its records."""
    run = cluster.start_run()
    save(cluster, prefix)
    cluster.stop_run()
    return cluster.read_run(run).records


def assert_takes_data(cluster):
    run = cluster.start_run()
    assert cluster.results(decision(f"new in {run}")) == ["saved"]
    cluster.stop_run()
    assert cluster.verifies(run)
    return run


def listed(cluster, run, expect=0):
    records = cluster.objects("list", "--run", run, expect=expect)
    return [(record["trigger"], record["key"]) for record in records]


def alarms(cluster):
    return " ".join(cluster.status()["alarms"])


def release_arguments(cluster, run, folder):
    cluster.pluck("export", "--run", run, folder)
    shutil.copytree(cluster.root / folder, cluster.root / f"{folder}-copy")
    return "release", "--run", run, "--same-filesystem", folder, f"{folder}-copy"


def release(cluster, run, folder="export"):
    cluster.pluck(*release_arguments(cluster, run, folder))


def retire_and_drain(cluster, name, *options):
    cluster.pluck("retire", name, "--yes", *options)
    eventually(lambda: cluster.objects("status", *options)[0]["single_copy_blobs"] == 0, "it to be drained")


def cut_power(cluster):
    cluster.kill_everything()
    cluster.lose_memory()


# What the hosts keep outside the storage folders.


def witness_files(cluster, *patterns):
    return {file for pattern in patterns for file in cluster.root.rglob(pattern)}


def forget(cluster, *patterns):
    for file in witness_files(cluster, *patterns):
        file.unlink()


def remember(cluster, *patterns):
    """Returns the function that puts those files back as they are now."""
    old = {file: file.read_bytes() for file in witness_files(cluster, *patterns)}

    def roll_back():
        forget(cluster, *patterns)
        for file, data in old.items():
            file.write_bytes(data)

    return roll_back


def wait_for_the_notes(cluster):
    time.sleep(cluster.allow(NOTE_S))


# Starts.


def start_hosts(cluster, hosts=None, **options):
    """Whatever comes of it."""
    hosts = hosts or cluster.layout.hosts or [None]

    def up(host):
        where = ("--host", host) if host else ()
        cluster.pluck("up", "--detach", "--no-restart", *where, expect=None, **options)

    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(up, hosts))
    cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())


def start_without(cluster, absent):
    """By hand, and so the retired nodes too."""
    cluster.start(*(name for name in cluster.nodes() if name != absent))


def verdict(cluster):
    """The status, once there is a leader or the end of the log is unknown."""

    def decided():
        (status,) = cluster.objects("status", expect=None) or [{}]
        return (status.get("leader") or "log_end_unknown" in status.get("alarm_kinds", [])) and status

    return eventually(decided, "a leader or a doubt")


def assert_in_doubt(cluster):
    status = verdict(cluster)
    assert not status["leader"], f"run {status['run']}"


def start_in_doubt(cluster):
    if cluster.layout.hosts:
        start_hosts(cluster)
        assert_in_doubt(cluster)
    else:
        assert "pluck salvage" in cluster.pluck("up", "--detach", "--no-restart", expect=1).stderr

    def once_etcd_answers():
        """A node calls the end unknown only while etcd confirms that no node leads."""
        said = alarms(cluster)
        return None if said.endswith("(waiting for etcd)") and "is unknown" not in said else [said]

    assert "end of the log is unknown" in eventually(once_etcd_answers, "etcd to answer", 15)[0]


def salvage(cluster, *options):
    cluster.pluck("salvage", *options, "--yes")


def begin_anew(cluster, *down_options, emptied=STORAGE):
    cluster.pluck("down", *down_options)
    cluster.wipe(*emptied)
    start_in_doubt(cluster)
    salvage(cluster, "--empty")


# Backups.


def back_up_all(cluster, *down_options):
    cluster.pluck("down", *down_options)
    backups = {name: back_up(cluster, name) for name in STORAGE}
    cluster.up()
    return backups


def put_all_in_place(cluster, folders):
    for name, folder in folders.items():
        put_in_place(cluster, name, folder)


def restart_with(cluster, folders):
    """It must need no operator."""
    cluster.down()
    put_all_in_place(cluster, folders)
    cluster.up()


def restore(cluster, backups, *salvage_options):
    """As the manual says."""
    cluster.down()
    put_all_in_place(cluster, backups)
    start_in_doubt(cluster)
    salvage(cluster, *salvage_options)


def restore_on_new_hosts(cluster, backups, *down_options):
    """No host has heard of anything later, so the backup's open run goes on, and numbers are used again."""
    cluster.pluck("down", *down_options)
    put_all_in_place(cluster, backups)
    forget(cluster, BOOKMARKS, NOTES)
    cluster.up()


def restart_on(cluster, name, folder):
    restart = cluster.kill(name)
    put_in_place(cluster, name, folder)
    restart()


def assert_refused(cluster, name, folder, cause):
    assert any(cause in alarm for alarm in cluster.alarms_of(name)), cluster.status()["alarms"]
    assert contents(cluster.folder(name) / "blobs") == contents(folder)


def stored(cluster, names=STORAGE):
    return {name: contents(cluster.folder(name) / "blobs") for name in names}


class Machines:
    """Each host has a folder of its own, with its copy of the configuration file."""

    def __init__(self, cluster):
        self._cluster = cluster
        cluster.pluck("credentials")
        self.files = {}
        for host in cluster.layout.hosts:
            shutil.copytree(cluster.root / "state" / "credentials", self.state(host) / "credentials")
            self.files[host] = Path(shutil.copy(cluster.config, cluster.root / host))

    def state(self, host):
        return self._cluster.root / host / "state"

    def folder(self, name):
        return self.state(self._cluster.layout.host_of(name)) / name

    def on(self, hosts, *command, **options):
        def run(host):
            return self._cluster.pluck(*command, "--host", host, "-c", self.files[host], **options)

        with ThreadPoolExecutor(len(self.files)) as pool:
            return list(pool.map(run, hosts))

    def start(self, hosts=None):
        """Whatever comes of it."""
        self.on(hosts or self.files, "up", "--detach", expect=None)
        self._cluster.shared_memory |= processes.shared_memory_folders(self._cluster.processes())

    def up(self):
        self.start()
        self._cluster.wait_until_healthy()

    def down(self, *options):
        self.on(self.files, "down", *options)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.folder(name))
