"""An archived run reads as before: through the cluster from either folder, and from one folder alone."""

import functools
import json
import resource
import shutil
import subprocess

import h5py
import numpy as np
import pytest

from checker.detector import MS, US
from harness import blobs
from harness.archives import archive, contents, flip, folders, manifest, volumes
from harness.client import decision
from harness.cluster import json_lines
from harness.exports import comparable, exported, listed_files
from harness.heavy import HEAVY, play
from harness.histories import SMALL, back_up_all, begin_anew, release, restore_on_new_hosts, save, take_run
from harness.waiting import PATIENCE_S, eventually, now
from harness.web import Site

NO_CLUSTER = {"PLUCK_CONFIG": "/nonexistent/pluck.toml"}


def alone(cluster, folder, *command, **how):
    return cluster.pluck(*command, "--archive", folder, "--json", env=NO_CLUSTER, **how)


def answers(cluster, *source):
    """What the commands say of run 1."""
    commands = (
        ["list"],
        ["get", "--from", 0],
        ["replay"],
        ["livetime", "--intervals"],
        ["list", "--key", "hit"],
    )
    return [cluster.objects(*command, "--run", 1, *source) for command in commands]


def archive_and_free(cluster, pair, *options, run=1):
    archive(cluster, pair, *options, run=run)
    eventually(lambda: not blobs.packs(cluster, run), "the packs to go")


def file_of(folder, kind):
    return sorted(volumes(folder)[0].glob(f"{kind}-*.blobs"))[0]


def varied_run(running):
    """Run 1 has each kind of decision, a pause and a gap, and is rolled into run 2."""
    cluster = running(**SMALL)
    hits = [{"link": 1, "t": now(), "charge": 900}, {"link": 0, "t": now() + US, "charge": -3}]
    cluster.submit(
        decision("hit", activity={"hits": hits, "neighbours": 1}, type="beam"),
        decision("µ\0", random={"count": 1}),
        decision("next", sequential={"count": 2}),
    )
    cluster.pluck("run", "pause")
    cluster.pluck("run", "resume")
    cluster.pluck("exclude", "--link", 1)
    assert cluster.results(decision("gap", now() + 100 * MS, modules="all")) == ["saved"]
    cluster.runs.append(int(cluster.pluck("run", "roll").stdout))
    save(cluster, "later", 2)
    return cluster, hits


def samples_of(reader):
    return [(w.record, w.array.tolist()) for w in reader.waveforms(1)]


def test_every_reader_gives_what_it_gave_before(running, pluck):
    cluster, _ = varied_run(running)
    daq, site, pair = pluck.Cluster(cluster.config), Site(cluster), folders(cluster)

    def through_the_cluster():
        page = site.get("records", run=1), site.get("picture", run=1, trigger=4)
        (explained,) = cluster.objects("explain", "--run", 1, 4)
        return answers(cluster), samples_of(daq), page, explained["missing"]

    before = through_the_cluster()
    (summary, _) = cluster.objects("runs")
    cluster.pluck("export", "--run", 1, "early")
    archive_and_free(cluster, pair)
    assert through_the_cluster() == before and cluster.verifies(1)
    assert [run.samples for run in daq.runs()] == ["archived", "stored"]
    assert cluster.objects("explain", "--run", 1, 1)[0]["blobs"][-1]["folders"] == list(map(str, pair))
    cluster.pluck("export", "--run", 1, "through")
    cluster.pluck("down")

    stored = contents(pair[1])
    assert answers(cluster, "--archive", pair[1]) == before[0]
    assert json_lines(alone(cluster, pair[1], "list")) == before[0][0]
    (report,) = json_lines(alone(cluster, pair[1], "verify"))
    assert (report["records_checked"], report["values_checked"], report["archive_files"]) == (4, True, 3)
    (listed,) = json_lines(alone(cluster, pair[1], "runs"))
    assert listed == {**summary, "samples": "archived", "origin": listed["origin"]}
    (cluster.root / "early" / listed_files(cluster.root / "early")[0]["name"]).unlink()
    for name in ("alone", "early"):
        alone(cluster, pair[1], "export", name)
    for name in ("alone", "early", "through"):
        assert exported(cluster.root / name) == comparable(before[0][1])
    shelf = pluck.Archive(pair[1])
    assert samples_of(shelf) == before[1] and [run.saved for run in shelf.runs()] == [4]
    assert [record.trigger for record in shelf.records(1, pluck.Query(type="beam"))] == [1]
    assert contents(pair[1]) == stored

    assert answers(cluster, "--archive", volumes(pair[1])[0]) == before[0]
    flip(pair[1] / "pluck-archive.json", 40)
    assert "pluck-archive.json is damaged" in alone(cluster, pair[1], "verify", expect=1).stderr
    assert "has no volume of run 2" in alone(cluster, pair[1], "list", "--run", 2, expect=1).stderr
    assert "is no archive" in alone(cluster, cluster.root / "alone", "runs", expect=2).stderr
    with pytest.raises(pluck.BadInput, match="No such file"):
        pluck.Archive(cluster.root / "nowhere")


