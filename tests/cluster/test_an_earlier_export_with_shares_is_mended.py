"""An export of format version 1 can be repeated after the upgrade, also if a type had a share."""

import hashlib
import json

import pytest

from harness.exports import exported, manifest, manifest_file
from harness.stored_cluster import LAYOUT, install


def add_share(folder, run):
    """As 88ce916 wrote it: each type in `shares` is listed, even if it was never turned away."""
    content = manifest(folder, run)
    del content["sha256"]
    types = content["livetime"]["types"]
    types.append({**types[0], "type": "beam"})
    content["sha256"] = hashlib.sha256(json.dumps(content, separators=(",", ":")).encode()).hexdigest()
    manifest_file(folder, run).write_text(json.dumps(content))


@pytest.mark.parametrize("has_share", [False, True])
def test_a_deleted_file_is_written_again(configured, has_share):
    cluster = configured(**LAYOUT, settings={"admission.shares.beam": 0.2} if has_share else {})
    install(cluster)
    folder = cluster.root / "export"
    if has_share:
        add_share(folder, 2)
    (folder / "run000002_000000.hdf5").unlink()
    cluster.up()

    repeated = cluster.pluck("export", "--run", 2, "export", expect=None)
    assert "live time" not in repeated.stderr
    assert repeated.returncode == 0 and len(exported(folder, 2)) == 3, repeated.stderr
