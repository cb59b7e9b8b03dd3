"""`pluck check` finds what is set up wrongly, and other commands name a refused connection's cause."""

import re
import shutil
import socket
import time

from checker.detector import Detector
from harness.clocks import skewed
from harness.cluster import json_lines
from harness.layout import THREE_SERVERS
from harness.waiting import eventually


def faults(cluster, *options, **more):
    done = cluster.pluck("check", "--json", *options, expect=None, **more)
    findings = json_lines(done)
    found = [(each["check"], each["text"]) for each in findings if each["verdict"] == "fault"]
    assert findings and done.returncode == (1 if found else 0)
    return found


def other_config(cluster, **changes):
    """The options for a command whose configuration differs so from the cluster's."""
    return "-c", cluster.other_file(**changes)


def test_a_sound_cluster_passes_before_and_after_up(configured):
    cluster = configured()
    assert faults(cluster) == [] and not (cluster.root / "state").exists()
    cluster.up()
    assert faults(cluster) == []
    assert {"ports", "memory", "nodes", "configuration", "clocks"} <= set(
        cluster.pluck("check").stdout.split()
    )
    cluster.kill("builder-1")
    ((check, text),) = faults(cluster)
    assert check == "nodes" and text.startswith("builder-1 on host")
    cluster.down()
    assert faults(cluster) == []


def test_a_host_s_faults_are_all_found_at_once(configured):
    cluster = configured(detector=Detector(modules=150, channels=64, sample_period_ns=640, buffer_s=3600))
    (cluster.root / "state").write_text("a file where the folder should be")
    port = cluster.layout.base_port + 6
    with socket.create_server(("127.0.0.1", port)):
        found = dict(faults(cluster))
    assert str(port) in found["ports"] and "GB" in found["memory"] and "Not a directory" in found["folders"]


def test_a_folder_that_is_a_link_to_nowhere_is_a_fault(configured):
    cluster = configured()
    (cluster.root / "state").symlink_to(cluster.root / "unmounted" / "state")
    assert "No such file" in dict(faults(cluster))["folders"]


def test_a_link_s_udp_port_must_be_free_too(configured):
    cluster = configured(settings={"links.source": "udp"})
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("127.0.0.1", cluster.layout.base_port + 15))
        ((check, text),) = faults(cluster)
    assert check == "ports" and text.startswith("link-1 cannot listen on the UDP port")


def test_a_host_of_many_needs_the_credentials(configured):
    cluster = configured(hosts=THREE_SERVERS)
    ((check, text),) = faults(cluster, "--host", "a")
    assert check == "credentials" and "needs a copy" in text


def test_a_host_with_another_clock_or_configuration_is_named(configured):
    cluster = configured(hosts=THREE_SERVERS)
    cluster.pluck("up", "--detach", "--host", "a")
    cluster.pluck(
        "up", "--detach", "--host", "b", *other_config(cluster, settings={"selection.min_charge": 9})
    )
    for name in THREE_SERVERS["c"]:
        cluster.start(name, env=skewed(-3) if name == "builder-2" else None)
    eventually(lambda: len(cluster.status()["not_answering"]) == 3, "host c")
    (nodes, configuration, clocks) = faults(cluster, "--host", "a")
    assert nodes[0] == "nodes" and "on host detector: no answer at 127.0.0.5" in nodes[1]
    assert configuration[0] == "configuration" and "on host b" in configuration[1]
    assert "differs from this one in selection.min_charge;" in configuration[1]
    assert clocks[0] == "clocks" and re.search(r"builder-2 on host c: .* (3\.0|2\.9)\d s behind", clocks[1])


def test_every_command_names_the_cause_of_a_refusal_at_once(cluster):
    decisions = cluster.root / "decisions.jsonl"
    decisions.write_text('{"key":"k","t":0,"before":1,"after":1,"modules":"all"}\n')
    commands = [["status"], ["run", "stop"], ["list", "--run", 1], ["submit", decisions], ["check"]]

    def assert_refused(options, cause):
        for command in commands:
            began = time.monotonic()
            done = cluster.pluck(*command, *options, expect=1)
            assert cause in done.stdout + done.stderr and time.monotonic() - began < cluster.allow(10)

    assert_refused(other_config(cluster, detector=Detector(channels=3)), "the detector's shape")
    shutil.move(cluster.root / "state" / "credentials", cluster.root / "true-credentials")
    cluster.pluck("credentials")
    assert_refused([], "its credentials differ")
