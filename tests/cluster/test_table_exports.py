"""`export --layout tables`, and the example that reads it."""

import importlib.util
import json
import shutil
from hashlib import sha256
from pathlib import Path

import h5py
import numpy as np

from checker.detector import MS
from harness import blobs, exports
from harness.archives import archive, folders
from harness.client import decision, window
from harness.exports import comparable, listed_files
from harness.heavy import HEAVY
from harness.histories import SMALL
from harness.holes import cold_start_without, partly, take_run
from harness.tables import exported_tables, rows
from harness.waiting import now

EXAMPLE = Path(__file__).parents[2] / "examples/read_tables/read_tables.py"
TABLES = ("--layout", "tables")


def paths(folder):
    return [folder / file["name"] for file in listed_files(folder)]


def falsify(folder, column):
    """Changes one cell, under checksums that are right."""
    with h5py.File(paths(folder)[0], "r+") as file:
        file[column][-1] += 1
    manifest = exports.manifest(folder)
    manifest["files"][0].update(
        sha256=exports.sha256(paths(folder)[0]), bytes=paths(folder)[0].stat().st_size
    )
    del manifest["sha256"]
    manifest["sha256"] = sha256(json.dumps(manifest, separators=(",", ":")).encode()).hexdigest()
    exports.manifest_file(folder).write_text(json.dumps(manifest))


def test_tables_have_every_record_and_each_shared_sample_once(running, pluck, monkeypatch):
    drops = {"kind": "drop", "link": 1, "length_s": 0.002, "every_s": 0.02}
    cluster = running(detector=HEAVY, faults=[drops])
    t, root = now() + 500 * MS, cluster.root
    cluster.submit(
        *(window(f"chain{n}", t + n * 5 * MS, t + (n + 4) * 5 * MS, modules="all") for n in range(12)),
        window("no sample", t // MS * MS + 1, t // MS * MS + 2),
        decision("µ\0", t + 200 * MS, activity={"hits": [{"link": 5, "t": t, "charge": 9}]}, type="beam"),
    )
    cluster.stop_run()
    records = cluster.objects("get", "1-14")
    assert not all(record["complete"] for record in records)
    cluster.pluck("export", "one", *TABLES)
    cluster.pluck("export", "many", *TABLES, "--file-size", "1MB")
    assert len(paths(root / "many")) > 1
    paths(root / "many")[1].unlink()
    assert "with --layout tables" in cluster.pluck("export", "many", expect=2).stderr
    cluster.pluck("export", "many", *TABLES)
    assert exported_tables(root / "one") == exported_tables(root / "many") == comparable(records)
    wanted = {(m, n) for r in records for m in r["modules"] for n in HEAVY.samples_in(r["begin"], r["end"])}
    (path,) = paths(root / "one")
    with h5py.File(path) as file:
        column = file["samples/differences"]
        assert (column.shape, column.compression) == ((len(wanted) * 2, HEAVY.channels), "gzip")

    example = importlib.util.module_from_spec(importlib.util.spec_from_file_location("example", EXAMPLE))
    example.__spec__.loader.exec_module(example)
    tables = example.Tables(path)
    for (trigger, links), truth in zip(tables, pluck.Cluster(cluster.config).waveforms(1), strict=True):
        first, with_nans = tables.record(trigger)
        assert (trigger, first, list(links)) == (truth.record.trigger, truth.samples.start, list(truth))
        for link, masked in truth.items():
            assert np.ma.allequal(masked, links[link])
            assert np.array_equal(with_nans[link], masked.astype(float).filled(np.nan), equal_nan=True)
    at = t + 22 * MS
    assert (
        tables.triggers_at(at) == [record["trigger"] for record in cluster.objects("list", "--at", at)] != []
    )
    drawn = {}
    monkeypatch.setattr(example, "plot", lambda title, links, *_: drawn.update({title: links}))
    monkeypatch.setattr("sys.argv", [EXAMPLE.name, str(root / "one"), "--at", str(at)])
    example.main()
    trigger = tables.triggers_at(at)[0]
    np.testing.assert_equal(drawn, {f"Run 1, trigger {trigger}": tables.record(trigger)[1]})

    release = ("release", "--run", 1, "--same-filesystem", "--dry-run", "many")
    cluster.pluck(*release, "one")
    for column in ("samples/differences", "places/row", "hits/charge"):
        falsify(shutil.copytree(root / "one", root / "false", dirs_exist_ok=True), column)
        assert f"its column {column} is not" in cluster.pluck(*release, "false", expect=1).stderr

    pair = folders(cluster)
    archive(cluster, pair)
    assert pluck.Archive(pair[0]).export(1, root / "alone", layout="tables")["records"] == 14
    assert exported_tables(root / "alone") == comparable(records)
    with h5py.File(next(pair[0].glob("*/*/index.hdf5"))) as index:
        assert all(rows(table) == rows(tables.file[name]) for name, table in index.items())


def test_tables_list_lost_samples_and_are_mended_when_those_return(running):
    cluster = running(**SMALL)
    take_run(cluster, 3)
    whole, pack = cluster.objects("get", "1-3"), blobs.packs(cluster, 1)[1]
    cold_start_without(cluster, pack)
    (summary,), _ = partly(cluster, "export", "out", *TABLES)
    assert summary["lost"]["samples_of_records"] == [[2, 2]]
    assert exported_tables(cluster.root / "out") == comparable(
        partly(cluster, "get", "1-3", "--with-damaged")[0]
    )
    cluster.down()
    pack.mend()
    cluster.up()
    cluster.pluck("export", "out", *TABLES)
    assert exported_tables(cluster.root / "out") == comparable(whole)
