"""Nothing is stored or sent in a version above the cluster's format, which only an operator raises (C4)."""

import shutil

from harness import formats, stored_cluster
from harness.client import decision
from harness.edits import many_hosts
from harness.histories import SMALL, SMALL_DETECTOR, Machines, save
from harness.last_release import THIS_VERSION, installed, last_release

AT_6 = {"cluster.format": 6}


def upgraded(running, **layout):
    with installed(last_release()):
        cluster = running(**SMALL, **layout)
        save(cluster, "old", 1)
        cluster.down()
    cluster.up()
    cluster.start_run()
    return cluster


def restart(cluster, **changes):
    cluster.down()
    cluster.reconfigure(**changes)
    cluster.up()
    save(cluster, f"run {cluster.start_run()}", 1)


def test_a_new_cluster_has_the_newest_from_its_first_start(running):
    cluster = running(**SMALL)
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {6}
    restart(cluster)
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {6}


def test_a_new_cluster_may_begin_with_the_earlier_one_and_keeps_it_without_the_key(running):
    cluster = running(settings={"cluster.format": 5}, **SMALL)
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {5}
    restart(cluster, settings={})
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {5}


def test_an_upgraded_cluster_leaves_only_what_the_last_release_takes_up(running):
    cluster = upgraded(running)
    assert cluster.results(decision("dump", modules="all", dump=True)) == ["saved"]
    restart(cluster)
    assert formats.spoken(cluster) == formats.page_formats(cluster) == formats.copy_formats(cluster) == {5}
    records = {run: cluster.read_run(run).records for run in cluster.runs}
    commands = [entry["text"] for entry in cluster.objects("history") if entry["kind"] == "command"]
    cluster.pluck("down", "--keep-run")
    assert max(formats.small_file_formats(cluster)) == 5

    with installed(last_release()):
        cluster.up()
        for run, lines in records.items():
            for old, new in zip(cluster.read_run(run).records, lines, strict=True):
                assert old.items() <= new.items()
        assert set(commands) <= {entry["text"] for entry in cluster.objects("history")}
        (outcome,) = cluster.submit(decision("back", modules="all"))
        assert outcome.trigger == (3, 2) and cluster.record(outcome)["complete"]


def test_folders_that_come_without_a_copy_keep_their_logs(configured):
    cluster = configured(**stored_cluster.LAYOUT)
    stored_cluster.install(cluster, stored_cluster.VERSION_5)
    cluster.up()
    assert formats.spoken(cluster) == formats.copy_formats(cluster) == {5}
    save(cluster, "new", 1)
    restart(cluster)
    assert formats.spoken(cluster) == formats.page_formats(cluster) == {5}


def test_a_host_without_a_past_learns_it_before_its_nodes_start(running):
    cluster = upgraded(running)
    shutil.rmtree(cluster.root / "state" / "in-force")
    cluster.kill("builder-0")()
    cluster.wait_until_healthy()
    assert formats.spoken(cluster) == {5}


def test_apply_raises_it_for_good(running):
    cluster = upgraded(running)
    cluster.reconfigure(settings=AT_6)
    assert "cluster.format: none -> 6" in cluster.pluck("apply", "--dry-run").stdout
    save(cluster, "before", 1)
    assert formats.page_formats(cluster) == {5}
    assert "The log has format 6" in cluster.pluck("apply", "--no-restart").stderr
    assert formats.page_formats(cluster) == {5, 6}

    cluster.kill(leader := cluster.leader())()
    cluster.wait_until_healthy()
    assert [name for name, offer in formats.offers(cluster).items() if offer == 6] == [leader]
    save(cluster, "after", 1)
    cluster.up(restart=True)
    cluster.pluck("apply")
    assert formats.spoken(cluster) == {6} and cluster.status()["run"] == 2
    cluster.reconfigure(settings={"cluster.format": 5})
    assert "has format 6, and that never falls" in cluster.pluck("apply", expect=1).stderr
    for settings in ({"cluster.format": 5}, {}):
        restart(cluster, settings=settings)
        assert formats.spoken(cluster) == {6}
    assert all(map(cluster.verifies, (1, 2)))


def test_hosts_learn_of_it_though_their_files_lack_the_key(configured):
    cluster = configured(hosts=many_hosts(0), detector=SMALL_DETECTOR)
    machines = Machines(cluster)
    with installed(last_release()):
        machines.up()
        machines.down()
    machines.up()
    elsewhere = cluster.other_file(settings=AT_6)
    assert "The log has format 6" in cluster.pluck("apply", "-c", elsewhere).stderr
    assert formats.spoken(cluster) == formats.copy_formats(cluster) == {6}
    machines.down()
    machines.up()
    assert formats.spoken(cluster) == {6}


def test_so_does_a_start_after_down(running):
    cluster = upgraded(running)
    restart(cluster, settings=AT_6)
    assert formats.spoken(cluster) == {6} and formats.page_formats(cluster) == {5, 6}


def test_apply_waits_for_every_node_to_be_upgraded(running):
    with installed(last_release()):
        cluster = running(**SMALL)
    cluster.reconfigure(settings=AT_6)
    assert "an earlier release still runs as readout-0, " in cluster.pluck("apply", expect=1).stderr
    cluster.reconfigure(settings={"admission.max_wait_s": 3})
    assert "an earlier release still runs as readout-0, " in cluster.pluck("apply", expect=1).stderr
    cluster.reconfigure(settings={})
    restart(cluster)
    cluster.reconfigure(settings=AT_6)

    start = cluster.kill("builder-0")
    assert "no answer from builder-0," in cluster.pluck("apply", expect=1).stderr
    for program, status in ((last_release(), 1), (THIS_VERSION, 0)):
        cluster.reconfigure(settings={})
        with installed(program):
            start()
        cluster.wait_until_healthy()
        assert formats.page_formats(cluster) == {5}
        cluster.reconfigure(settings=AT_6)
        errors = cluster.pluck("apply", "--no-restart", expect=status).stderr
        assert ("still runs as builder-0;" in errors) == bool(status)
        cluster.kill("builder-0")


def test_a_format_that_the_program_lacks_is_refused(configured):
    for number in (4, 7):
        cluster = configured(settings={"cluster.format": number}, **SMALL)
        assert "cluster.format" in cluster.pluck("up", "--detach", expect=2).stderr