def test_the_index_has_the_records_decisions_gaps_and_live_time(running):
    cluster, hits = varied_run(running)
    _, records, _, (livetime,), _ = answers(cluster)
    archive(cluster, pair := folders(cluster))
    with h5py.File(volumes(pair[0])[0] / "index.hdf5") as index:

        def rows(table, columns):
            assert {column.compression for column in index[table].values()} == {"gzip"}
            assert len({column.shape for column in index[table].values()}) == 1
            return list(zip(*(index[table][column][:].tolist() for column in columns.split())))

        assert rows("records", "run trigger key type t begin end complete") == [
            (1, r["trigger"], r["key"].rstrip("\0").encode(), r.get("type", "").encode())
            + (r["t"], r["begin"], r["end"], r["complete"])
            for r in records
        ]
        assert rows("modules", "trigger module") == [(r["trigger"], m) for r in records for m in r["modules"]]
        assert rows("decisions", "trigger selector count neighbours key_length") == [
            (1, b"activity", 0, 1, 3),
            (2, b"random", 1, 0, 3),
            (3, b"sequential", 2, 0, 4),
            (4, b"all", 0, 0, 3),
        ]
        assert rows("hits", "trigger link t charge") == [(1, h["link"], h["t"], h["charge"]) for h in hits]
        gaps = [
            (r["trigger"], fragment["link"], gap["first"], gap["count"], gap["reason"].encode())
            for r in records
            for fragment in r["fragments"]
            for gap in fragment["missing"]
        ]
        assert gaps and rows("gaps", "trigger link first count reason") == gaps
        (figures,) = livetime["types"]
        assert figures["dead"]["paused"] > 0
        assert rows("livetime", "module live paused module_busy excluded") == [
            (
                each.get("module", -1),
                each["live"],
                *(each["dead"][c] for c in ("paused", "module", "excluded")),
            )
            for each in (figures, *figures["modules"])
        ]
        assert rows("lost", "first_trigger last_trigger what") == []
        assert np.issubdtype(index["records/begin"].dtype, np.int64)


def test_either_folder_will_do_and_what_both_lack_is_named(running):
    cluster = running(detector=HEAVY)
    assert set(play(cluster, 12)) == {"saved"}
    cluster.stop_run()
    before, (a, b) = answers(cluster), folders(cluster)
    records = before[1]
    archive_and_free(cluster, (a, b), "--file-size", "1MB")

    def assert_only_verify_tells(*words):
        assert answers(cluster) == before
        said = cluster.pluck("verify", expect=1).stderr
        assert all(str(word) in said for word in words), said

    def assert_names_what_it_lacks(*source):
        done = cluster.pluck("get", "1-12", "--json", *source, expect=1)
        (report,) = json_lines(cluster.pluck("verify", "--json", *source, expect=1))
        lost = {n for first, last in report["lost"]["samples_of_records"] for n in range(first, last + 1)}
        assert 0 < len(lost) < 12 and json_lines(done) == [r for r in records if r["trigger"] not in lost]
        assert "has no good copy: samples of record" in done.stderr
        assert any(file_of(a, "packs").name in fault for fault in report["first_faults"])
        folder = cluster.root / f"export{len(source)}"
        for _ in range(2):
            cluster.pluck("export", folder, *source, expect=1)
        assert {r["trigger"] for r in exported(folder) if not r["complete"]} == lost
        assert not list(folder.glob("*.replaced-*"))

    flip(file_of(a, "packs"), 5000)
    flip(file_of(b, "pages"), 20)
    assert_only_verify_tells(file_of(a, "packs"), file_of(b, "pages"))
    assert_names_what_it_lacks("--archive", a)

    b.rename(cluster.root / "away")
    assert_names_what_it_lacks()
    (cluster.root / "away").rename(b)

    flip(volumes(a)[0] / "manifest.json", 300)
    assert_only_verify_tells(volumes(a)[0] / "manifest.json")
    assert "manifest.json is damaged" in alone(cluster, a, "runs", expect=1).stderr
    shutil.rmtree(volumes(a)[0])
    assert_only_verify_tells(f"volume 1 is missing from {a}")

    shutil.rmtree(b)
    for command in (["get", 1], ["export", "none"], ["verify"]):
        said = cluster.pluck(*command, expect=1).stderr
        assert f"volume 1 is missing from {a}" in said and f"cannot read {b}" in said


