"""A host that starts works with the configuration in force, whatever its own file says."""

import signal
import time

from harness.edits import many_hosts
from harness.histories import SMALL_DETECTOR, Machines, wait_for_the_notes
from harness.waiting import eventually


def test_one_hosts_restart_takes_no_edit_that_waits(configured):
    cluster = configured(hosts=many_hosts(1), detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    machines.up()
    cluster.start_run()
    file = machines.files["data0"]
    file.write_text(file.read_text().replace("[cluster]\n", "[cluster]\nstorage_quota_bytes = 2000000\n"))
    machines.on(["data0"], "down", "--keep-run")
    (started,) = machines.on(["data0"], "up", "--detach")
    assert "differs from the configuration in force in cluster.storage_quota_bytes" in started.stderr
    copies = [
        each.read_bytes() for each in (machines.state("data0") / "in-force").rglob("*") if each.is_file()
    ]
    assert any(b"[cluster]" in each for each in copies)
    assert not any(b"storage_quota_bytes" in each for each in copies)


def test_up_succeeds_on_an_added_host_that_guessed_its_ports_wrongly(configured):
    hosts = many_hosts(0)
    added = hosts | {"new": ["builder-1", "storage-3"]}
    cluster = configured(hosts=added, detector=SMALL_DETECTOR)
    machines = Machines(cluster)

    def hand_out(layout):
        cluster.reconfigure(hosts=layout)
        for file in machines.files.values():
            file.write_text(cluster.config.read_text())

    def is_healthy():
        statuses = cluster.objects("status", "-c", machines.files["control0"], expect=None)
        return any(each["leader"] and not each["not_ready"] + each["not_answering"] for each in statuses)

    hand_out(hosts)
    machines.start(hosts)
    eventually(is_healthy, "every node to be ready")
    wait_for_the_notes(cluster)
    machines.on(hosts, "down")
    hand_out(added)
    up = cluster.spawn("up", "--detach", "--timeout", 60, "--host", "new", "-c", machines.files["new"])
    while not list(machines.state("new").glob("logs/storage*")) and up.poll() is None:
        time.sleep(0.002)
    up.send_signal(signal.SIGSTOP)  # As if its rings took long to allocate.
    machines.start(hosts)
    eventually(is_healthy, "every node to be ready")
    up.send_signal(signal.SIGCONT)
    assert up.wait() == 0
