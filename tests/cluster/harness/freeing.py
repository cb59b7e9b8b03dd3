"""The log leaves the storage disks some time after it is archived."""

from .blobs import pages
from .waiting import eventually


def is_freed(cluster, key):
    """Whether the page that accepted this decision has left the storage disks."""
    return not any(key.encode() in page.data for page in pages(cluster).values())


def wait_until_freed(cluster, key):
    eventually(lambda: is_freed(cluster, key), f"the page of {key!r} to be freed", every=0.5)