def test_the_archive_has_the_pages_that_the_cluster_has_lost(running):
    cluster = running(**SMALL)
    save(cluster, "key")
    cluster.stop_run()
    before, pair = answers(cluster), folders(cluster)
    archive_and_free(cluster, pair)
    cluster.down()
    for number, page in blobs.pages(cluster).items():
        if number < manifest(*volumes(pair[0]))["pages"]["end"] - 1:
            page.destroy()
    cluster.up()
    assert answers(cluster) == before and cluster.verifies(1)


def test_a_reader_goes_on_when_its_run_is_archived_under_it(running):
    cluster = running(detector=HEAVY)
    assert set(play(cluster, 300)) == {"saved"}
    cluster.stop_run()
    get = cluster.spawn("get", "1-300", "--json", stdout=subprocess.PIPE)
    first = json.loads(get.stdout.readline())
    archive_and_free(cluster, pair := folders(cluster))
    rest = [json.loads(line) for line in get.stdout]
    assert get.wait(PATIENCE_S) == 0
    assert [record["trigger"] for record in (first, *rest)] == list(range(1, 301))
    assert rest[-2:] == json_lines(alone(cluster, pair[0], "get", "299-300"))


def test_runs_of_one_number_are_refused_until_one_is_chosen(configured, pluck):
    cluster = configured(**SMALL)
    cluster.up()
    pair, taken = folders(cluster), []
    backups = back_up_all(cluster)
    for prefix in ("first", "restored", "other cluster"):
        taken.append(take_run(cluster, prefix))
        archive_and_free(cluster, pair)
        assert cluster.objects("get", "1-12") == taken[-1] and cluster.verifies(1)
        restore_on_new_hosts(cluster, backups) if prefix == "first" else begin_anew(cluster)

    runs = sorted(json_lines(alone(cluster, pair[0], "runs")), key=lambda run: run["started_at"])
    said = alone(cluster, pair[0], "get", 1, expect=2).stderr
    for run, records in zip(runs, taken, strict=True):
        assert run["origin"] in said
        assert json_lines(alone(cluster, pair[0], "get", "1-12", "--origin", run["origin"])) == records
    assert runs[0]["origin"] in alone(cluster, pair[0], "list", "--run", 1, "--origin", "x", expect=1).stderr
    with pytest.raises(pluck.BadInput, match=runs[1]["origin"]):
        pluck.Archive(pair[0]).records(1)
    assert next(pluck.Archive(pair[0], origin=runs[2]["origin"][:16]).records(1)).key == "other cluster0"


def test_a_released_run_has_only_its_log_in_the_archive(running):
    cluster = running(**SMALL)
    save(cluster, "key", 3)
    cluster.stop_run()
    listed = cluster.objects("list")
    release(cluster, 1)
    archive(cluster, pair := folders(cluster))
    for source in ((), ("--archive", pair[0])):
        assert cluster.objects("list", *source) == listed
        assert cluster.objects("runs", *source)[0]["samples"] == "released"
        assert "has been released" in cluster.pluck("get", 1, *source, expect=1).stderr
    assert json_lines(alone(cluster, pair[0], "verify"))[0]["records"] == 3
    flip(file_of(pair[0], "pages"), 20)
    assert file_of(pair[0], "pages").name in alone(cluster, pair[0], "verify", expect=1).stderr


def test_a_reader_that_is_short_of_descriptors_calls_no_copy_missing(running):
    cluster = running(detector=HEAVY, readouts=1, builders=1)
    play(cluster, 120)
    cluster.stop_run()
    archive(cluster, folders(cluster), "--file-size", "1MB")
    for limit in range(40, 100, 10):
        lower = functools.partial(resource.setrlimit, resource.RLIMIT_NOFILE, (limit, limit))
        verify = cluster.spawn("verify", preexec_fn=lower, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        said = verify.communicate()[0].decode()
        assert verify.returncode == 0 or "Too many open files" in said, said
        assert "no good copy" not in said
