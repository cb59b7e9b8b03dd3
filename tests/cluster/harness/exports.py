"""Reads an export with h5py, as docs/reference/exports.md describes it."""

import base64
import hashlib
import json

import h5py
import numpy as np

from checker.records import header


def manifest_file(folder, run=1):
    return folder / f"run{run:06}_manifest.json"


def manifest(folder, run=1):
    return json.loads(manifest_file(folder, run).read_text())


def listed_files(folder, run=1):
    return manifest(folder, run)["files"] if manifest_file(folder, run).exists() else []


def sha256(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def exported(folder, run=1):
    """The records in the shape of `get --json`. Names, manifest, attributes and content must agree."""
    files, records = manifest(folder, run)["files"], []
    assert [file["name"] for file in files] == [f"run{run:06}_{n:06}.hdf5" for n in range(len(files))]
    assert sorted(path.name for path in folder.glob(f"run{run:06}_*.hdf5*")) == [f["name"] for f in files]
    for index, listed in enumerate(files):
        path = folder / listed["name"]
        assert (path.stat().st_size, sha256(path)) == (listed["bytes"], listed["sha256"])
        with h5py.File(path) as file:
            found = [_record(name, group) for name, group in file.items()]
            numbers = [record["trigger"] for record in found] or [0]
            facts = {"first_trigger": numbers[0], "last_trigger": numbers[-1], "records": len(found)}
            assert facts == {name: listed[name] for name in facts} == {n: file.attrs[n] for n in facts}
            assert (file.attrs["run"], file.attrs["file_index"]) == (run, index)
        records += found
    return records


def comparable(records):
    return [{**header(r), "fragments": r["fragments"]} for r in records]


def _record(name, group):
    facts = group.attrs
    assert name == f"record_{facts['trigger']:010}"
    links = sorted(int(member.removeprefix("link_")) for member in group)
    return {
        **{name: int(facts[name]) for name in ("run", "trigger", "t", "begin", "end")},
        "key": facts["key_bytes"].tobytes().decode() if "key_bytes" in facts else facts["key"],
        "type": facts["type"],
        "modules": facts["modules"].tolist(),
        "complete": bool(facts["complete"]),
        "fragments": [_fragment(link, group[f"link_{link}"], int(facts["first_sample"])) for link in links],
    }


def _fragment(link, dataset, first_sample):
    assert dataset.dtype == np.uint16 and dataset.ndim == 2
    values, spans, missing, row = dataset[...], [], [], 0

    def add_span(end):
        if end > row:
            samples = base64.b64encode(values[row:end].tobytes()).decode()
            spans.append({"first": first_sample + row, "count": end - row, "samples": samples})

    for first, count, reason in np.array(dataset.attrs.get("missing", [])).tolist():
        add_span(first - first_sample)
        row = first - first_sample + count
        assert (values[row - count : row] == 65535).all()
        missing.append({"first": first, "count": count, "reason": reason.decode()})
    add_span(len(values))
    return {"link": link, "spans": spans, "missing": missing}
