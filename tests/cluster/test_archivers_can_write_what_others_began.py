"""An archiver goes on with a run whose folder another host, or root, has made."""

import os

from harness import archives
from harness.archivers import SHORT_VOLUMES
from harness.histories import SMALL, SMALL_DETECTOR, Machines
from harness.layout import THREE_SERVERS
from harness.service import give, save
from harness.users import NOBODY, as_user, run_as_nobody
from harness.waiting import PATIENCE_S, eventually


def wait_for_archived(cluster, count, seconds=PATIENCE_S):
    eventually(lambda: cluster.status()["archived"] == count, f"{count} archived records", seconds, every=0.5)


def test_an_archiver_takes_over_from_one_with_another_user_number(configured):
    cluster = configured(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    pair = archives.folders(cluster, "first", "second")
    for folder in pair:
        os.chown(folder, 0, NOBODY)
        folder.chmod(0o2775)
    cluster.reconfigure(settings={**SHORT_VOLUMES, "archive.dirs": list(map(str, pair))})
    machines = Machines(cluster)
    users = {host: NOBODY - n for n, host in enumerate(THREE_SERVERS)}
    for host, user in users.items():
        give(user, [cluster.root / host, *(cluster.root / host).rglob("*")])
        machines.on([host], "up", "--detach", "--no-restart", umask=0o002, **as_user(cluster, user))
    cluster.wait_until_healthy()
    cluster.start_run()
    save(cluster, "early", 1)
    wait_for_archived(cluster, 1, cluster.allow(20))
    writer = NOBODY - (pair[0] / "run-000001").stat().st_uid
    nodes = cluster.objects("nodes", "-c", machines.files["abc"[writer]])
    name = f"archiver-{writer}"
    cluster.fail("kill", name, pids=[node["pid"] for node in nodes if node["name"] == name])
    save(cluster, "late", 1)
    wait_for_archived(cluster, 2, cluster.allow(15))


def test_the_archive_catches_up_after_root_has_mended_it(configured):
    cluster = configured(settings=SHORT_VOLUMES, **SMALL)
    run_as_nobody(cluster)
    give(NOBODY, pair := archives.folders(cluster))
    cluster.up()
    cluster.start_run()
    save(cluster, "early", 1)
    wait_for_archived(cluster, 1)
    restart = cluster.kill(*cluster.names("archiver"))  # So that none is the first to make the run's folder.
    pair[0].rename(cluster.root / "replaced")
    give(NOBODY, archives.folders(cluster))
    mend = archives.arguments(pair, "--new-folder", pair[0])
    if cluster.pluck(*mend, user=0, group=0, umask=0o022, expect=None).returncode != 0:
        cluster.pluck(*mend)
    restart()
    save(cluster, "late", 1)
    wait_for_archived(cluster, 2, cluster.allow(15))
