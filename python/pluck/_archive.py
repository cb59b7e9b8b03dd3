"""Reading with no cluster."""

import os

from . import _native
from ._reader import Reader


class Archive(Reader):
    """One folder of an archive. It needs no cluster and no configuration, and changes nothing in the folder.

    Reading a run with a missing or damaged volume gives all the rest, and then raises PluckError. If the
    folder has several runs of one number, from two clusters or histories, reading that number raises
    BadInput until `origin` chooses: it is the beginning of a Run's `origin`.
    """

    def __init__(self, path: str | os.PathLike[str], *, origin: str = "") -> None:
        self._target = _native.ArchiveTarget(os.fsencode(os.path.abspath(path)), origin)
        self._options = (f"--archive={os.path.abspath(path)}", f"--origin={origin}")
