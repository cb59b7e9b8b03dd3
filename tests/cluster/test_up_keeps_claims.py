"""What `down` advises must not cost the samples that it has just refused to free."""

import time

import pytest

from checker.detector import Detector
from harness.client import decision
from harness.last_release import THIS_VERSION, installed, last_release, release_2f0afab

DETECTOR = Detector(buffer_s=4)


def kill_a_holder(cluster):
    cluster.kill(*cluster.names("builder"))
    client = cluster.client([decision("held")])
    client.wait_for("accepted")
    time.sleep(7)  # Now only the hold area has its samples.
    cluster.kill("readout-0")
    return client


def check_that_up_refuses(cluster):
    assert "pluck up" in cluster.pluck("down", "--timeout", 1, expect=1).stderr
    for command in (["up", "--detach"], ["node", "readout-0"]):
        assert "readout-0 has left samples" in cluster.pluck(*command, expect=1).stderr
    assert "readout-0 has left samples" in cluster.pluck("check", expect=1).stdout


@pytest.mark.parametrize("goes_back", [False, True])
def test_held_samples_are_saved_by_the_other_release(running, goes_back):
    with installed(last_release()):
        cluster = running(detector=DETECTOR)
        cluster.down()
    with installed(THIS_VERSION if goes_back else last_release()):
        cluster.up()
        cluster.start_run()
        client = kill_a_holder(cluster)
    with installed(last_release() if goes_back else THIS_VERSION):
        assert "pluck up" in cluster.pluck("down", "--timeout", 1, expect=1).stderr
        cluster.kill_everything()
        cluster.up()
        assert cluster.record(*client.finish())["complete"]


def test_up_leaves_the_held_samples_of_2f0afab_for_that_to_save(running):
    """Its hold areas are laid out otherwise."""
    with installed(release_2f0afab()):
        cluster = running(detector=DETECTOR)
        client = kill_a_holder(cluster)
    assert "pluck up" in cluster.pluck("down", "--timeout", 1, expect=1).stderr
    cluster.kill_everything()
    for command in (["up", "--detach"], ["node", "readout-0"]):
        assert "has left samples" in cluster.pluck(*command, expect=1).stderr
    with installed(release_2f0afab()):
        cluster.up()
        (outcome,) = client.finish()
        cluster.down()
    cluster.up()
    assert cluster.record(outcome)["complete"]


def test_up_leaves_held_samples_in_a_file_that_it_would_not_open(running):
    cluster = running(detector=DETECTOR)
    client = kill_a_holder(cluster)
    (holds,) = (file for folder in cluster.shared_memory for file in folder.glob("rings/0/*.holds"))
    of_another_version = holds.rename(holds.with_stem("0123456789abcdef"))
    check_that_up_refuses(cluster)
    of_another_version.rename(holds)
    cluster.up()
    assert cluster.record(*client.finish())["complete"]
