# One folder that was not restored wins, and a folder that was swapped in got files

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two of three folders were restored from before a release. The third's history went on with no alarm, and its
release deleted the restored packs. Also, another cluster's folder that was put under a running node got a segment of this
cluster.

**Cause.** Two restored folders look like two disks that were rolled back, which are meant to catch up. Files were made by path,
and a folder was judged only at the next listing.

**Fix.** The second part is fixed: a node makes no file in a folder with another inode until two listings have found it, by when
it has read the stamps. The first is open, and no fix was tried. Most folders being behind after a `down` would have to stop the
start, and the operator would need a way to say which side is right. The packs that it deletes are of a run that was released
against two checked copies. Not tried either: a blank folder goes to the first leader that asks, and a first start writes beneath
a disk that is not in `/etc/fstab`.

**Test.** `tests/cluster/test_swapped_folders.py`: the second test is expected to fail, and the third shows the fix.

**Cost.** Reasoned: one `statx` for each new segment. A folder that is replaced under a node takes no new file for about a second.
