"""Reads an export with `--layout tables` with h5py, as docs/reference/exports.md describes it."""

import base64

import h5py
import numpy as np

from .exports import listed_files


def rows(table):
    return [dict(zip(table, cells)) for cells in zip(*(column[:].tolist() for column in table.values()))]


def exported_tables(folder, run=1):
    """The records in the shape of exports.comparable()."""
    records = []
    for listed in listed_files(folder, run):
        with h5py.File(folder / listed["name"]) as file:
            found = _records(file)
        assert len(found) == listed["records"]
        records += found
    return records


def _records(file):
    steps = file["samples/differences"][:] - np.uint16(file.attrs["difference_offset"])
    values = np.cumsum(steps, axis=0, dtype=np.uint16)
    assert np.array_equal(
        file["checkpoints/values"][:], (values - steps)[:: file.attrs["rows_per_checkpoint"]]
    )
    records = {row["trigger"]: {**row, "modules": [], "fragments": []} for row in rows(file["records"])}
    for record, decision in zip(records.values(), rows(file["decisions"])):
        for name in ("key", "type"):
            record[name] = record[name].ljust(decision[f"{name}_length"], b"\0").decode()
    for row in rows(file["modules"]):
        records[row["trigger"]]["modules"].append(row["module"])
    gaps = rows(file["gaps"])
    for place in rows(file["places"]):
        for number in range(place["links"]):
            link, row = place["first_link"] + number, place["row"] + number * place["stride"]
            own = [gap for gap in gaps if (gap["trigger"], gap["link"]) == (place["trigger"], link)]
            fragment = _fragment(values[row : row + place["samples"]], place["first_sample"], own)
            records[place["trigger"]]["fragments"].append({"link": link, **fragment})
    return list(records.values())


def _fragment(values, origin, gaps):
    missing, edges = [], [origin]
    for gap in gaps:
        first, end = max(gap["first"], origin), min(gap["first"] + gap["count"], origin + len(values))
        if first < end:
            missing.append({"first": first, "count": end - first, "reason": gap["reason"].decode()})
            edges += [first, end]
    edges.append(origin + len(values))
    spans = [
        {
            "first": first,
            "count": end - first,
            "samples": base64.b64encode(values[first - origin : end - origin]).decode(),
        }
        for first, end in zip(edges[::2], edges[1::2])
        if first < end
    ]
    return {"spans": spans, "missing": missing}
