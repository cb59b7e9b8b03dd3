"""A symbolic link that somebody has left in a folder makes no command write outside that folder."""

from harness.exports import exported, manifest_file
from harness.histories import SMALL, save


def test_no_file_is_written_through_a_link(running):
    cluster = running(**SMALL)
    save(cluster, "key", 1)
    folder, outside, absent = (cluster.root / name for name in ("out", "outside", "absent"))
    folder.mkdir()
    outside.write_text("precious")
    manifest_file(folder).with_suffix(".json.partial").symlink_to(outside)
    cluster.pluck("export", "--run", 1, folder)
    assert outside.read_text() == "precious" and len(exported(folder)) == 1

    (lock,) = folder.glob("*.lock")
    lock.unlink()
    lock.symlink_to(absent)
    assert "symbolic link" in cluster.pluck("export", "--run", 1, folder, expect=1).stderr
    assert not absent.exists()
