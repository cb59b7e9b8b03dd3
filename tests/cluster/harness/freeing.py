"""The log leaves the storage disks some time after it is archived."""

from .blobs import pages, stored_blobs
from .waiting import eventually


def is_freed(cluster, key):
    """Whether the page that accepted this decision has left the storage disks."""
    return not any(key.encode() in page.data for page in pages(cluster).values())


def wait_until_freed(cluster, key):
    eventually(lambda: is_freed(cluster, key), f"the page of {key!r} to be freed", every=0.5)


def files_to_be_freed(cluster, lost, key):
    """On all nodes: those with packs, or with a page that is not lost and has a decision with such a key.

    A page that arrives during the sync of another may get a file to itself, which stays if that page is lost.
    """
    names = {page.name for page in lost}
    sound = [blob for blob in stored_blobs(cluster) if blob.name not in names]
    logged = [blob for blob in sound if blob.page and key.encode() in blob.data]
    assert logged
    return {file for blob in sound if blob in logged or not blob.page for file, _ in blob.places}


def wait_until_gone(files):
    eventually(lambda: not any(file.exists() for file in files), "the files to be freed")
