"""A trigger node that was restarted as a newer version does not write pages that the others cannot read."""

from harness.histories import SMALL, save
from harness.last_release import THIS_VERSION, installed, last_release


def test_the_earlier_release_goes_on_reading(running):
    with installed(last_release()):
        cluster = running(**SMALL)
        save(cluster, "before", 1)
        cluster.kill(leader := cluster.leader())
        with installed(THIS_VERSION):
            cluster.start(leader)
        save(cluster, "after", 1)
        assert len(cluster.objects("list", "--run", 1)) == 2
