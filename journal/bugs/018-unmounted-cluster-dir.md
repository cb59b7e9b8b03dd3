# Nodes saved beneath the mount point of `cluster.dir`

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** The disk with `cluster.dir` was unmounted in a run for 4.5 s. The nodes made new folders beneath it, and 90 of
200 saved records were hidden once it was back.

**Cause.** The note of a folder's mount point lies in `cluster.dir`, and a note that was gone counted as the operator's word that
the folder had moved.

**Fix.** A node remembers the mount point that it has approved. A missing or changed note counts only while `cluster.dir` is still
on the filesystem that held it.

**Test.** `tests/cluster/test_unmounted_dir.py`.

**Cost.** None.
