"""What `down` advises must not cost the samples that it has just refused to free."""

import time

from checker.detector import Detector
from harness.client import decision
from harness.last_release import installed, last_release


def with_a_dead_holder(running):
    cluster = running(detector=Detector(buffer_s=4))
    cluster.kill(*cluster.names("builder"))
    client = cluster.client([decision("held")])
    client.wait_for("accepted")
    time.sleep(7)  # Now only the hold area has its samples.
    cluster.kill("readout-0")
    return cluster, client


def check_that_up_refuses(cluster):
    assert "pluck up" in cluster.pluck("down", "--timeout", 1, expect=1).stderr
    for command in (["up", "--detach"], ["node", "readout-0"]):
        assert "readout-0 has left samples" in cluster.pluck(*command, expect=1).stderr
    assert "readout-0 has left samples" in cluster.pluck("check", expect=1).stdout


def test_up_leaves_the_held_samples_of_the_earlier_release_for_that_to_save(running):
    """Its hold areas are laid out otherwise."""
    with installed(last_release()):
        cluster, client = with_a_dead_holder(running)
    assert "pluck up" in cluster.pluck("down", "--timeout", 1, expect=1).stderr
    cluster.kill_everything()
    for command in (["up", "--detach"], ["node", "readout-0"]):
        assert "has left samples" in cluster.pluck(*command, expect=1).stderr
    with installed(last_release()):
        cluster.up()
        (outcome,) = client.finish()
        cluster.down()
    cluster.up()
    assert cluster.record(outcome)["complete"]


def test_up_leaves_held_samples_in_a_file_that_it_would_not_open(running):
    cluster, client = with_a_dead_holder(running)
    (holds,) = (file for folder in cluster.shared_memory for file in folder.glob("rings/0/*.holds"))
    of_another_version = holds.rename(holds.with_stem("0123456789abcdef"))
    check_that_up_refuses(cluster)
    of_another_version.rename(holds)
    cluster.up()
    assert cluster.record(*client.finish())["complete"]
