"""Changes within a run that meet a host which is behind, or a release that is too old."""

from harness import processes
from harness.histories import SMALL, SMALL_DETECTOR, Machines
from harness.last_release import installed, last_release
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def test_no_node_makes_way_for_a_release_that_lacks_the_format(running):
    cluster = running(restart=True, **SMALL)
    names = cluster.names("monitor", "builder", "storage", "readout")
    before = cluster.pids(*names)
    with installed(last_release()):
        cluster.up(restart=True)
    assert "the cluster has format 6" in cluster.pluck("restart", "--timeout", 5, expect=1).stderr
    assert cluster.pids(*names) == before

    cluster.up(restart=True)
    assert "No node is stale" in cluster.pluck("restart").stderr


def test_apply_returns_once_hosts_without_a_stale_node_have_the_file_too(configured):
    """The supervisor of 972fa891 ends the link processes of a host that has an earlier one."""
    cluster = configured(hosts=THREE_SERVERS, detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    machines.up()
    cluster.reconfigure(settings={"cluster.same_disk": True})
    cluster.pluck("apply")
    for host in machines.files:
        assert b"same_disk = true" in (machines.state(host) / "in-force" / "pluck.toml.copy").read_bytes()


def test_finders_end_that_left_the_file_while_no_supervisor_ran(running):
    cluster = running(restart=True, settings={"hits.threshold": 900}, **SMALL)
    (finder,) = cluster.pids("finder-0")
    processes.kill([processes.parent_of(finder)])
    cluster.reconfigure(settings={})
    cluster.pluck("apply", "--no-restart")
    cluster.up(restart=True)
    eventually(lambda: not processes.is_alive(finder), "the finder to end", 10)
