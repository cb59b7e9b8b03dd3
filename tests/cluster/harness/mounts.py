"""Storage folders on mounts of their own."""

from .cluster import json_lines
from .disks import RemovableDisk, SmallDisk
from .layout import THREE_SERVERS
from .waiting import eventually

ONE_SERVER = {"server": [name for names in THREE_SERVERS.values() for name in names]}


def lay_out_storage_dirs(configured, cleanup, disk_of_node):
    """Returns the cluster, and what is mounted on each of its storage_dirs."""
    cluster = configured(hosts=ONE_SERVER)
    for name in set(disk_of_node):
        cleanup.enter_context(SmallDisk(cluster.root / f"disk-{name}"))
    mounts = []
    for node, name in enumerate(disk_of_node):
        source = cluster.root / f"disk-{name}" / str(node)
        source.mkdir()
        mounts.append(cleanup.enter_context(RemovableDisk(cluster.root / f"mnt{node}", source)))
    with open(cluster.config, "a") as config:
        config.write('storage_dirs = ["mnt0", "mnt1", "mnt2"]\n')
    return cluster, mounts


def with_storage_dirs(configured, cleanup, disk_of_node):
    cluster, mounts = lay_out_storage_dirs(configured, cleanup, disk_of_node)
    cluster.up()
    cluster.start_run()
    return cluster, mounts


def findings(cluster, topic, verdict):
    found = json_lines(cluster.pluck("check", "--json", expect=None))
    return [each["text"] for each in found if (each["check"], each["verdict"]) == (topic, verdict)]


def await_alarm(cluster, name, words):
    eventually(lambda: any(words in alarm for alarm in cluster.alarms_of(name)), f"{words!r} from {name}", 20)
