"""Clusters whose samples come from outside."""

import errno

from checker.detector import MS, Detector

from .client import window
from .waiting import eventually, now

DETECTOR = Detector(modules=2, sample_period_ns=200_000)


def delete_rings(cluster):
    """Nodes that notice it make new files there at once, and those stay."""
    roots = [folder / "rings" for folder in cluster.shared_memory]
    for path in sorted([*roots, *(path for root in roots for path in root.rglob("*"))], reverse=True):
        try:
            path.rmdir() if path.is_dir() and not path.is_symlink() else path.unlink()
        except OSError as error:
            assert error.errno == errno.ENOTEMPTY


def wait_for_a_complete_record(cluster, lag=0):
    def is_complete():
        begin = now() - lag
        (outcome,) = cluster.submit(window(f"probe {begin}", begin, begin + 100 * MS))
        return outcome.last.get("complete")

    eventually(is_complete, "a complete record")
