"""The lead moves by plan."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.layout import THREE_SERVERS


def standbys(cluster):
    return sorted(set(cluster.names("trigger")) - {cluster.leader()})


@pytest.mark.smoke
def test_a_handover_loses_and_refuses_nothing(running):
    cluster = running(hosts=THREE_SERVERS)
    first, (second, third) = cluster.leader(), standbys(cluster)
    epoch = cluster.status()["epoch"]
    with cluster.load() as load:
        for turn, (before, leader) in enumerate([(first, third), (third, first), (first, second)], 1):
            expected = {"leader": leader, "epoch": epoch + turn, "before": before}
            assert cluster.objects("handover", leader) == [expected]
            load.flows()
        assert f"{second} has handed over to" in cluster.pluck("handover").stdout
        load.flows()
    assert cluster.leader() != second
    load.assert_longest_wait()
    cluster.check()


def test_an_operators_mistakes_leave_the_lead_where_it_is(running):
    cluster = running()
    leader, (dead, frozen) = cluster.leader(), standbys(cluster)
    epoch = cluster.status()["epoch"]
    for name in ["trigger-3", "storage-0"]:
        assert "trigger-0 to trigger-2" in cluster.pluck("handover", name, expect=2).stderr
    assert f"{leader} leads already" in cluster.pluck("handover", leader).stdout
    cluster.kill(dead)
    cluster.pause(frozen)

    def blamed(arguments):
        error = cluster.pluck("handover", *arguments, expect=1).stderr
        return {name for name in (dead, frozen) if f"{name} does not answer" in error}

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(blamed, [[dead], [frozen], []])) == [{dead}, {frozen}, {dead, frozen}]
    assert (cluster.leader(), cluster.status()["epoch"]) == (leader, epoch)
