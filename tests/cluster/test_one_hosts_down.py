"""On machines with folders of their own, one storage host's `down` excuses no old or empty folders."""

import shutil

import pytest

from harness import processes
from harness.layout import THREE_SERVERS
from harness.waiting import eventually
from test_identity import save
from test_separate_machines import machine


@pytest.mark.parametrize("folders", ["old", "empty"])
@pytest.mark.parametrize("end", ["one down", "crash", "every down"])
def test_folders_that_lack_a_stopped_run_pass_only_after_every_hosts_down(configured, end, folders):
    cluster = configured(hosts=THREE_SERVERS)
    options = {host: ("--host", host, "-c", machine(cluster, host)) for host in THREE_SERVERS}
    storage = [cluster.root / host / "state" / f"storage-{n}" for n, host in enumerate("abc")]

    def start():
        for up in [cluster.spawn("up", "--detach", "--no-restart", *each) for each in options.values()]:
            up.wait()
        cluster.shared_memory |= processes.shared_memory_folders(cluster.processes())

    def verdict():
        (status,) = cluster.objects("status", expect=None) or [{}]
        return (status.get("leader") or "log_end_unknown" in status.get("alarm_kinds", [])) and status

    start()
    cluster.wait_until_healthy()
    cluster.start_run()
    resume = cluster.fail("pause", "all", pids=cluster.servers())
    old = [shutil.copytree(folder, cluster.root / f"old-{folder.name}") for folder in storage]
    resume()
    cluster.wait_until_healthy()
    save(cluster, "lost", 2)
    cluster.stop_run()
    if end == "one down":
        leader = eventually(lambda: cluster.status()["leader"], "a leader")
        cluster.pluck("down", *options["b" if leader == "trigger-0" else "a"])
    for each in options.values() if end == "every down" else ():
        cluster.pluck("down", *each)
    cluster.kill_everything()

    for folder, copy in zip(storage, old, strict=True):
        shutil.rmtree(folder)
        if folders == "old":
            shutil.copytree(copy, folder)
    start()
    status = eventually(verdict, "a leader or the alarm")
    assert bool(status["leader"]) == (end == "every down"), status["alarms"]
